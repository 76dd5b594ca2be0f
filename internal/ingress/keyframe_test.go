package ingress

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bluenviron/mediacommon/v2/pkg/formats/mp4/codecs"

	"bitlark.example/bitlark/internal/media/elementary"
	"bitlark.example/bitlark/internal/timing"
)

type savingCluster struct{ failingCluster }

func (c savingCluster) RoundTrip(request *http.Request) (*http.Response, error) {
	if !strings.Contains(request.URL.Path, "/segments/") {
		return c.failingCluster.RoundTrip(request)
	}
	return &http.Response{StatusCode: http.StatusCreated, Request: request, Body: io.NopCloser(strings.NewReader(`{"number": 1}`))}, nil
}

// lossyConnection sends 2 minutes of video with a loss at 3 s. It has no keyframe at a negative keyframeInterval.
type lossyConnection struct {
	fakeConnection
	keyframeInterval time.Duration
	hasAudio         bool
}

func (c *lossyConnection) ReceiveMedia(sink Sink) (err error) {
	const frameDuration = 20 * time.Millisecond
	var parser elementary.OpusParser
	format := &elementary.Format{Codec: &codecs.H264{SPS: []byte("\x67\x42\xC0\x1E\xDA\x79\x00"), PPS: []byte("\x68\xCE")}, ClockRate: 90000}
	for dts := time.Duration(0); err == nil && dts < 2*time.Minute && timing.SleepFor(c.closed, frameDuration); dts += frameDuration {
		err = sink.WriteFrame(elementary.Frame{Format: format, DTS: dts, PTS: dts, IsKeyframe: c.keyframeInterval > 0 && dts%c.keyframeInterval == 0, Units: [][]byte{{0x41}}})
		if c.hasAudio {
			err = errors.Join(err, parser.ParsePayload(elementary.Payload{Data: []byte{0xFC}, PTS: dts}, sink))
		}
		if dts == 3*time.Second {
			err = errors.Join(err, sink.MarkLoss(elementary.Track{IsVideo: true}, "packets are lost"))
		}
	}
	return err
}

func TestConnectionWaitsForTheKeyframeAfterALoss(t *testing.T) {
	for _, testCase := range []struct {
		keyframeInterval time.Duration
		hasAudio         bool
		expected         time.Duration
	}{
		{30 * time.Second, false, 2 * time.Minute},
		{100 * time.Second, true, 2 * time.Minute},
		{100 * time.Second, false, 3*time.Second + keyframeTimeout + frameTimeout},
		{-1, false, frameTimeout},
		{-1, true, frameTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			connection, startedAt := &lossyConnection{keyframeInterval: testCase.keyframeInterval, hasAudio: testCase.hasAudio}, time.Now()
			connection.closed, connection.cancel = context.WithCancel(t.Context())
			newTestService(savingCluster{failingCluster{new(atomic.Int64)}}).ServeConnection(t.Context(), "fake", connection)
			if actual := time.Since(startedAt).Round(time.Second); actual != testCase.expected {
				t.Errorf("%+v: the connection has ended after %v", testCase, actual)
			}
		})
	}
}
