// Parses the playlists that a Bitlark server writes.

/**
 * @typedef {{segmentNumber: number, offsetSeconds: number}} Position The offset may lie outside the segment.
 * @typedef {{number: number, seconds: number, uri: string, mapUri: string, isDiscontinuous: boolean, isGap: boolean}} ListedSegment
 */

/** The tracks of a segment end at slightly different times. */
const END_MARGIN_SECONDS = 0.1;

/**
 * Returns the variants of the viewer's own server, highest first.
 * @param {string} playlist
 */
export function parseVariants(playlist) {
  return [...playlist.matchAll(/^#EXT-X-STREAM-INF:(.*PATHWAY-ID="initial".*)\n(.+)/gm)].map(([, attributes, url]) => ({
    name: attributes.match(/STABLE-VARIANT-ID="(.*?)"/)?.[1] ?? "", bitrate: Number(attributes.match(/\bBANDWIDTH=(\d+)/)?.[1]), url,
  })).sort((first, second) => second.bitrate - first.bitrate);
}

/**
 * A media sequence number can differ from the segment number, which follows any rendition in the file name.
 * @param {string} playlist
 * @returns {ListedSegment[]}
 */
export function parseSegments(playlist) {
  let mapUri = "";
  return [...playlist.matchAll(/((?:^#.*\n)+)(.+)/gm)].map(([, tags, uri]) => {
    const seconds = Number(tags.match(/^#EXTINF:(.+),/m)?.[1]);
    mapUri = tags.match(/^#EXT-X-MAP:URI="(.+)"/m)?.[1] ?? mapUri;
    return {
      number: parseInt(uri.slice(uri.indexOf("~") + 1)), seconds, uri, mapUri, isDiscontinuous: /^#EXT-X-DISCONTINUITY$/m.test(tags), isGap: /^#EXT-X-GAP$/m.test(tags),
    };
  }).filter(({ seconds }) => seconds >= 0);
}

/**
 * Returns the position within one of segments that is nearest to position.
 * @param {ListedSegment[]} segments At least one.
 * @param {Position} position
 * @returns {Position}
 */
export function resolvePosition(segments, position) {
  let end = 0;
  const spans = segments.map(({ number, seconds }) => ({ number, start: end, end: (end += seconds) }));
  const requested = position.segmentNumber < spans[0].number ? 0 : (spans.find(({ number }) => number >= position.segmentNumber)?.start ?? end) + position.offsetSeconds;
  const seconds = Math.max(Math.min(requested, end - END_MARGIN_SECONDS), 0);
  const { number, start } = spans.findLast((span) => span.start <= seconds) ?? spans[0];
  return { segmentNumber: number, offsetSeconds: seconds - start };
}
