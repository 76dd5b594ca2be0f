interface Window {
  /** What the page's inline script has started. */
  initialJoin: { worker: Worker; request: import("./assets/request.js").PendingRequest };
  /** An iPhone has this instead of MediaSource. */
  ManagedMediaSource: typeof MediaSource;
}
