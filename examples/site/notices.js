// Shows a notice while a stream that went live after the page was loaded stays live.
const maxNoticeCount = 5;
const notices = /** @type {HTMLElement} */ (document.querySelector("#notices"));
const connection = /** @type {HTMLElement} */ (document.querySelector("#connection"));
const source = new EventSource("notices");

source.addEventListener("open", () => (connection.textContent = "Go-live notices are on."));
source.addEventListener("error", () => (connection.textContent = "Go-live notices are reconnecting."));

source.addEventListener("broadcast.started", (/** @type {MessageEvent<string>} */ { data: stream }) => {
  const link = document.createElement("a");
  link.dataset.stream = stream;
  link.href = notices.dataset.watchUrl + stream;
  link.textContent = `${stream} is live`;
  notices.prepend(link);
  notices.children[maxNoticeCount]?.remove();
});

source.addEventListener("broadcast.ended", (/** @type {MessageEvent<string>} */ { data: stream }) => {
  document.querySelectorAll(`[data-stream="${CSS.escape(stream)}"]`).forEach((element) => element.remove());
});
