// Builds the link to a clip, and detects its end.

import { checkAvailable, SILENCE_TIMEOUT_MS, sleepFor } from "./request.js";

/** @import { Position } from "./playlist.js" */
/** @import { Session } from "./session.js" */

const CLIP_DURATION_MS = 30_000;
const CLIP_CHECK_INTERVAL_MS = 2_000;

/**
 * Returns the URL of the clip that ends at position. Program date times can differ from any clock, so the window's listing supplies them.
 * @param {Session} session
 * @param {Position} position
 * @param {string} rendition "" selects the default.
 */
export async function buildClipUrl(session, { segmentNumber, offsetSeconds }, rendition) {
  const parameters = { token: "", region: "", rendition };
  const response = await fetch(session.buildUrl(`/v1/streams/${session.stream}/segments`, parameters), { signal: AbortSignal.timeout(2 * SILENCE_TIMEOUT_MS) });
  /** @type {{segments?: {number: number, program_time: string, duration_seconds: number}[], detail?: string}} */
  const { segments, detail } = await response.json();
  const segment = segments?.findLast(({ number }) => number <= segmentNumber);
  if (!segment) {
    throw new Error(detail ?? "that position is no longer stored");
  }
  const endTime = Date.parse(segment.program_time) + 1000 * (offsetSeconds + (segment.number < segmentNumber ? segment.duration_seconds : 0));
  const [start, end] = [endTime - CLIP_DURATION_MS, endTime].map((time) => new Date(time).toISOString());
  return session.buildUrl(`/hls/${session.stream}/clip.m3u8`, { ...parameters, start, end }).href;
}

/**
 * Resolves once url is refused, as after a takedown or the expiry of the clip or of its signature, or once signal has aborted.
 * @param {string} url
 * @param {AbortSignal} signal
 */
export async function waitForClipEnd(url, signal) {
  try {
    for (;;) {
      await sleepFor(CLIP_CHECK_INTERVAL_MS, signal);
      await checkAvailable(url, signal);
    }
  } catch {
    // Both steps reject only for those reasons.
  }
}
