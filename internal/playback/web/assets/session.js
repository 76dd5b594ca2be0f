// The viewer's slot, and the choice of a node after a failure. Both sources of a player share them.

import { RaidNotice } from "./raid.js";
import { SILENCE_TIMEOUT_MS, sleepFor, StatusError } from "./request.js";

/** @import { EntrySelector } from "./entries.js" */

const MAX_BACKOFF_MS = 4_000;
export const NO_CAPACITY_PROBLEM = "urn:bitlark:no-capacity";
export const SLOW_LINK_PROBLEM = "urn:bitlark:slow-link";

/**
 * Returns the query of the next request that response names.
 * @param {Response} response
 */
export function parseLink(response) {
  return new URLSearchParams(response.headers.get("Link")?.match(/\?([^>]*)/)?.[1]);
}

export class Session {
  /** The page's own query, such as its region and its signature. It applies to each request. */
  query = new URLSearchParams(location.search);
  origin = location.origin;
  /** Names the slot, or is "". */
  token = "";
  region = this.query.get("region") ?? "";
  /** The ID of the server that sent the latest segment. */
  server = "";
  /** Describes the latest failure, or is "" after a success. */
  problem = "";
  raid = new RaidNotice();

  #entries;
  /** @type {string[]} */
  #standbyOrigins = [];
  #failureCount = 0;
  /** How many of those failures were timeouts. */
  #timeoutCount = 0;

  /**
   * @param {string} stream
   * @param {EntrySelector} entries
   */
  constructor(stream, entries) {
    this.stream = stream;
    this.#entries = entries;
  }

  /**
   * @param {string} path
   * @param {Record<string, string>} [parameters] An empty value removes its parameter.
   */
  buildUrl(path, parameters) {
    const url = new URL(path, this.origin);
    const values = { ...Object.fromEntries(this.query), token: this.token, region: this.region, ...parameters };
    url.search = String(new URLSearchParams(Object.entries(values).filter(([, value]) => value)));
    return url;
  }

  /** A browser hides redirects, so one timeout covers all nodes that hold a request. Repeated timeouts allow for a second one. */
  getHeaderTimeout() {
    return this.#timeoutCount < 2 ? SILENCE_TIMEOUT_MS : 2 * SILENCE_TIMEOUT_MS;
  }

  /** @param {Response} response A success. */
  acceptResponse(response) {
    this.origin = new URL(response.url).origin;
    this.server = response.headers.get("Bitlark-Server") ?? this.server;
    this.#standbyOrigins = response.headers.get("Bitlark-Standby")?.split(", ") ?? this.#standbyOrigins;
    this.problem = "";
    this.#failureCount = this.#timeoutCount = 0;
    this.#readLink(response);
  }

  /**
   * Chooses the next node, and resolves when the next request is due.
   * @param {unknown} error
   * @param {AbortSignal} signal
   */
  async recoverFrom(error, signal) {
    const refusal = error instanceof StatusError ? error : undefined;
    const retrySeconds = refusal ? Number(refusal.response.headers.get("Retry-After")) || 1 : 0;
    const failureCount = this.#failureCount++;
    if (refusal) {
      this.#readLink(refusal.response);
      this.problem = `No server is available; retrying in ${retrySeconds} s`;
    } else if (error instanceof DOMException && error.name === "TimeoutError") {
      this.#timeoutCount++;
      this.problem = "The server does not answer";
    } else {
      this.problem = "Reconnecting";
    }
    // An isolated node refuses every request, and cannot name another.
    const keepsNode = refusal && (failureCount === 0 || [NO_CAPACITY_PROBLEM, SLOW_LINK_PROBLEM].includes(refusal.problemType));
    const backoffMs = failureCount < 2 ? 0 : Math.min(250 * 2 ** failureCount, MAX_BACKOFF_MS) * (1 + Math.random()) / 2;
    const [origin] = await Promise.all([
      keepsNode ? this.origin : this.#standbyOrigins.shift() ?? this.#entries.drawOrigin(this.region, this.origin),
      sleepFor(Math.max(retrySeconds * 1000 * (1 + Math.random() / 4), backoffMs), signal),
    ]);
    signal.throwIfAborted();
    this.origin = origin;
  }

  releaseSlot() {
    if (this.token) {
      fetch(this.buildUrl(`/v1/streams/${this.stream}/live`), { method: "DELETE", keepalive: true }).catch(() => {}); // The slot also expires.
    }
    this.token = this.server = "";
  }

  /** @param {Response} response */
  #readLink(response) {
    const parameters = parseLink(response);
    this.token = parameters.get("token") ?? this.token;
    this.region = parameters.get("region") ?? this.region;
  }
}
