// The watch page loads hls.min.js as a classic script, which defines this global.
declare const Hls: typeof import("hls.js").default;
