package client

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"bitlark.example/bitlark/internal/api"
)

// maxSegmentBytes limits the memory that one response can make a Viewer allocate.
const maxSegmentBytes = 256 << 20

// ErrDigestMismatch indicates a segment body that does not match its Repr-Digest header. A
// Viewer reports it to OnRetry and fetches the segment from another server.
var ErrDigestMismatch = errors.New("segment body does not match its digest")

// Gap is an inclusive range of segment numbers that the server skipped. The zero value is empty.
type Gap struct {
	First, Last uint64
}

// CountSegments returns the number of skipped segments.
func (g Gap) CountSegments() uint64 {
	if g.First == 0 {
		return 0
	}
	return g.Last - g.First + 1
}

// Delivery is one segment as the server sent it. The Viewer neither drops nor reorders any.
type Delivery struct {
	Stream string
	Number uint64
	// Rendition names the rendition of Body among Renditions, whose first is the default. Both are empty if the broadcast declares
	// none. Renditions is read-only.
	Rendition  string
	Renditions []Rendition
	Gap        Gap
	// Discontinuity is true if Body does not continue the previous delivery.
	Discontinuity bool
	// Server is the ID of the server that sent the segment.
	Server      string
	ContentType string
	// Digest is the verified SHA-256 of Body.
	Digest [sha256.Size]byte
	// Body belongs to the caller.
	Body []byte
}

// parseDeliveryHeaders parses the headers of a 200 response.
func parseDeliveryHeaders(header http.Header) (Delivery, error) {
	delivery := Delivery{
		Discontinuity: getHeader(header, api.HeaderDiscontinuity) == "1",
		Rendition:     getHeader(header, api.HeaderRendition),
		Server:        getHeader(header, api.HeaderServer),
		ContentType:   getHeader(header, "Content-Type"),
	}
	var err error
	if delivery.Number, err = strconv.ParseUint(getHeader(header, api.HeaderSegment), 10, 64); err != nil {
		return Delivery{}, fmt.Errorf("parse %s header: %w", api.HeaderSegment, err)
	}
	delivery.Gap, err = parseGap(getHeader(header, api.HeaderGap))
	return delivery, err
}

// readDelivery reads the content of a 200 response, which follows prefix, from body.
func readDelivery(response *http.Response, prefix []byte, body *bodyReader) (Delivery, error) {
	delivery, err := parseDeliveryHeaders(response.Header)
	if err != nil {
		return Delivery{}, err
	}
	body.number, body.rendition = delivery.Number, delivery.Rendition
	content, err := readSegmentBody(body, prefix)
	if err != nil {
		return Delivery{}, fmt.Errorf("read segment %d: %w", delivery.Number, err)
	}
	if err := delivery.setVerifiedBody(content, getHeader(response.Header, api.HeaderDigest)); err != nil {
		return Delivery{}, err
	}
	return delivery, nil
}

// setVerifiedBody returns ErrDigestMismatch unless digestField, the value of api.HeaderDigest, has the digest of body.
func (d *Delivery) setVerifiedBody(body []byte, digestField string) error {
	if d.Body, d.Digest = body, sha256.Sum256(body); !strings.Contains(digestField, api.FormatDigest(d.Digest)) {
		return fmt.Errorf("segment %d: %w", d.Number, ErrDigestMismatch)
	}
	return nil
}

// parseOffset returns the api.HeaderOffset of a response to a viewer that holds heldBytes of its segment.
func parseOffset(header http.Header, heldBytes int) (int, error) {
	text := getHeader(header, api.HeaderOffset)
	offset, err := strconv.Atoi(text)
	if err != nil || offset < 0 || offset > heldBytes {
		return 0, fmt.Errorf("%s header is %q, expected 0 to %d", api.HeaderOffset, text, heldBytes)
	}
	return offset, nil
}

func readSegmentBody(body *bodyReader, prefix []byte) ([]byte, error) {
	if body.contentLength > maxSegmentBytes {
		return nil, fmt.Errorf("body has %d bytes, expected at most %d", body.contentLength, maxSegmentBytes)
	}
	if body.contentLength >= 0 {
		body.segment = make([]byte, int64(len(prefix))+body.contentLength)
		_, err := io.ReadFull(body, body.segment[copy(body.segment, prefix):])
		return body.segment, err
	}
	// A body that is truncated at the limit fails the digest check.
	return io.ReadAll(io.MultiReader(bytes.NewReader(prefix), io.LimitReader(body, maxSegmentBytes)))
}

func parseGap(value string) (Gap, error) {
	if value == "" {
		return Gap{}, nil
	}
	firstText, lastText, _ := strings.Cut(value, "-")
	first, firstErr := strconv.ParseUint(firstText, 10, 64)
	last, lastErr := strconv.ParseUint(lastText, 10, 64)
	if firstErr != nil || lastErr != nil || first == 0 || last < first {
		return Gap{}, fmt.Errorf("%s header is %q, expected FIRST-LAST with 1 <= FIRST <= LAST", api.HeaderGap, value)
	}
	return Gap{First: first, Last: last}, nil
}

// parseNextLink returns the target of the Link header with rel="next", resolved against base.
func parseNextLink(base *url.URL, header http.Header) (*url.URL, error) {
	for _, value := range header["Link"] {
		for {
			_, remainder, hasLink := strings.Cut(value, "<")
			if !hasLink {
				break
			}
			var reference string
			reference, value, _ = strings.Cut(remainder, ">")
			parameters, _, _ := strings.Cut(value, ",")
			if strings.Contains(parameters, `rel="next"`) || strings.Contains(parameters, "rel=next") {
				return resolveReference(base, reference)
			}
		}
	}
	return nil, errors.New(`response has no Link header with rel="next"`)
}

func resolveReference(base *url.URL, reference string) (*url.URL, error) {
	path, query, _ := strings.Cut(reference, "?")
	if baseURL, hasPath := strings.CutSuffix(path, base.Path); hasPath && !strings.Contains(query, "#") {
		if scheme, host, _ := strings.Cut(baseURL, "://"); baseURL == "" || getOrigin(base) == (origin{scheme, host}) {
			return &url.URL{Scheme: base.Scheme, Host: base.Host, Path: base.Path, RawQuery: query}, nil // The Link of a poll.
		}
	}
	target, err := base.Parse(reference)
	if err != nil {
		return nil, fmt.Errorf("parse URL of the next request: %w", stripURL(err))
	}
	return target, nil
}

// getHeader is header.Get for a name that is already canonical.
func getHeader(header http.Header, name string) string { return cmp.Or(header[name]...) }
