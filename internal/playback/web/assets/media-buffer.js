// Lays fragments on the timeline of one MediaSource, whose tracks are constant, and keeps the video element moving across holes.

import { listRanges, TrackBuffer } from "./track-buffer.js";
import { MediaSourceClass } from "./transmuxer.js";

/** @import { Position } from "./playlist.js" */
/** @import { Fragment, Track } from "./transmuxer.js" */

const BACK_BUFFER_SECONDS = 30;
/** A period whose timestamps are this near to the previous one's continues them, as another rendition does. */
const CONTINUITY_SECONDS = 0.02;
/** Encoders interleave their tracks within this time. */
const MAX_AUDIO_LAG_SECONDS = 0.8;
/** A browser stalls up to this far before a hole. */
const HOLE_DISTANCE_SECONDS = 0.3;
/** With this much buffered, playback resumes within RESUME_DELAY_MS. */
const RESUME_SECONDS = 0.7;
const RESUME_DELAY_MS = 300;
/** A browser itself starts at media that begins before this time. */
const START_TOLERANCE_SECONDS = 1;

export class MediaBuffer {
  #video;
  #source = new MediaSourceClass();
  /** @type {Map<string, TrackBuffer>} */
  #tracks = new Map();
  /** @type {{number: number, start: number}[]} Ascending. */
  #segments = [];
  #period = { start: 0, timestamp: 0 };
  /** The end of the video, or else of the audio. A buffer with both tracks reports only that of the shorter. */
  #mainEnd = 0;
  #previousTime = 0;
  #waitingSince = Infinity;

  /** @param {HTMLVideoElement} video */
  constructor(video) {
    this.#video = video;
    video.disableRemotePlayback = true; // ManagedMediaSource opens only then.
    const url = URL.createObjectURL(this.#source);
    video.src = url;
    this.opened = new Promise((resolve) => this.#source.addEventListener("sourceopen", resolve, { once: true })).then(() => {
      URL.revokeObjectURL(url); // The video element may have a later source by now.
      this.#source.duration = 0; // It then grows with the media, and the controls have a timeline.
    });
  }

  /** @param {"audio" | "video"} kind */
  lacksTrack(kind) {
    return this.#tracks.size > 0 && !this.#tracks.has(kind) && !this.#tracks.has("audiovideo");
  }

  /** @param {Map<string, Track>} tracks Of a new period. */
  acceptsTracks(tracks) {
    return this.#tracks.size === 0 || tracks.size === this.#tracks.size && [...tracks.keys()].every((name) => this.#tracks.has(name));
  }

  /** @returns {number} The time up to which all tracks have media. */
  getEnd() {
    return listRanges(this.#video.buffered).at(-1)?.end ?? 0;
  }

  /** @returns {Position | undefined} */
  getPosition() {
    const { currentTime } = this.#video;
    const segment = this.#segments.findLast(({ start }) => start <= currentTime) ?? this.#segments.at(0);
    return segment && { segmentNumber: segment.number, offsetSeconds: currentTime - segment.start };
  }

  /** @param {Fragment} fragment */
  async appendFragment({ segmentNumber, runs, tracks, periodTimestamp }) {
    for (const [name, track] of tracks ?? []) {
      this.#tracks.set(name, this.#tracks.get(name) ?? new TrackBuffer(this.#source, track)).get(name)?.setTrack(track);
    }
    const overlapStart = periodTimestamp === undefined ? Infinity : await this.#beginPeriod(segmentNumber, periodTimestamp, runs[0]?.start ?? 0);
    if (runs.length > 0 && this.#segments.at(-1)?.number !== segmentNumber) {
      this.#segments.push({ number: segmentNumber, start: this.#period.start + runs[0].start });
      await this.removePlayedMedia(BACK_BUFFER_SECONDS);
    }
    await Promise.all(runs.map((run) => this.#tracks.get(run.name)?.appendRun(run, this.#period.start, this.#period.timestamp)));
    if (runs.length > 0 && (runs[0].name !== "audio" || !this.#tracks.has("video"))) {
      this.#mainEnd = Math.max(this.#mainEnd, this.#period.start + runs[0].end);
    }
    const { currentTime } = this.#video;
    if (currentTime > overlapStart - HOLE_DISTANCE_SECONDS) {
      this.#video.currentTime = currentTime; // After a change to frames that it has read, the decoder would wait for the next keyframe.
    }
  }

  /** @param {number} keptSeconds The segment that is playing is kept too. */
  async removePlayedMedia(keptSeconds) {
    const index = this.#segments.findLastIndex(({ start }) => start < this.#video.currentTime - keptSeconds);
    if (index > 0) {
      this.#segments.splice(0, index);
      await this.#removeRange(0, this.#segments[0].start - HOLE_DISTANCE_SECONDS / 100);
    }
  }

  /** A browser plays no video without audio for the same time. Later audio replaces the silence. */
  async fillAudioHole() {
    const [audio, videoEnd, { currentTime }] = [this.#tracks.get("audio"), this.#tracks.get("video")?.getEnd() ?? 0, this.#video];
    const ranges = audio?.listRanges() ?? [];
    const index = ranges.findLastIndex(({ start }) => start <= currentTime + HOLE_DISTANCE_SECONDS);
    const [start, nextStart] = [ranges[index]?.end ?? Infinity, ranges[index + 1]?.start];
    if (audio && start < currentTime + MAX_AUDIO_LAG_SECONDS && (nextStart || audio.isSilent || videoEnd > start + MAX_AUDIO_LAG_SECONDS)) {
      await audio.appendSilence(Math.max(start, currentTime - HOLE_DISTANCE_SECONDS), Math.min(nextStart ?? videoEnd, currentTime + BACK_BUFFER_SECONDS));
    }
  }

  /** Seeks across a hole. Chromium can also play the audio across a hole in the video, and then shows no frame until a seek. */
  skipHole() {
    const video = this.#video;
    const { currentTime } = video;
    const ranges = listRanges(video.buffered);
    const index = ranges.findLastIndex(({ start }) => start <= currentTime);
    const next = ranges[index + 1];
    const isAtHole = index < 0 ? currentTime > 0 || next?.start >= START_TOLERANCE_SECONDS : ranges[index].end < currentTime + HOLE_DISTANCE_SECONDS;
    if (next && isAtHole && video.readyState < HTMLMediaElement.HAVE_FUTURE_DATA) {
      video.currentTime = next.start + HOLE_DISTANCE_SECONDS / 100;
    } else if (index > 0 && !video.seeking && this.#previousTime < ranges[index].start) {
      video.currentTime = currentTime;
    }
    this.#previousTime = video.currentTime;
  }

  /** Chromium doubles the audio that it waits for at each underrun, up to 3 s, which may never arrive. A seek resets that. */
  resumeAfterUnderrun() {
    const video = this.#video;
    const { currentTime } = video;
    const isWaiting = video.readyState === HTMLMediaElement.HAVE_CURRENT_DATA && !video.seeking && !video.paused &&
      listRanges(video.buffered).some(({ start, end }) => start <= currentTime && end > currentTime + RESUME_SECONDS);
    this.#waitingSince = isWaiting ? Math.min(this.#waitingSince, performance.now()) : Infinity;
    if (performance.now() - this.#waitingSince > RESUME_DELAY_MS) {
      video.currentTime = currentTime;
    }
  }

  /**
   * A period follows the buffered media, or replaces the beginning of the same segment in another rendition.
   * @param {number} segmentNumber
   * @param {number} timestamp
   * @param {number} firstFrameOffset
   * @returns {Promise<number>} From when it may change buffered video, or Infinity. The times of a buffer with both tracks are inexact.
   */
  async #beginPeriod(segmentNumber, timestamp, firstFrameOffset) {
    const replaced = this.#segments.find(({ number }) => number === segmentNumber);
    const end = replaced?.start ?? this.#mainEnd;
    const continuedStart = this.#period.start + timestamp - this.#period.timestamp;
    const start = Math.abs(continuedStart + firstFrameOffset - end) < CONTINUITY_SECONDS ? continuedStart : end - firstFrameOffset;
    this.#period = { start: this.#segments.length > 0 ? start : 0, timestamp };
    if (replaced) {
      this.#mainEnd = end;
      await this.#removeRange(end, Infinity);
    }
    return replaced || this.#tracks.has("audiovideo") && this.#segments.length > 0 && start !== continuedStart ? end : Infinity;
  }

  /**
   * @param {number} start
   * @param {number} end
   */
  #removeRange(start, end) {
    return Promise.all([...this.#tracks.values()].filter((track) => start < Math.min(end, track.getEnd())).map((track) => track.removeRange(start, end)));
  }
}
