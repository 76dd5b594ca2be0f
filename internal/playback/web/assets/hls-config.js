// Configures hls.js for one session.

import { BODY_TIMEOUT_MS, PLAYLIST_TIMEOUT_MS, SEGMENT_TIMEOUT_MS } from "./session.js";

/** @import { default as HlsInstance, HlsConfig, LevelDetails, LevelLoadedData, LoaderCallbacks, LoaderConfiguration, LoaderContext, LoadPolicy } from "hls.js" */
/** @import { Session } from "./session.js" */

/** The length of a live playlist. */
const RECENT_SEGMENT_COUNT = 15;
const PART_MARGIN_SECONDS = 0.3;
const MIN_SEGMENT_SECONDS = 2;
/** The length of the window. */
const WINDOW_SECONDS = 300;
const MAX_RELOAD_INTERVAL_SECONDS = 4;

// While navigator.onLine is false, hls.js neither repeats a failed request nor changes its server, and has no setting for that.
// The value says nothing about a cluster on loopback. For any other, that wait lets the buffer play through an outage.
if (/^((.+\.)?localhost|127(\.\d+){3}|\[::1\])$/.test(location.hostname)) {
  Object.defineProperty(navigator, "onLine", { value: true });
}

/**
 * hls.js seeks to liveSyncPosition from any position outside the playlist. The last frames of the newest segment
 * can lie after the playlist's end, and that seek would replay video.
 * hls.js also keeps that position a target duration from the end, which exceeds liveSyncDuration after one long segment.
 */
export class ForwardSyncHls extends Hls {
  get liveSyncPosition() {
    const position = super.liveSyncPosition;
    const edge = this.latestLevelDetails?.edge;
    if (position === null || edge === undefined) {
      return position;
    }
    return (this.media?.currentTime ?? 0) > edge ? null : Math.max(position, edge - (this.config.liveSyncDuration ?? Infinity));
  }

  /**
   * While it handles LEVEL_LOADED, hls.js schedules the next reload after half or all of the target duration, and has no setting for that.
   * Only a reload shows a new segment, a takedown or a raid.
   * @type {HlsInstance["trigger"]}
   */
  trigger(event, data) {
    if (event !== Hls.Events.LEVEL_LOADED) {
      return super.trigger(event, data);
    }
    const { details } = /** @type {LevelLoadedData} */ (data);
    const { targetduration } = details;
    details.targetduration = Math.min(targetduration, MAX_RELOAD_INTERVAL_SECONDS);
    const hasListeners = super.trigger(event, data);
    details.targetduration = targetduration;
    return hasListeners;
  }
}

/**
 * @param {number} firstByteTimeoutMs
 * @param {number} errorRetryCount
 * @returns {LoadPolicy}
 */
function buildLoadPolicy(firstByteTimeoutMs, errorRetryCount) {
  return {
    default: {
      maxTimeToFirstByteMs: firstByteTimeoutMs,
      maxLoadTimeMs: BODY_TIMEOUT_MS,
      timeoutRetry: null,
      errorRetry: { maxNumRetry: errorRetryCount, retryDelayMs: 1000, maxRetryDelayMs: 1000 },
    },
  };
}

/**
 * Returns a loader that uses each of downloads once, and the network otherwise.
 * @param {Session["downloads"]} downloads
 */
function buildLoaderClass(downloads) {
  return class extends Hls.DefaultConfig.loader {
    #isCancelled = false;

    /**
     * @param {LoaderContext} context
     * @param {LoaderConfiguration} config
     * @param {LoaderCallbacks<LoaderContext>} callbacks
     */
    load(context, config, callbacks) {
      const download = downloads.get(context.url);
      if (!download) {
        // A standard blocking reload can be silent for three target durations, which would hide a server that hangs.
        super.load({ ...context, url: context.url.includes("part_target=") ? context.url : context.url.replace(/([?&])_HLS_msn=/, "$1poll_msn=") }, config, callbacks);
        return;
      }
      downloads.delete(context.url);
      const start = performance.now();
      download.then(async ({ response, text }) => ({ response, data: text ?? await response.arrayBuffer() })).then(({ response, data }) => {
        if (!this.#isCancelled) {
          const byteCount = typeof data === "string" ? data.length : data.byteLength;
          Object.assign(this.stats, { loaded: byteCount, total: byteCount, loading: { start, first: start, end: performance.now() } });
          callbacks.onProgress?.(this.stats, context, data, response);
          callbacks.onSuccess({ url: response.url, data, code: response.status }, this.stats, context, response);
        }
      }, () => this.#isCancelled || super.load(context, config, callbacks));
    }

    abort() {
      this.#isCancelled = true;
      super.abort();
    }

    destroy() {
      this.#isCancelled = true;
      super.destroy();
    }
  };
}

/**
 * A live player plays faster after a stall, and seeks if it is far behind.
 * hls.js also seeks to liveSyncDuration if its position has left the playlist, so any other player names the oldest segment.
 * A session's target duration never falls, so the latency follows the longest recent segment of details.
 * @param {boolean} isLive
 * @param {LevelDetails | null} [details]
 * @returns {Partial<HlsConfig>}
 */
export function buildLatencyConfig(isLive, details) {
  if (!isLive) {
    return { liveSyncDuration: WINDOW_SECONDS, liveMaxLatencyDuration: Infinity, maxLiveSyncPlaybackRate: 1 };
  }
  if (details?.partTarget) {
    return { liveSyncDuration: details.partTarget + PART_MARGIN_SECONDS, liveMaxLatencyDuration: details.partTarget + 2, maxLiveSyncPlaybackRate: 1.25 };
  }
  const recentSeconds = details?.fragments.slice(-RECENT_SEGMENT_COUNT).map(({ duration }) => Math.round(duration)) ?? [];
  const segmentSeconds = Math.max(MIN_SEGMENT_SECONDS, ...recentSeconds);
  return { liveSyncDuration: 3 * segmentSeconds, liveMaxLatencyDuration: 7 * segmentSeconds, maxLiveSyncPlaybackRate: 1.25 };
}

/**
 * @param {Session} session
 * @param {boolean} isLive
 * @returns {Partial<HlsConfig>}
 */
export function buildConfig(session, isLive) {
  return {
    ...buildLatencyConfig(isLive),
    startPosition: session.startSeconds,
    // A seek to just before the first frame would wait for the next gap check, which does not move a paused player.
    startOnSegmentBoundary: !session.isResumed || session.hasExpiredPosition,
    loader: buildLoaderClass(session.downloads),
    // With the default timeouts, hls.js leaves a paused server only after 30 s.
    playlistLoadPolicy: buildLoadPolicy(PLAYLIST_TIMEOUT_MS, 1),
    fragLoadPolicy: buildLoadPolicy(SEGMENT_TIMEOUT_MS, 2),
    backBufferLength: 30,
    maxMaxBufferLength: 60, // With a low BANDWIDTH, a rewound viewer would download the whole window at once.
    liveSyncOnStallIncrease: 0,
    startFragPrefetch: true, // Otherwise a session that is ready before its MediaSource waits for the next tick, 100 ms later.
    enableWorker: false, // The first frame would wait for the worker's start.
  };
}
