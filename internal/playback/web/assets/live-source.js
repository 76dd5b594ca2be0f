// Feeds a pipeline from the live endpoint, part by part. docs/reference/parts.md has the protocol.

import { checkAvailable, Exchange, sleepFor, startRequest, StatusError } from "./request.js";
import { parseLink } from "./session.js";

/** @import { Pipeline } from "./pipeline.js" */
/** @import { RenditionSelector } from "./renditions.js" */
/** @import { PendingRequest } from "./request.js" */
/** @import { Session } from "./session.js" */

/** A server that streams parts is silent for at most 1 s. */
const PART_TIMEOUT_MS = 1_400;
/** A server that is only slow must not lose its viewers again and again. */
const PART_TIMEOUT_INTERVAL_MS = 10_000;
/** For this long, a new broadcast continues the one that has ended. */
const RESTART_WAIT_MS = 10_000;
const RESTART_POLL_MS = 1_000;
const BLOCKED_POLL_MS = 100;
/** web.go has the same for the page's first request. */
export const JOIN_PARAMETERS = { parts: "1", offset: "0", max_stale: "2.5" };

export class LiveSource {
  /** Whether the server has had nothing new at the latest response. */
  isIdle = false;
  after;

  #session;
  #pipeline;
  #renditions;
  /** The query of the Link that followed segment after. A node may add parameters to it. */
  #linkParameters = new URLSearchParams();
  #isStreaming = false;
  #failedAt = -Infinity;
  #endedAt = Infinity;

  /**
   * @param {Session} session
   * @param {Pipeline} pipeline
   * @param {RenditionSelector} renditions
   * @param {number} after The number of a segment that has been played, or 0.
   */
  constructor(session, pipeline, renditions, after) {
    this.#session = session;
    this.#pipeline = pipeline;
    this.#renditions = renditions;
    this.after = after;
  }

  hasEnded() {
    return performance.now() - this.#endedAt > RESTART_WAIT_MS;
  }

  /** @returns {number} The seconds of media that the server has and the pipeline lacks. */
  getBacklog() {
    return 0;
  }

  /**
   * Handles one response.
   * @param {AbortSignal} signal
   * @param {PendingRequest} request
   */
  async loadNext(signal, request = startRequest(this.#buildUrl())) {
    try {
      await this.#readResponse(new Exchange(request, signal, this.#getTimeout()));
      this.#endedAt = Infinity;
      while (this.#pipeline.isBlocked()) {
        await sleepFor(BLOCKED_POLL_MS, signal);
      }
    } catch (error) {
      this.#failedAt = performance.now();
      if (!(error instanceof StatusError) || error.response.status !== 410 || !this.#pipeline.getNextNumber()) {
        throw error;
      }
      this.#session.raid.readHeaders(error.response.headers);
      this.#session.problem = "";
      this.#endedAt = Math.min(this.#endedAt, performance.now());
      this.isIdle = true;
      if (!this.#session.raid.isDue) {
        await this.#checkTakedown(signal);
        await sleepFor(RESTART_POLL_MS, signal);
      }
    }
  }

  /**
   * A takedown looks like the end of a broadcast, but its media must not stay visible. Rejects if the last segment is gone.
   * @param {AbortSignal} signal
   */
  async #checkTakedown(signal) {
    const url = this.#session.buildUrl(`/v1/streams/${this.#session.stream}/segments/${this.after}`, { token: "", rendition: this.#renditions.current });
    await checkAvailable(url, signal);
  }

  #buildUrl() {
    const open = this.#pipeline.openSegment;
    const rendition = this.#renditions.selectRendition(open?.rendition);
    return this.#session.buildUrl(`/v1/streams/${this.#session.stream}/live`, {
      ...Object.fromEntries(this.#linkParameters), ...JOIN_PARAMETERS, rendition,
      after: this.after ? String(this.after) : "", offset: String(open?.rendition === rendition ? open.byteCount : 0),
    });
  }

  #getTimeout() {
    return this.#isStreaming && performance.now() - this.#failedAt > PART_TIMEOUT_INTERVAL_MS ? PART_TIMEOUT_MS : this.#session.getHeaderTimeout();
  }

  /** @param {Exchange} exchange */
  async #readResponse(exchange) {
    this.#isStreaming = false;
    const response = await exchange.readHeaders();
    const { headers } = response;
    this.#session.acceptResponse(response);
    this.#session.raid.readHeaders(headers);
    this.#renditions.readHeaders(headers, this.after);
    this.isIdle = response.status === 204;
    if (this.isIdle) {
      return;
    }
    const number = Number(headers.get("Bitlark-Segment"));
    this.after = number - 1;
    this.#isStreaming = headers.has("Bitlark-Offset");
    exchange.timeoutMs = this.#getTimeout();
    this.#pipeline.beginBody({
      number, rendition: this.#renditions.current, offset: Number(headers.get("Bitlark-Offset")),
      isDiscontinuous: headers.has("Bitlark-Discontinuity"), isStreamed: this.#isStreaming,
    });
    for await (const chunk of exchange.readChunks()) {
      this.#pipeline.writeChunk(chunk);
      if (this.#renditions.recordChunk(chunk.length, this.#pipeline.getReceivedSeconds())) {
        return;
      }
    }
    // A browser cannot read trailers. The next request has an offset, and gets the digest as a header if no byte is missing.
    if (headers.has("Repr-Digest")) {
      this.#pipeline.endSegment();
      this.after = number;
      this.#linkParameters = parseLink(response);
      ["token", "signature"].forEach((name) => this.#linkParameters.delete(name)); // The session has newer ones.
    }
  }
}
