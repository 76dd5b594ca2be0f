package traffic

import (
	"context"
	"slices"
)

// InterceptedUpload is an upload whose stock publisher waits, so that a fault can be timed to its save.
type InterceptedUpload struct {
	// SendAttempt sends the upload once, and returns when the exchange ends. The history has the
	// response, but the publisher does not receive it.
	SendAttempt func()
	// ResumePublisher makes the publisher repeat the upload until a definite response. It is idempotent.
	ResumePublisher func()
}

// ListStockStreams returns the names of the continuous streams that have a stock publisher.
func (l *Load) ListStockStreams() []string {
	return l.listStreams(func(stream *stream) bool { return stream.broadcastLength == 0 && !stream.usesGoClient })
}

// InterceptUpload waits for the next upload of a stream of ListStockStreams. It returns nil if ctx ends first.
func (l *Load) InterceptUpload(ctx context.Context, streamName string) *InterceptedUpload {
	for _, stream := range l.streams {
		if stream.name == streamName {
			select {
			case upload := <-stream.interceptions:
				return upload
			case <-ctx.Done():
			}
		}
	}
	return nil
}

// offerInterception passes the upload to a waiting InterceptUpload, and reports whether there was one.
func (b *broadcaster) offerInterception(ctx context.Context, segment upload) bool {
	url := slices.Concat(b.uploadURLs, b.nodeURLs)[0]
	interceptionContext, resumePublisher := context.WithCancel(ctx)
	defer resumePublisher()
	select {
	case b.stream.interceptions <- &InterceptedUpload{func() { b.sendUpload(ctx, "intercepted", url, segment) }, resumePublisher}:
		<-interceptionContext.Done()
		return true
	default:
		return false
	}
}
