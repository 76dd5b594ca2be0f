// Polls the admin API once a second and shows the result.

import { ClusterHistory } from "./dashboard-history.js";
import { createLinkRows, createRegion, createStreamChart, createStreamRows, createTotals } from "./dashboard-view.js";
import { listWarnings } from "./dashboard-warnings.js";

/** @import {ClusterStatus, StreamStatus} from "./dashboard-history.js" */

const POLL_MILLISECONDS = 1000;
const REQUEST_TIMEOUT_MILLISECONDS = 8000;
const MAX_CURRENT_AGE_MILLISECONDS = 3 * POLL_MILLISECONDS;
const TOKEN_KEY = "bitlark-admin-token";

/** @param {string} selector */
function getElement(selector) {
  return /** @type {HTMLElement} */ (document.querySelector(selector));
}

class UnauthorizedError extends Error {}

/** @param {string} path */
async function fetchAdminDocument(path) {
  const token = sessionStorage.getItem(TOKEN_KEY) ?? "";
  if (/[^!-~]/.test(token)) {
    throw new UnauthorizedError(); // Tokens are ASCII, and fetch rejects other headers as it does a network error.
  }
  const response = await fetch(`/v1/admin/${path}`, {
    headers: { Authorization: `Bearer ${token}` },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLISECONDS),
  });
  if (!response.ok) {
    throw response.status === 401 ? new UnauthorizedError() : new Error(`status ${response.status}`);
  }
  return response.json();
}

class Dashboard {
  #history = new ClusterHistory();
  /** An empty value follows the largest stream. */
  #streamInput = /** @type {HTMLInputElement} */ (getElement("#stream-name"));
  #filterInput = /** @type {HTMLInputElement} */ (getElement("#server-filter"));
  /** The ID of the server whose counts are shown, or "". */
  #selectedServer = "";
  /** When the shown status was received, on the clock of Date.now, which also runs during a suspension. */
  #receivedAt = Infinity;
  #isOutdated = false;

  constructor() {
    setInterval(() => this.#showAge(), POLL_MILLISECONDS / 4);
    getElement("#sign-in").addEventListener("submit", (event) => {
      event.preventDefault();
      const input = /** @type {HTMLInputElement} */ (getElement("#token"));
      this.#setToken(input.value.trim(), "");
      input.value = "";
    });
    getElement("#sign-out").addEventListener("click", () => this.#setToken("", ""));
    // The rows are replaced each second, which would swallow a click between press and release.
    for (const type of ["pointerdown", "click"]) {
      getElement("#stream-rows").addEventListener(type, (event) => {
        this.#streamInput.value = /** @type {Element} */ (event.target).closest("tr")?.dataset.stream ?? this.#streamInput.value;
      });
      getElement("#regions").addEventListener(type, (event) => {
        this.#selectedServer = /** @type {Element} */ (event.target).closest("button")?.dataset.server ?? this.#selectedServer;
      });
    }
    this.#setToken(sessionStorage.getItem(TOKEN_KEY) ?? "", "");
  }

  async pollForever() {
    for (;;) {
      const nextPoll = new Promise((resolve) => setTimeout(resolve, POLL_MILLISECONDS));
      if (sessionStorage.getItem(TOKEN_KEY)) {
        await this.#refreshPage().catch((error) => this.#showFailure(error));
      }
      await nextPoll;
    }
  }

  /**
   * @param {string} token "" signs out.
   * @param {string} notice
   */
  #setToken(token, notice) {
    sessionStorage.setItem(TOKEN_KEY, token);
    getElement("#sign-in").hidden = token !== "";
    getElement("#sign-out").hidden = token === "";
    getElement("main").hidden = true;
    this.#receivedAt = Infinity;
    getElement("#notice").textContent = notice;
  }

  /** @param {Error} error */
  #showFailure(error) {
    if (error instanceof UnauthorizedError) {
      this.#setToken("", "The admin token is not valid.");
      getElement("#token").focus();
      return;
    }
    this.#isOutdated = true;
    getElement("main").classList.add("outdated");
    getElement("#notice").textContent = `This directory node does not answer (${error.message}). Every other one has the same dashboard.`;
  }

  #showAge() {
    const ageMilliseconds = Date.now() - this.#receivedAt;
    if (ageMilliseconds > MAX_CURRENT_AGE_MILLISECONDS && !this.#isOutdated && !getElement("main").hidden) {
      this.#isOutdated = true;
      getElement("main").classList.add("outdated");
      getElement("#notice").textContent = `These figures are from ${new Date(this.#receivedAt).toLocaleTimeString()}. This directory node is slow to answer.`;
    }
  }

  async #refreshPage() {
    /** @type {ClusterStatus} */
    const status = await fetchAdminDocument("status");
    const receivedAt = Date.now();
    this.#history.addStatus(status);
    const stream = this.#streamInput.value.trim().toLowerCase() || (status.top_streams[0]?.stream ?? "");
    /** @type {StreamStatus | undefined} The stream may have ended in the meantime. */
    const placement = stream ? await fetchAdminDocument(`streams/${encodeURIComponent(stream)}`).catch(() => undefined) : undefined;
    if (placement?.replicas) {
      this.#history.addStream(stream, placement);
    }

    const samples = this.#history.samples;
    getElement("#totals").replaceChildren(...createTotals(samples));
    const focusedStream = document.activeElement?.closest("tr")?.dataset.stream;
    const rows = createStreamRows(samples, stream);
    getElement("#stream-rows").replaceChildren(...rows);
    rows.find((row) => row.dataset.stream === focusedStream)?.querySelector("button")?.focus({ preventScroll: true });
    getElement("#stream-count").textContent = `${status.live_stream_count.toLocaleString("en")} live`;
    getElement("#stream-title").textContent = stream ? `${stream}${placement ? "" : " (no status)"}` : "No stream is live";
    const warnings = listWarnings(status).join("\n");
    if (getElement("#warnings").textContent !== warnings) {
      getElement("#warnings").textContent = warnings; // A screen reader announces each assignment.
    }
    getElement("#stream-chart").replaceChildren(...(stream ? createStreamChart(samples, stream) : []));
    getElement("#legend").textContent = `Bars show reserved egress. ${stream && `Outlined servers hold ${stream}, with their role and their viewers of it.`}`;
    const focusedServer = document.activeElement?.closest("button")?.dataset.server ?? "";
    const filter = this.#filterInput.value.trim().toLowerCase();
    getElement("#regions").replaceChildren(...status.regions.map((region) => createRegion(region, placement, filter, this.#selectedServer, status.regions.length > 1)));
    getElement("#link-rows").replaceChildren(...createLinkRows(status.regions));
    getElement("#links").hidden = status.regions.length < 2;
    getElement(`[data-server="${CSS.escape(focusedServer)}"]`)?.focus({ preventScroll: true });
    getElement("#notice").textContent = "";
    getElement("main").classList.remove("outdated");
    getElement("main").hidden = !sessionStorage.getItem(TOKEN_KEY);
    this.#receivedAt = receivedAt;
    this.#isOutdated = false;
    this.#showAge();
  }
}

new Dashboard().pollForever();
