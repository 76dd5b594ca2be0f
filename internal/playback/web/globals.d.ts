// The watch page loads hls.min.js as a classic script, which defines this global.
declare const Hls: typeof import("hls.js").default;

interface Window {
  /** The join that the page's inline script has started. */
  initialSession: Promise<import("./assets/session.js").Session>;
}
