package admin

import (
	"context"
	"encoding/json"
	"io"
	"runtime"

	"bitlark.example/bitlark/internal/cluster"
)

// minLargeBodyBytes take about 2 ms to decode.
const minLargeBodyBytes = 64 << 10

// newDecoderSemaphore leaves three quarters of the processors to lookups while the reports of all regions are decoded.
func newDecoderSemaphore() chan struct{} { return make(chan struct{}, max(runtime.GOMAXPROCS(0)/4, 1)) }

// deferredResult is the undecoded body of a response, or the result of a poll.
type deferredResult[Result any] struct {
	body   []byte
	polled *Result
}

// readBody makes callNode keep the body.
func (d *deferredResult[Result]) readBody(body io.Reader) (err error) {
	if d.body, err = io.ReadAll(body); err == nil && len(d.body) == 0 {
		return io.ErrUnexpectedEOF
	}
	return err
}

// readLargeReport is readRegion for a result that can have every stream. Its wait for a decoder does not count
// as the region's silence, so it causes no hedge.
func readLargeReport[Result any](ctx context.Context, s *Service, roster *cluster.Roster, region, path string, pollMembers func(context.Context) Result) (result Result) {
	answer := readRegion(ctx, s.options.Transport, roster, region, path, func(ctx context.Context) deferredResult[Result] {
		return deferredResult[Result]{polled: new(pollMembers(ctx))}
	})
	if answer.polled != nil {
		return *answer.polled
	}
	if len(answer.body) >= minLargeBodyBytes {
		s.decoders <- struct{}{}
		defer func() { <-s.decoders }()
	}
	if json.Unmarshal(answer.body, &result) != nil {
		return pollMembers(ctx)
	}
	return result
}
