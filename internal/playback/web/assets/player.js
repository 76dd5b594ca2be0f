// Plays a stream with hls.js. It keeps the viewer's slot, position and pause across joins.

import { buildConfig, buildLatencyConfig, ForwardSyncHls } from "./hls-config.js";
import { RaidCountdown } from "./raid.js";
import { openSession, PLAYLIST_TIMEOUT_MS } from "./session.js";

/** @import { default as HlsInstance } from "hls.js" */
/** @import { EntrySelector } from "./entries.js" */
/** @import { Position, Session, StatusError } from "./session.js" */

const STALL_TIMEOUT_MS = 12_000;
const OFFLINE_RETRY_MS = 3_000;
const MAX_BACKOFF_MS = 8_000;
/** Smaller differences of media time are corrections by hls.js or the decoder. */
const TOLERANCE_SECONDS = 1;

export class Player {
  stream;
  /** The page's own query, such as its region, applies to each join. */
  query = new URLSearchParams(location.search);
  /** The ID of the server that sent the latest segment. */
  server = "";
  /** Whether the player follows the live edge. A pause or a backward seek ends that. */
  isLive = true;
  hasAudio = true;
  /** Whether the latest join of a player behind the live edge had to skip forward. */
  hasExpiredPosition = false;
  raid = new RaidCountdown(
    (target) => this.#followRaid(target),
    (isLoading) => this.#setLoading(isLoading),
  );

  #video;
  #entries;
  /** @type {HlsInstance | undefined} */
  #hls;
  /** Why the video is not playing, or "" once it has a frame. */
  #status = "Joining";
  #isPaused = false;
  /** @type {Position | undefined} Where the next join continues. */
  #position;
  /** The last segment of the latest broadcast of this stream that has played to its end, or 0. */
  #playedNumber = 0;
  /** Whether audio and video share one SourceBuffer, as in fMP4. */
  #hasMuxedBuffer = false;
  /** The current media playlist, which identifies the slot, or "". */
  #playlistUrl = "";
  /** The node of the current session or join. */
  #origin = location.origin;
  /** Increases whenever playback stops, which invalidates a pending join. */
  #generation = 0;
  #failureCount = 0;
  #progressAt = 0;
  #previousTime = 0;
  /** @type {{relurl?: string, start: number} | undefined} A segment ahead with other tracks, which needs a new MediaSource. */
  #rejectedFragment;
  /** @type {{relurl?: string, start: number} | undefined} The latest segment that has contained the position. The playlist may no longer list it. */
  #currentFragment;
  /** Whether the session has failed while the browser was offline. The next join would discard the buffer, so it waits. */
  #hasFailedOffline = false;
  /** Whether a request has failed since the latest playlist, which then says nothing about the broadcaster. */
  #hasRequestFailed = false;

  /**
   * @param {HTMLVideoElement} video
   * @param {string} stream
   * @param {EntrySelector} entries
   * @param {Promise<Session>} initialSession
   */
  constructor(video, stream, entries, initialSession) {
    this.#video = video;
    this.stream = stream;
    this.#entries = entries;
    video.addEventListener("timeupdate", () => this.#recordProgress());
    video.addEventListener("seeking", () => video.currentTime < this.#previousTime - TOLERANCE_SECONDS && this.#leaveLiveEdge());
    video.addEventListener("canplay", () => this.#isPaused && (this.#status = ""));
    video.addEventListener("play", () => (this.#isPaused = false));
    video.addEventListener("pause", () => {
      if (video.readyState > HTMLMediaElement.HAVE_NOTHING && !video.ended && !video.error) {
        this.#isPaused = true;
        this.#leaveLiveEdge();
      }
    });
    video.addEventListener("error", () => this.#retryJoin(describeMediaError(video.error?.message ?? "")));
    video.addEventListener("ended", () => {
      const lastFragment = this.#hls?.latestLevelDetails?.fragments.at(-1);
      this.#playedNumber = lastFragment ? getSegmentNumber(lastFragment) : this.#playedNumber;
      this.#waitForBroadcast("The broadcast has ended");
    });
    setInterval(() => this.#checkProgress(), 1000);
    setInterval(() => this.#reloadEndedPlaylist(), OFFLINE_RETRY_MS);
    this.#awaitSession(initialSession);
  }

  getStatus() {
    if (this.#status || this.#video.paused) {
      return this.#status || "Paused";
    }
    if (this.#video.readyState < HTMLMediaElement.HAVE_FUTURE_DATA) {
      if (this.#hasRequestFailed) {
        return "The server does not answer";
      }
      return this.getLatency() < TOLERANCE_SECONDS && this.#isPlaylistCurrent() ? "Waiting for the broadcaster" : "Buffering";
    }
    return this.isLive ? "Live" : "Rewound";
  }

  /** @returns {number} The distance from the end of the playlist in seconds. */
  getLatency() {
    const edge = this.#hls?.latestLevelDetails?.edge;
    return edge === undefined ? 0 : Math.max(edge - this.#video.currentTime, 0);
  }

  hasPosition() {
    return this.#position !== undefined;
  }

  /** @param {number} seconds Calls during a join add up. */
  rewindBy(seconds) {
    this.#stopPlayback();
    if (this.#position) {
      this.#position.offsetSeconds -= seconds;
      this.isLive = false;
    }
    this.joinStream();
  }

  seekToLive() {
    this.#isPaused = false;
    this.#resetPosition();
    this.joinStream();
  }

  /** A viewer that lost its session continues an ended broadcast too. Only the rewind entry admits it, and that playlist has any raid. */
  joinStream() {
    this.#status ||= "Joining";
    const generation = this.#generation + 1;
    const openEntry = (/** @type {boolean} */ isLive) => openSession(this.#buildEntryUrl(this.stream, isLive), this.#position, this.#playedNumber);
    const isResuming = this.isLive && this.#playlistUrl !== "";
    this.#awaitSession(openEntry(this.isLive).catch((/** @type {Partial<StatusError>} */ error) =>
      isResuming && error.response?.status === 404 && generation === this.#generation ? openEntry(false) : Promise.reject(error)));
  }

  /** Stops playback and releases the slot. */
  leaveStream() {
    this.#stopPlayback();
    if (this.#playlistUrl) {
      fetch(this.#playlistUrl, { method: "DELETE", keepalive: true }).catch(() => {}); // The slot also expires.
    }
  }

  /**
   * @param {string} stream
   * @param {boolean} isLive
   */
  #buildEntryUrl(stream, isLive) {
    const query = new URLSearchParams({ ...Object.fromEntries(this.query), ...parseSlot(this.#playlistUrl) });
    if (stream !== this.stream) {
      query.delete("signature");
    }
    return `${this.#origin}/hls/${encodeURIComponent(stream)}/${isLive ? "low-latency" : "rewind"}.m3u8?${query}`;
  }

  /** @param {Promise<Session>} pendingSession */
  #awaitSession(pendingSession) {
    const generation = ++this.#generation;
    pendingSession.then(
      (session) => generation === this.#generation && this.#playSession(session),
      (error) => generation === this.#generation && this.#handleJoinFailure(error),
    );
  }

  /** @param {boolean} isLoading */
  #setLoading(isLoading) {
    if (isLoading) {
      this.#hls?.startLoad(this.#video.currentTime, true);
    } else {
      this.#hls?.stopLoad();
    }
  }

  /**
   * The source plays from its buffer until target has admitted the viewer.
   * @param {string} target
   */
  async #followRaid(target) {
    const generation = this.#generation;
    this.#setLoading(false); // A request for the source would take the slot back.
    let session;
    try {
      session = await openSession(this.#buildEntryUrl(target, true));
    } catch (error) {
      await this.#handleSwitchFailure(/** @type {Partial<StatusError>} */ (error), generation);
    }
    if (!session || generation !== this.#generation) {
      return;
    }
    this.#resetPosition();
    this.stream = target;
    this.#playedNumber = 0;
    this.query.delete("signature");
    this.#status = "Joining";
    this.#playSession(session);
  }

  /**
   * Only a target that is offline, private or full ends the raid. After any other failure, the source's next playlist announces it again.
   * @param {Partial<StatusError>} error A network error has no response.
   * @param {number} generation
   */
  async #handleSwitchFailure({ response }, generation) {
    const problem = await response?.json().catch(() => undefined);
    if (generation !== this.#generation) {
      return;
    }
    if (!response) {
      this.#retryJoin("Reconnecting");
      return;
    }
    if (response.status < 500 || problem?.type === "urn:bitlark:no-capacity") {
      this.raid.isRefused = true;
    } else {
      this.raid.cancelCountdown();
    }
    this.#setLoading(true);
  }

  /** hls.js reloads no playlist that has ended. The viewer may be far behind, and must learn of a takedown, a raid or a new broadcast. */
  async #reloadEndedPlaylist() {
    if (this.#hls?.latestLevelDetails?.live !== false) {
      return;
    }
    const generation = this.#generation;
    const response = await fetch(this.#playlistUrl, { signal: AbortSignal.timeout(PLAYLIST_TIMEOUT_MS) }).catch(() => undefined);
    const playlist = await response?.text().catch(() => "");
    if (generation !== this.#generation) {
      return;
    }
    if (!response && !navigator.onLine) {
      this.#hasFailedOffline = true;
    } else if (!response?.ok) {
      this.#retryJoin("Reconnecting", response?.headers.get("Retry-After"));
    } else if (playlist?.includes("#EXT-X-ENDLIST")) {
      this.#setPlaylistUrl(response.url);
      this.raid.readHeaders(response.url, (name) => response.headers.get(name));
    } else {
      this.#scheduleJoin(this.#status, 0, false);
    }
  }

  /** @param {Session} session */
  #playSession(session) {
    this.hasExpiredPosition = session.hasExpiredPosition && !this.isLive;
    const hls = new ForwardSyncHls(buildConfig(session, this.isLive));
    this.#hls = hls;
    this.#progressAt = performance.now();
    this.#setPlaylistUrl(session.playlistUrl);
    hls.on(Hls.Events.ERROR, (_, error) => {
      this.#hasRequestFailed ||= error.type === Hls.ErrorTypes.NETWORK_ERROR && error.details !== Hls.ErrorDetails.INTERNAL_ABORTED;
      if (error.fatal && error.type === Hls.ErrorTypes.NETWORK_ERROR && !navigator.onLine) {
        this.#hasFailedOffline = true;
      } else if (error.fatal && !(this.#rejectedFragment && error.type === Hls.ErrorTypes.MEDIA_ERROR)) {
        const status = error.type === Hls.ErrorTypes.NETWORK_ERROR ? "Reconnecting" : describeMediaError(error.error.message);
        this.#retryJoin(status, getResponseHeader(error.networkDetails, "Retry-After"));
      }
    });
    let initialTracks = "";
    /** @type {{relurl?: string, start: number}} */
    let loadingFragment = { start: 0 };
    hls.on(Hls.Events.FRAG_LOADING, (_, { frag: { sn, relurl, start } }) => typeof sn === "number" && (loadingFragment = { relurl, start }));
    hls.on(Hls.Events.BUFFER_CODECS, (_, tracks) => {
      const names = Object.keys(tracks).sort().join();
      if (!initialTracks) {
        initialTracks = names;
        this.hasAudio = Boolean(tracks.audio ?? tracks.audiovideo);
        this.#hasMuxedBuffer = Boolean(tracks.audiovideo);
      } else if (names !== initialTracks) {
        this.#rejectedFragment ??= loadingFragment;
        hls.pauseBuffering(); // The buffer plays out, and the playlist still reloads.
      }
    });
    hls.on(Hls.Events.FRAG_LOADED, (_, { networkDetails }) => (this.server = getResponseHeader(networkDetails, "Bitlark-Server") ?? ""));
    /** @type {number | undefined} */
    let discontinuityCount;
    hls.on(Hls.Events.FRAG_BUFFERED, (_, { frag }) => {
      // After a discontinuity, fMP4 continues at the end of its audio, and can overlap video that is already decoded.
      // Without a seek, the browser then skips to the next keyframe.
      const { currentTime } = this.#video;
      if (initialTracks.includes("audiovideo") && frag.cc !== (discontinuityCount ?? frag.cc) && frag.start < currentTime + TOLERANCE_SECONDS) {
        this.#video.currentTime = currentTime;
      }
      discontinuityCount = frag.cc;
    });
    let lastListedSequence = Infinity;
    hls.on(Hls.Events.LEVEL_LOADED, (_, { details, networkDetails }) => {
      this.#setPlaylistUrl(details.url);
      this.#hasRequestFailed = false;
      if (details.startSN > lastListedSequence + 1) {
        // hls.js gives each omitted number a target duration. A rewound viewer would stall in that interval.
        this.#joinAt(this.#position);
        return;
      }
      lastListedSequence = details.endSN;
      Object.assign(hls.config, buildLatencyConfig(this.isLive, details));
      this.raid.readHeaders(details.url, (name) => getResponseHeader(networkDetails, name));
    });
    hls.on(Hls.Events.MEDIA_ATTACHED, () => {
      if (!this.#isPaused) {
        this.#video.play().catch((error) => error.name === "NotAllowedError" && (this.#status = "Press play"));
      }
    });
    hls.attachMedia(this.#video);
    hls.loadSource(session.entryUrl);
  }

  /** @param {string} url */
  #setPlaylistUrl(url) {
    this.#playlistUrl = url;
    this.#origin = new URL(url).origin;
  }

  #isPlaylistCurrent() {
    const details = this.#hls?.latestLevelDetails;
    return Boolean(details && details.misses > 0);
  }

  #leaveLiveEdge() {
    this.isLive = false;
    this.#video.playbackRate = 1;
    Object.assign(this.#hls?.config ?? {}, buildLatencyConfig(false, this.#hls?.latestLevelDetails));
  }

  #stopPlayback() {
    this.#recordPosition();
    this.#generation++;
    this.raid.cancelCountdown();
    this.#hls?.destroy();
    this.#hls = undefined;
    this.#previousTime = 0;
    this.#rejectedFragment = undefined;
    this.#currentFragment = undefined;
    this.#hasFailedOffline = false;
    this.server = "";
  }

  /** @param {Position | undefined} position */
  #joinAt(position) {
    this.#stopPlayback();
    this.#position = position;
    this.joinStream();
  }

  #resetPosition() {
    this.#stopPlayback();
    this.#position = undefined;
    this.isLive = !this.#isPaused;
    this.hasExpiredPosition = false;
  }

  /**
   * @param {string} status
   * @param {number} delayMs A lower bound. Jitter keeps an audience from returning all at once.
   * @param {boolean} changesNode
   */
  async #scheduleJoin(status, delayMs, changesNode) {
    this.#stopPlayback();
    this.#status = status;
    const generation = this.#generation;
    const region = parseSlot(this.#playlistUrl).region ?? this.query.get("region") ?? "";
    const [origin] = await Promise.all([
      changesNode ? this.#entries.drawOrigin(region, this.#origin) : this.#origin,
      new Promise((resolve) => setTimeout(resolve, delayMs * (1 + Math.random() / 4))),
    ]);
    if (generation === this.#generation) {
      this.#origin = origin;
      this.joinStream();
    }
  }

  /** @param {string} status */
  #waitForBroadcast(status) {
    this.leaveStream(); // Retries with the token would keep its slot.
    this.#playlistUrl = "";
    this.#resetPosition();
    this.#scheduleJoin(status, OFFLINE_RETRY_MS, false);
  }

  /**
   * @param {string} status
   * @param {string | null} [retryAfter] The Retry-After header of a refusal.
   */
  #retryJoin(status, retryAfter) {
    if (Number(retryAfter) > 0) {
      // An isolated node refuses every join, and cannot name another.
      this.#scheduleJoin(`No server is available; retrying in ${retryAfter} s`, Number(retryAfter) * 1000, this.#failureCount++ > 0);
    } else {
      this.#scheduleJoin(status, Math.min(250 * 2 ** this.#failureCount++, MAX_BACKOFF_MS), true);
    }
  }

  /** @param {Partial<StatusError>} error A network error has no response. */
  #handleJoinFailure({ response }) {
    if (response?.status === 404) {
      this.#waitForBroadcast("The stream is offline");
    } else if (response?.status === 401 || response?.status === 403) {
      this.#status = "The stream is private, and the signature of this link is missing, invalid or expired";
    } else {
      this.#retryJoin("Reconnecting", response?.headers.get("Retry-After"));
    }
  }

  #recordPosition() {
    const fragments = this.#hls?.latestLevelDetails?.fragments;
    const { currentTime, readyState } = this.#video;
    // The time is 0 until hls.js has sought to the start position.
    if (fragments && readyState > HTMLMediaElement.HAVE_NOTHING && currentTime > 0) {
      const fragment = fragments.findLast(({ start }) => start <= currentTime) ?? this.#currentFragment ?? fragments[0];
      this.#currentFragment = fragment;
      this.#position = { segmentNumber: getSegmentNumber(fragment), offsetSeconds: currentTime - fragment.start };
    }
  }

  #recordProgress() {
    const video = this.#video;
    this.#recordPosition();
    if (this.#hls && !video.paused && !video.seeking && video.readyState >= HTMLMediaElement.HAVE_FUTURE_DATA) {
      this.#status = "";
      this.#failureCount = 0;
      this.#progressAt = performance.now();
      this.#flushDecoderAfterGap();
      this.#previousTime = video.currentTime;
    }
  }

  /** Chromium plays the audio across a gap in the video, and shows no further frame until a seek. hls.js handles that only for separate buffers. */
  #flushDecoderAfterGap() {
    const { buffered, currentTime } = this.#video;
    for (let index = 1; this.#hasMuxedBuffer && index < buffered.length; index++) {
      if (this.#previousTime < buffered.start(index) && buffered.start(index) <= currentTime) {
        this.#video.currentTime = currentTime;
      }
    }
  }

  #checkProgress() {
    if (this.#hasFailedOffline && (navigator.onLine || this.#video.readyState < HTMLMediaElement.HAVE_FUTURE_DATA)) {
      this.#retryJoin("Reconnecting");
      return;
    }
    const rejected = this.#rejectedFragment;
    const isBufferExhausted = this.#video.readyState === HTMLMediaElement.HAVE_CURRENT_DATA && !this.#video.seeking; // The shorter track ends it.
    if (rejected && (isBufferExhausted || this.#video.currentTime > rejected.start - TOLERANCE_SECONDS / 2)) {
      this.#joinAt({ segmentNumber: getSegmentNumber(rejected), offsetSeconds: 0 });
      return;
    }
    const details = this.#hls?.latestLevelDetails;
    if (!details || this.#video.paused || this.getLatency() < TOLERANCE_SECONDS) {
      this.#progressAt = performance.now(); // No other server has more to play.
    } else if (performance.now() - this.#progressAt > STALL_TIMEOUT_MS + details.targetduration * 1000) {
      this.#retryJoin("Reconnecting");
    }
    if (details && !this.isLive && this.#video.currentTime < details.fragmentStart) {
      const hasGapAhead = (this.#hls?.mainForwardBufferInfo?.end ?? Infinity) < details.fragmentStart - TOLERANCE_SECONDS;
      if (this.#hls?.url?.includes("/low-latency.m3u8") || (hasGapAhead && !this.#video.paused)) {
        this.rewindBy(0); // A new rewind session lists the position, or reports that it has expired.
      }
    }
  }
}

/**
 * Returns the token and the region of a media playlist's URL, and no property for "".
 * @param {string} playlistUrl
 * @returns {Record<string, string>}
 */
function parseSlot(playlistUrl) {
  const [token, , region] = playlistUrl.split("?")[0].split("/").slice(-4).map(decodeURIComponent);
  return token ? { token, region } : {};
}

/**
 * A media sequence number can differ from the segment number, which is in the file name.
 * @param {{relurl?: string}} fragment
 */
function getSegmentNumber({ relurl }) {
  return parseInt(relurl ?? "0");
}

/** @param {string} cause */
function describeMediaError(cause) {
  return `This browser cannot decode the stream (${cause}); retrying`;
}

/**
 * @param {unknown} networkDetails The XMLHttpRequest or Response of an hls.js event, if there was one.
 * @param {string} name
 */
function getResponseHeader(networkDetails, name) {
  if (networkDetails instanceof Response) {
    return networkDetails.headers.get(name);
  }
  return networkDetails instanceof XMLHttpRequest ? networkDetails.getResponseHeader(name) : null;
}
