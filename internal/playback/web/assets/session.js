// Joins a stream and prefetches what its first frame needs. The page also inlines this module, so
// that the join runs while hls.js loads. It must therefore have no imports.

/**
 * @typedef {{response: Response, text?: string}} Download A playlist has its text. The body of a segment is unread.
 * @typedef {{segmentNumber: number, offsetSeconds: number}} Position The offset may lie outside the segment.
 * @typedef {{entryUrl: string, playlistUrl: string, startSeconds: number, isResumed: boolean, hasExpiredPosition: boolean, downloads: Map<string, Promise<Download>>}} Session
 */

/** A directory node and a server may each hold a join for 8 s. */
const JOIN_TIMEOUT_MS = 18_000;
const PROBE_DELAY_MS = 1_000;
export const PLAYLIST_TIMEOUT_MS = 2_500;
export const SEGMENT_TIMEOUT_MS = 4_000;
export const BODY_TIMEOUT_MS = 20_000;

export class StatusError extends Error {
  /** @param {Response} response */
  constructor(response) {
    super(`the response has status ${response.status}`);
    this.response = response;
  }
}

/**
 * @param {string} url
 * @param {number} headerTimeoutMs
 */
async function fetchResponse(url, headerTimeoutMs, controller = new AbortController()) {
  const timer = setTimeout(() => controller.abort(), headerTimeoutMs);
  const response = await fetch(url, { signal: controller.signal }).finally(() => clearTimeout(timer));
  setTimeout(() => controller.abort(), BODY_TIMEOUT_MS);
  if (!response.ok) {
    throw new StatusError(response);
  }
  return response;
}

/**
 * Also opens a connection to the node of url, if all others are in use.
 * @param {string} url
 */
export function probeNode(url) {
  return fetch(new URL("/healthz", url), { mode: "no-cors", signal: AbortSignal.timeout(PLAYLIST_TIMEOUT_MS) });
}

/**
 * A node that holds a join answers the probe, and a node that hangs does not.
 * @param {string} entryUrl
 */
function fetchEntry(entryUrl) {
  const controller = new AbortController();
  const timer = setInterval(() => probeNode(entryUrl).catch(() => controller.abort()), PROBE_DELAY_MS);
  return fetchResponse(entryUrl, JOIN_TIMEOUT_MS, controller).finally(() => clearInterval(timer));
}

/**
 * Returns the time in playlist that is nearest to position, and the URI of its segment.
 * @param {string} playlist
 * @param {Position} [position] Default: the start of the last segment but one.
 * @param {number} [playedNumber] The default start is after this segment, if playlist has a later one.
 */
function findStart(playlist, position, playedNumber = 0) {
  const marginSeconds = 0.1; // The tracks of a segment start and end at slightly different times.
  let end = 0;
  const segments = [...playlist.matchAll(/#EXTINF:(.+),\n(.+)/g)].map(([, duration, uri]) => ({ uri, start: end, end: (end += Number(duration)) }));
  const requestedSeconds = position
    ? (segments.find(({ uri }) => parseInt(uri) >= position.segmentNumber)?.start ?? end) + position.offsetSeconds
    : Math.max(segments.at(-2)?.start ?? 0, segments.find(({ uri }) => parseInt(uri) > playedNumber)?.start ?? 0);
  const hasExpiredPosition = position !== undefined && position.segmentNumber < parseInt(segments[0].uri);
  const startSeconds = hasExpiredPosition ? marginSeconds : Math.max(Math.min(requestedSeconds, end - marginSeconds), marginSeconds);
  return { startSeconds, hasExpiredPosition, uri: (segments.findLast(({ start }) => start <= startSeconds) ?? segments[0]).uri };
}

/**
 * Resolves once the viewer has a slot and a media playlist. Rejects with a StatusError or a network error.
 * @param {string} entryUrl
 * @param {Position} [position]
 * @param {number} [playedNumber] See findStart.
 * @returns {Promise<Session>}
 */
export async function openSession(entryUrl, position, playedNumber) {
  /** @type {Session["downloads"]} */
  const downloads = new Map();
  /** @type {(url: string, response: Response, extraTags?: string) => Promise<string>} */
  const readPlaylist = async (url, response, extraTags = "") => {
    const data = await response.text();
    // hls.js rejects a variant whose CODECS has unsupported audio, although it can play the video.
    downloads.set(url, Promise.resolve({ response, text: data.replace(/,CODECS="[^"]*"/g, "") + extraTags }));
    return data;
  };
  // If its start position expires before its first request, hls.js follows EXT-X-START, which the media playlist sets to the live edge.
  const startTag = entryUrl.includes("/rewind.m3u8") ? "#EXT-X-START:TIME-OFFSET=0\n" : "";
  const variantUrl = (await readPlaylist(entryUrl, await fetchEntry(entryUrl), startTag)).match(/^[^#\n].*/m)?.[0] ?? "";
  // A live session starts with three segments, so the request for the second need not wait for the playlist. A server ignores the extension.
  const firstNumber = position || playedNumber || variantUrl.includes("part_target=") ? 0 : Number(variantUrl.split("?")[0].split("/").at(-3));
  const earlyController = new AbortController();
  const earlyResponse = firstNumber ? fetchResponse(new URL(`${firstNumber + 1}.ts`, variantUrl).href, SEGMENT_TIMEOUT_MS, earlyController) : undefined;
  earlyResponse?.catch(() => {}); // The loader repeats a failed request.
  let usesEarlyResponse = false;
  try {
    const playlistResponse = await fetchResponse(variantUrl, PLAYLIST_TIMEOUT_MS);
    const playlist = await readPlaylist(variantUrl, playlistResponse);
    const { startSeconds, hasExpiredPosition, uri } = findStart(playlist, position, playedNumber);
    const url = new URL(uri, playlistResponse.url).href;
    usesEarlyResponse = parseInt(uri) === firstNumber + 1;
    const download = ((usesEarlyResponse && earlyResponse) || fetchResponse(url, SEGMENT_TIMEOUT_MS)).then((response) => ({ response }));
    downloads.set(url, download);
    download.catch(() => downloads.delete(url));
    return { entryUrl, playlistUrl: playlistResponse.url, startSeconds, isResumed: Boolean(position), hasExpiredPosition, downloads };
  } finally {
    if (!usesEarlyResponse) {
      earlyController.abort();
    }
  }
}
