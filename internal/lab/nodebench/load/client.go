package load

import (
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"time"

	"bitlark.example/bitlark/internal/access/token"
	"bitlark.example/bitlark/internal/api"
)

// client is one simulated viewer.
type client struct {
	*connection
	run         *run
	streamIndex int
	target      *url.URL
	// The fields below belong to ProtocolLowLatencyHLS.
	nextPart, hintedPart partCursor
	sequenceOffset       int64
}

// cycle is the outcome of one repetition of a Protocol.
type cycle struct {
	bodyBytes int
	// startedAt, unless zero, replaces the scheduled start in the latency.
	startedAt          time.Time
	hasGap, isStreamed bool
}

func (c *client) selectCycle() func() (cycle, error) {
	switch c.run.spec.Protocol {
	case ProtocolLive:
		c.target = c.buildJoinURL()
		return c.followLink
	case ProtocolHLS:
		return c.fetchNewestListed
	case ProtocolLowLatencyHLS:
		return c.fetchListedParts
	case ProtocolLookup:
		return func() (cycle, error) {
			_, err := c.fetchText(c.target, http.StatusTemporaryRedirect)
			return cycle{}, err
		}
	default:
		return func() (cycle, error) { return c.fetchSegment(c.buildJoinURL()) }
	}
}

// buildJoinURL returns the target, with the token of another viewer if the server takes tokens.
func (c *client) buildJoinURL() *url.URL {
	if c.run.signer == nil {
		return c.target
	}
	joinURL := *c.target
	joinURL.RawQuery = strings.TrimPrefix(joinURL.RawQuery+"&", "&") + api.QueryToken + "=" + c.run.signer.SignToken(token.Claims{
		ViewerID: rand.Uint64() | 1, Stream: FormatStreamName(c.streamIndex), Server: c.run.spec.ServerID, ExpiresAt: time.Now().Add(token.Lifetime),
	})
	return &joinURL
}

func (c *client) fetchSegment(target *url.URL) (cycle, error) {
	response, err := c.sendRequest(target)
	if err != nil {
		return cycle{}, err
	}
	body, err := c.verifySegment(target, response)
	return cycle{bodyBytes: body.size}, err
}

func (c *client) verifySegment(target *url.URL, response *http.Response) (segmentBody, error) {
	var body segmentBody
	if err := c.readBody(response, &body); err != nil {
		return body, err
	}
	var expected uint32
	if c.run.spec.SegmentBytes > 0 {
		expected = c.run.checksums[c.streamIndex]
	} else {
		first, _ := c.run.firstChecksums.LoadOrStore(target.Path, body.checksum)
		expected = first.(uint32)
	}
	return body, body.verifyChecksum(expected)
}

func (c *client) followLink() (cycle, error) {
	for {
		response, err := c.sendRequest(c.target)
		if err != nil {
			return cycle{}, err
		}
		var body segmentBody
		if response.StatusCode != http.StatusNoContent {
			if body, err = c.verifySegment(c.target, response); err != nil {
				return cycle{}, err
			}
		}
		link, _, _ := strings.Cut(strings.TrimPrefix(response.Header.Get("Link"), "<"), ">")
		if c.target, err = url.Parse(link); err != nil || body.size > 0 {
			hasGap, isStreamed := response.Header.Get(api.HeaderGap) != "", response.Header.Get(api.HeaderOffset) != ""
			return cycle{bodyBytes: body.size, startedAt: body.stampedAt, hasGap: hasGap, isStreamed: isStreamed}, err
		}
	}
}

// fetchNewestListed replaces a multivariant playlist by its variant, as a player does.
func (c *client) fetchNewestListed() (cycle, error) {
	for {
		playlist, err := c.fetchText(c.target, http.StatusOK)
		if err != nil {
			return cycle{}, err
		}
		lastEntry, err := c.target.Parse(getLastURI(playlist))
		if err != nil {
			return cycle{}, err
		}
		if !strings.Contains(playlist, "#EXT-X-STREAM-INF") {
			return c.fetchSegment(lastEntry)
		}
		c.target = lastEntry
	}
}

// getLastURI skips the tags that follow the last URI of playlist.
func getLastURI(playlist string) (uri string) {
	for line := range strings.Lines(playlist) {
		if line = strings.TrimSpace(line); line != "" && line[0] != '#' {
			uri = line
		}
	}
	return uri
}

// fetchFromWindow gets the first segment of the stream. A refusal is a cycle without bytes.
func (c *client) fetchFromWindow() (cycle, error) {
	target := c.target.JoinPath("../segments/1")
	response, err := c.sendRequest(target)
	if err != nil {
		return cycle{}, err
	}
	if response.StatusCode == http.StatusServiceUnavailable {
		_, err := io.Copy(io.Discard, response.Body)
		return cycle{}, err
	}
	body, err := c.verifySegment(target, response)
	return cycle{bodyBytes: body.size}, err
}
