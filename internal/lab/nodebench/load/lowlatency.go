package load

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"bitlark.example/bitlark/internal/api"
)

// partCursor is the next part of a Low-Latency HLS client. Its number is 0 before the first playlist.
type partCursor struct {
	number uint64
	index  int
}

// isBefore reports whether a playlist whose preload hint is hint lists c.
func (c partCursor) isBefore(hint partCursor) bool {
	return c.number < hint.number || c.number == hint.number && c.index < hint.index
}

// fetchListedParts gets the parts of one segment as hls.js does: a blocking reload, and then each part that it lists.
// A benchmark's broadcast has no jump, so a media sequence number is its segment's number plus c.sequenceOffset.
func (c *client) fetchListedParts() (cycle, error) {
	if c.nextPart.number == 0 {
		if err := c.joinLowLatencySession(); err != nil {
			return cycle{}, err
		}
	}
	var body segmentBody
	for body.size < c.run.spec.SegmentBytes {
		if !c.nextPart.isBefore(c.hintedPart) {
			reloadURL := *c.target
			reloadURL.RawQuery += fmt.Sprintf("&%s=%d&_HLS_part=%d", api.QueryAwaitedSegment, int64(c.nextPart.number)+c.sequenceOffset, c.nextPart.index)
			if _, err := c.reloadPlaylist(&reloadURL); err != nil {
				return cycle{}, err
			}
		}
		response, err := c.sendRequest(c.target.ResolveReference(&url.URL{Path: fmt.Sprintf("%d.%d.ts", c.nextPart.number, c.nextPart.index)}))
		if err == nil {
			err = c.readBody(response, &body)
		}
		if err != nil {
			return cycle{}, fmt.Errorf("part %+v: %w", c.nextPart, err)
		}
		c.nextPart.index++
	}
	c.nextPart = partCursor{number: c.nextPart.number + 1}
	return cycle{bodyBytes: body.size, startedAt: body.stampedAt, isStreamed: true}, body.verifyChecksum(c.run.checksums[c.streamIndex])
}

// joinLowLatencySession replaces the entry playlist by its variant, and starts at the segment of the preload hint.
func (c *client) joinLowLatencySession() error {
	playlist, err := c.fetchText(c.buildJoinURL(), http.StatusOK)
	if err != nil {
		return err
	}
	if c.target, err = c.target.Parse(getLastURI(playlist)); err != nil {
		return err
	}
	if playlist, err = c.reloadPlaylist(c.target); err != nil {
		return err
	}
	var firstSequence int64
	if err := scanAfterPrefix(playlist, "#EXT-X-MEDIA-SEQUENCE:", "%d", &firstSequence); err != nil {
		return err
	}
	c.nextPart.number = c.hintedPart.number
	c.sequenceOffset = firstSequence + int64(strings.Count(playlist, "#EXTINF:")) - int64(c.hintedPart.number)
	return nil
}

// reloadPlaylist updates c.hintedPart.
func (c *client) reloadPlaylist(target *url.URL) (string, error) {
	playlist, err := c.fetchText(target, http.StatusOK)
	if err != nil {
		return "", err
	}
	return playlist, scanAfterPrefix(playlist, `#EXT-X-PRELOAD-HINT:TYPE=PART,URI="`, "%d.%d", &c.hintedPart.number, &c.hintedPart.index)
}

func scanAfterPrefix(playlist, prefix, format string, values ...any) error {
	_, remainder, _ := strings.Cut(playlist, prefix)
	if _, err := fmt.Sscanf(remainder, format, values...); err != nil {
		return fmt.Errorf("playlist %.400q lacks %s%s: %w", playlist, prefix, format, err)
	}
	return nil
}
