// Plays a stream: live from the live endpoint, and otherwise from the window. It keeps the viewer's slot, position and pause.

import { JOIN_PARAMETERS, LiveSource } from "./live-source.js";
import { Pipeline } from "./pipeline.js";
import { RaidNotice } from "./raid.js";
import { RenditionSelector } from "./renditions.js";
import { Exchange, sleepFor, startRequest, StatusError } from "./request.js";
import { NO_CAPACITY_PROBLEM, SLOW_LINK_PROBLEM } from "./session.js";
import { WindowSource } from "./window-source.js";

/** @import { Position } from "./playlist.js" */
/** @import { PendingRequest } from "./request.js" */
/** @import { Session } from "./session.js" */

const TICK_INTERVAL_MS = 100;
const OFFLINE_RETRY_MS = 3_000;
/** A smaller step back is a correction by the decoder, and no seek by the viewer. */
const SEEK_TOLERANCE_SECONDS = 1;
/** A viewer that is less far behind stays at the live endpoint until a request fails or the broadcast ends. The window would stall it, because that has only whole segments. */
const WINDOW_THRESHOLD_SECONDS = 8;
/** After a longer pause between arrivals, the broadcaster is silent instead of ahead. */
const MAX_EXTRAPOLATION_SECONDS = 2;
export const SLOW_LINK_STATUS = "Your connection is too slow for this stream";
const WAITING_STATUS = "Waiting for the broadcaster";
const DECODE_ERROR_STATUS = "This browser cannot decode the stream";
const PRIVATE_STATUS = "The stream is private, and the signature of this link is missing, invalid or expired";

export class Player {
  /** Whether the player follows the live edge. A pause or a backward seek ends that. */
  isLive = true;
  renditions = new RenditionSelector();

  #video;
  #worker;
  #pipeline;
  /** @type {LiveSource | WindowSource} */
  #source;
  /** Ends the requests of source. */
  #controller = new AbortController();
  /** Why nothing is playing, or "" once the pipeline has media. */
  #status = "Joining";
  #isPaused = false;
  /** @type {Position | undefined} Where a pipeline without media will start. */
  #requestedPosition;
  #previousTime = 0;

  /**
   * @param {HTMLVideoElement} video
   * @param {Session} session
   * @param {{worker: Worker, request: PendingRequest}} join What the page has started before this script arrived.
   */
  constructor(video, session, { worker, request }) {
    this.#video = video;
    this.#worker = worker;
    this.session = session;
    this.#pipeline = this.#createPipeline();
    this.#source = new LiveSource(session, this.#pipeline, this.renditions, 0);
    this.#runSource(this.#source, request);
    video.addEventListener("seeking", () => this.#handleSeek());
    video.addEventListener("emptied", () => (this.#previousTime = 0));
    video.addEventListener("play", () => (this.#isPaused = false));
    video.addEventListener("pause", () => video.readyState > HTMLMediaElement.HAVE_NOTHING && !video.error && this.#recordPause());
    video.addEventListener("error", () => this.#handleMediaError(video.error?.message ?? ""));
    setInterval(() => this.#checkPlayback(), TICK_INTERVAL_MS);
  }

  getStatus() {
    const { problem } = this.session;
    if (this.#status || this.#video.paused) {
      return problem || this.#status || "Paused";
    }
    if (!this.#isStalled()) {
      return this.isDelayed() ? "Live, with a delay" : this.isLive ? "Live" : "Rewound";
    }
    return this.renditions.isLinkTooSlow() ? SLOW_LINK_STATUS : problem || (this.#source.isIdle ? WAITING_STATUS : "Buffering");
  }

  /** @returns {number} The seconds from the arrival of the newest media at the server to its display, without the network's delay. */
  getLatency() {
    const elapsedSeconds = this.isLive ? Math.min((performance.now() - this.#pipeline.arrivedAt) / 1000, MAX_EXTRAPOLATION_SECONDS) : 0;
    return this.#pipeline.getForwardSeconds() + this.#source.getBacklog() + elapsedSeconds;
  }

  getPosition() {
    return this.#pipeline.getPosition() ?? this.#requestedPosition;
  }

  /** Whether the player follows the live edge with more delay than a new join would have, as it does after a stall. */
  isDelayed() {
    return this.isLive && this.#pipeline.latency.isDelayed;
  }

  /** @param {"audio" | "video"} kind */
  lacksTrack(kind) {
    return this.#pipeline.buffer.lacksTrack(kind);
  }

  /** @param {string} name "" selects automatically. A choice replaces the buffer from the window, which can last a minute. */
  chooseRendition(name) {
    this.renditions.choice = name;
    if (name && this.#source instanceof WindowSource) {
      this.rewindBy(0);
    }
  }

  /** Whether the latest rewind had to skip forward. */
  hasExpiredPosition() {
    return this.#source instanceof WindowSource && this.#source.hasSkipped;
  }

  /** @param {number} seconds Calls during a join add up. */
  rewindBy(seconds) {
    const position = this.getPosition();
    if (position) {
      this.isLive = false;
      this.#joinWindow("Joining", { ...position, offsetSeconds: position.offsetSeconds - seconds });
    }
  }

  seekToLive() {
    this.#isPaused = false;
    this.#joinLive("Joining");
  }

  /** Joins again after delayMs, at the same position. */
  resumeStream(status = "Joining", delayMs = 0) {
    const position = this.getPosition();
    if (this.isLive || !position) {
      this.#joinLive(status, { delayMs });
    } else {
      this.#joinWindow(status, position, delayMs);
    }
  }

  leaveStream() {
    this.#controller.abort();
    this.session.releaseSlot();
  }

  /** @param {string} signature Applies from the next request. */
  renewSignature(signature) {
    this.session.query.set("signature", signature);
    if (this.#status === PRIVATE_STATUS) {
      this.resumeStream();
    }
  }

  #isStalled() {
    return this.#video.readyState < HTMLMediaElement.HAVE_FUTURE_DATA && !(this.#video.seeking && this.#pipeline.getForwardSeconds() > 0);
  }

  #createPipeline() {
    return new Pipeline(this.#video, this.#worker, {
      onError: (cause) => this.#handleMediaError(cause),
      onReady: () => {
        this.#status = "";
        if (!this.#isPaused) {
          this.#video.play().catch((error) => error.name === "NotAllowedError" && this.#recordPause());
        }
      },
    });
  }

  /**
   * Ends all requests, and discards the buffered media.
   * @param {string} status
   */
  #restartPlayback(status) {
    this.#controller.abort();
    this.#pipeline.close();
    this.#pipeline = this.#createPipeline();
    this.#requestedPosition = undefined;
    this.#status = status;
    this.session.server = this.session.problem = "";
  }

  /**
   * @param {string} status
   * @param {{after?: number, delayMs?: number, request?: PendingRequest}} [options] after is the last segment that must not be played again.
   */
  #joinLive(status, { after = 0, delayMs = 0, request } = {}) {
    this.#restartPlayback(status);
    this.isLive = !this.#isPaused;
    this.#runSource(new LiveSource(this.session, this.#pipeline, this.renditions, after), request, delayMs);
  }

  /**
   * @param {string} status
   * @param {Position} position
   */
  #joinWindow(status, position, delayMs = 0) {
    this.#restartPlayback(status);
    this.#requestedPosition = position;
    this.#runSource(new WindowSource(this.session, this.#pipeline, this.renditions, position), undefined, delayMs);
  }

  /** @param {string} status */
  #waitForBroadcast(status) {
    this.leaveStream();
    this.session.raid = new RaidNotice();
    this.renditions.setList([]);
    this.#joinLive(status, { after: this.#getLastNumber(), delayMs: OFFLINE_RETRY_MS });
  }

  #getLastNumber() {
    return this.#pipeline.getNextNumber() ? this.#pipeline.getNextNumber() - 1 : this.#source instanceof LiveSource ? this.#source.after : 0;
  }

  /**
   * @param {LiveSource | WindowSource} source
   * @param {PendingRequest} [request] The first of a LiveSource, if it has been sent.
   */
  async #runSource(source, request, delayMs = 0) {
    this.#controller.abort();
    const { signal } = (this.#controller = new AbortController());
    this.#source = source;
    try {
      if (delayMs > 0) {
        await sleepFor(delayMs * (1 + Math.random() / 4), signal); // The jitter keeps an audience from returning all at once.
      }
      for (; !signal.aborted; request = undefined) {
        await source.loadNext(signal, request).catch((error) => signal.aborted ? undefined : this.#handleFailure(error, signal));
        if (this.session.raid.isDue && !signal.aborted) {
          await this.#followRaid(signal);
        }
      }
    } catch (error) {
      if (!signal.aborted) {
        throw error;
      }
    }
  }

  /**
   * @param {unknown} error
   * @param {AbortSignal} signal
   */
  async #handleFailure(error, signal) {
    const status = error instanceof StatusError ? error.response.status : 0;
    if (status === 404 || status === 410) {
      this.#waitForBroadcast("The stream is offline");
    } else if (status === 401 || status === 403) {
      this.resumeStream(PRIVATE_STATUS, OFFLINE_RETRY_MS); // The stream may become public.
    } else {
      if (error instanceof StatusError && error.problemType === SLOW_LINK_PROBLEM) {
        this.renditions.fallBelow();
      }
      await this.session.recoverFrom(error, signal);
    }
  }

  /**
   * The source plays from its buffer until the target has admitted the viewer. Only a target that is offline, private or full ends
   * the raid. After any other failure, the source's next response announces it again.
   * @param {AbortSignal} signal
   */
  async #followRaid(signal) {
    const { session, session: { raid } } = this;
    raid.isDue = false;
    const request = startRequest(session.buildUrl(`/v1/streams/${raid.target}/live`, { ...JOIN_PARAMETERS, signature: "", rendition: "" }));
    try {
      await new Exchange(request, signal).readHeaders();
    } catch (error) {
      if (error instanceof StatusError && (error.response.status < 500 || [NO_CAPACITY_PROBLEM, SLOW_LINK_PROBLEM].includes(error.problemType))) {
        raid.recordRefusal();
      } else if (!signal.aborted) {
        await session.recoverFrom(error, signal);
      }
      return;
    }
    session.stream = raid.target;
    session.query.delete("signature");
    this.renditions = new RenditionSelector();
    this.#joinLive("Joining", { request });
  }

  /** @param {string} cause */
  #handleMediaError(cause) {
    const [status, position] = [`${DECODE_ERROR_STATUS} (${cause}); retrying`, this.getPosition()];
    if (this.isLive || !position) {
      this.#joinLive(status, { after: this.#getLastNumber(), delayMs: OFFLINE_RETRY_MS / 3 });
    } else {
      this.#joinWindow(status, { segmentNumber: position.segmentNumber + 1, offsetSeconds: 0 }, OFFLINE_RETRY_MS / 3);
    }
  }

  #handleSeek() {
    const { buffered, currentTime } = this.#video;
    if (buffered.length > 0 && currentTime < buffered.start(0) - SEEK_TOLERANCE_SECONDS) {
      this.rewindBy(0);
    } else if (currentTime < this.#previousTime - SEEK_TOLERANCE_SECONDS) {
      this.#leaveLiveEdge();
    }
  }

  #recordPause() {
    this.#isPaused = true;
    this.#leaveLiveEdge();
  }

  #leaveLiveEdge() {
    this.isLive = false;
    this.#video.playbackRate = 1;
  }

  #checkPlayback() {
    const [pipeline, source, isPlaying] = [this.#pipeline, this.#source, !this.#video.paused];
    if (this.#controller.signal.aborted) {
      return;
    }
    this.#previousTime = this.#video.seeking ? this.#previousTime : this.#video.currentTime;
    if (this.#status && source instanceof LiveSource && source.isIdle && !this.#status.startsWith(DECODE_ERROR_STATUS)) {
      this.#status = WAITING_STATUS; // The stream is neither offline nor private, but has no whole segment for this viewer yet.
    }
    pipeline.repairPlayback();
    if (this.isLive) {
      pipeline.latency.adjustPlayback(this.renditions.isLinkLimited());
    }
    if (isPlaying && this.#isStalled()) {
      this.renditions.recordStall();
    }
    const needsWindow = pipeline.getForwardSeconds() > WINDOW_THRESHOLD_SECONDS || this.session.problem !== "" || source.hasEnded();
    if (!this.isLive && source instanceof LiveSource && pipeline.hasStarted && needsWindow) {
      this.#runSource(new WindowSource(this.session, pipeline, this.renditions));
    } else if (isPlaying && source instanceof WindowSource && source.hasExpired) {
      this.rewindBy(0);
    } else if (isPlaying && source.hasEnded() && pipeline.isExhausted()) {
      this.#waitForBroadcast("The broadcast has ended");
    }
  }
}
