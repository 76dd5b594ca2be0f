// Plays one stream with hls.js, and joins again after a refusal, an error or a stall.

/** @import { default as HlsInstance, ErrorData, HlsConfig, LoadPolicy } from "hls.js" */

const STALL_TIMEOUT_MS = 12_000;
const OFFLINE_RETRY_MS = 3_000;
const MAX_BACKOFF_MS = 8_000;

/**
 * @param {number} firstByteTimeoutMs
 * @param {number} errorRetryCount
 * @returns {LoadPolicy}
 */
function buildLoadPolicy(firstByteTimeoutMs, errorRetryCount) {
  return {
    default: {
      maxTimeToFirstByteMs: firstByteTimeoutMs,
      maxLoadTimeMs: 20_000,
      timeoutRetry: null,
      errorRetry: errorRetryCount > 0 ? { maxNumRetry: errorRetryCount, retryDelayMs: 1000, maxRetryDelayMs: 1000 } : null,
    },
  };
}

/**
 * @param {boolean} isRewind
 * @returns {Partial<HlsConfig>}
 */
function buildConfig(isRewind) {
  const config = {
    // A directory node and a server may each hold a join for 8 s.
    manifestLoadPolicy: buildLoadPolicy(18_000, 0),
    // With the default timeouts, hls.js leaves a paused server only after 30 s.
    playlistLoadPolicy: buildLoadPolicy(2_500, 1),
    fragLoadPolicy: buildLoadPolicy(4_000, 2),
    backBufferLength: 30,
  };
  // The live mode plays faster after a stall, and seeks if it is far behind.
  return isRewind ? config : { ...config, liveSyncDurationCount: 3, liveMaxLatencyDurationCount: 7, maxLiveSyncPlaybackRate: 1.25 };
}

export class Player {
  /** The ID of the server that sent the latest segment. */
  server = "";
  /** Why the video is not playing, or "" while it plays. */
  status = "";
  /** Whether the playlist has the whole window, and the player stays behind the live edge. */
  isRewind = false;

  #video;
  #buildEntryUrl;
  /** @type {HlsInstance | undefined} */
  #hls;
  #joinTimer = 0;
  #failureCount = 0;
  #directoryIndex = 0;
  #progressAt = 0;

  /**
   * @param {HTMLVideoElement} video
   * @param {(directoryIndex: number, file: string) => string} buildEntryUrl
   *   directoryIndex increases whenever a directory node does not respond.
   */
  constructor(video, buildEntryUrl) {
    this.#video = video;
    this.#buildEntryUrl = buildEntryUrl;
    video.addEventListener("timeupdate", () => this.#recordProgress());
    video.addEventListener("play", () => (this.#progressAt = performance.now()));
    video.addEventListener("waiting", () => (this.status ||= "Buffering"));
    video.addEventListener("ended", () => this.#scheduleJoin("The broadcast has ended", OFFLINE_RETRY_MS, 0));
    setInterval(() => this.#checkProgress(), 1000);
  }

  /** @returns {number} The distance from the end of the playlist in seconds. */
  getLatency() {
    const edge = this.#hls?.latestLevelDetails?.edge;
    return edge === undefined ? 0 : Math.max(edge - this.#video.currentTime, 0);
  }

  /** @param {number} seconds */
  rewindBy(seconds) {
    if (this.isRewind && this.#hls) {
      const oldestTime = this.#hls.latestLevelDetails?.fragmentStart ?? 0;
      this.#video.currentTime = Math.max(this.#video.currentTime - seconds, oldestTime);
    } else {
      this.joinStream(this.getLatency() + seconds);
    }
  }

  /** @param {number} rewindSeconds The distance from the live edge, or 0 to play live. */
  joinStream(rewindSeconds) {
    this.#leaveStream();
    this.isRewind = rewindSeconds > 0;
    this.status ||= "Joining";
    const hls = new Hls(buildConfig(this.isRewind));
    this.#hls = hls;
    hls.on(Hls.Events.ERROR, (_, error) => error.fatal && this.#handleFailure(error, this.getLatency() || rewindSeconds));
    hls.on(Hls.Events.FRAG_LOADED, (_, { networkDetails }) => {
      this.server = getResponseHeader(networkDetails, "Bitlark-Server");
    });
    hls.once(Hls.Events.LEVEL_LOADED, (_, { details }) => {
      if (this.isRewind) {
        hls.startLoad(Math.max(details.edge - rewindSeconds, details.fragmentStart + 0.1));
      }
      this.#progressAt = performance.now();
      this.#video.play().catch(() => (this.status = "Press play"));
    });
    hls.loadSource(this.#buildEntryUrl(this.#directoryIndex, this.isRewind ? "rewind.m3u8" : "index.m3u8"));
    hls.attachMedia(this.#video);
  }

  #leaveStream() {
    clearTimeout(this.#joinTimer);
    this.#hls?.destroy();
    this.#hls = undefined;
    this.server = "";
  }

  /**
   * @param {string} status
   * @param {number} delayMs A lower bound. Jitter keeps an audience from returning all at once.
   * @param {number} rewindSeconds
   */
  #scheduleJoin(status, delayMs, rewindSeconds) {
    this.#leaveStream();
    this.status = status;
    this.#joinTimer = setTimeout(() => this.joinStream(this.isRewind ? rewindSeconds : 0), delayMs * (1 + Math.random() / 4));
  }

  /**
   * @param {ErrorData} error
   * @param {number} rewindSeconds
   */
  #handleFailure(error, rewindSeconds) {
    const statusCode = error.response?.code ?? 0;
    const isJoin = error.details.startsWith("manifest");
    const retryAfterSeconds = Number(getResponseHeader(error.networkDetails, "Retry-After"));
    if (retryAfterSeconds > 0) {
      this.#scheduleJoin(`No server is available; retrying in ${retryAfterSeconds} s`, retryAfterSeconds * 1000, rewindSeconds);
    } else if (isJoin && statusCode === 404) {
      this.#scheduleJoin("The stream is offline", OFFLINE_RETRY_MS, 0);
    } else if (isJoin && (statusCode === 401 || statusCode === 403)) {
      this.#leaveStream();
      this.status = "The stream is private, and the signature of this link is missing, invalid or expired";
    } else {
      this.#directoryIndex += isJoin ? 1 : 0;
      const status = error.type === Hls.ErrorTypes.NETWORK_ERROR ? "Reconnecting" : `Cannot play the stream (${error.details}); retrying`;
      this.#scheduleJoin(status, Math.min(250 * 2 ** this.#failureCount++, MAX_BACKOFF_MS), rewindSeconds);
    }
  }

  #recordProgress() {
    if (this.#hls && !this.#video.paused && this.#video.readyState >= HTMLMediaElement.HAVE_FUTURE_DATA) {
      this.status = "";
      this.#failureCount = 0;
      this.#progressAt = performance.now();
    }
  }

  #checkProgress() {
    const details = this.#hls?.latestLevelDetails;
    if (details && !this.#video.paused && performance.now() - this.#progressAt > STALL_TIMEOUT_MS + details.targetduration * 1000) {
      this.#scheduleJoin("Reconnecting", 0, this.getLatency());
    }
  }
}

/**
 * @param {unknown} request The XMLHttpRequest of an hls.js event, if there was one.
 * @param {string} name
 * @returns {string}
 */
function getResponseHeader(request, name) {
  return (request instanceof XMLHttpRequest && request.getResponseHeader(name)) || "";
}
