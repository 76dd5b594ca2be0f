package traffic

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/test/blackbox/history"
)

const (
	keyframeInterval = 2 * time.Second
	// ingressViewerCount viewers watch each stream of an ingress.
	ingressViewerCount  = 6
	transportPacketSize = 188
)

// sourceVideo is the input of the encoders. No two of its frames are equal.
type sourceVideo struct {
	path string
	// frameIndexes is keyed by the digest of a frame's only slice.
	frameIndexes map[string]int
}

// encodeSourceVideo writes a temporary file of noise and a tone, which the caller removes.
func encodeSourceVideo(ctx context.Context, duration time.Duration) (*sourceVideo, error) {
	file, err := os.CreateTemp("", "blackbox-*.mp4")
	if err != nil {
		return nil, err
	}
	defer file.Close()
	arguments := fmt.Sprintf("-v error -y -f lavfi -i color=gray:size=64x64:rate=%d,noise=alls=60:allf=t -f lavfi -i sine=sample_rate=16000 -t %.0f "+
		"-c:v libx264 -preset ultrafast -qp 40 -threads 1 -g %d -sc_threshold 0 -c:a aac -b:a 16k",
		time.Second/history.FrameDuration, duration.Seconds(), keyframeInterval/history.FrameDuration)
	if output, err := exec.CommandContext(ctx, "ffmpeg", append(strings.Fields(arguments), file.Name())...).CombinedOutput(); err != nil {
		return nil, fmt.Errorf("encode %s: %w: %s", file.Name(), err, output)
	}
	elementaryStream, err := exec.CommandContext(ctx, "ffmpeg", "-v", "error", "-i", file.Name(), "-c", "copy", "-f", "h264", "-").Output()
	if err != nil {
		return nil, fmt.Errorf("read the frames of %s: %w", file.Name(), err)
	}
	video := &sourceVideo{path: file.Name(), frameIndexes: map[string]int{}}
	for index, digest := range listSliceDigests(elementaryStream) {
		if video.frameIndexes[digest] = index; len(video.frameIndexes) <= index {
			return nil, fmt.Errorf("frame %d of %s repeats an earlier one", index, file.Name())
		}
	}
	return video, nil
}

// listSliceDigests returns a digest for each coded slice of an H.264 byte stream.
func listSliceDigests(elementaryStream []byte) (digests []string) {
	for _, unit := range bytes.Split(elementaryStream, []byte{0, 0, 1})[1:] {
		if unit = bytes.TrimRight(unit, "\x00"); len(unit) > 0 && (unit[0]&0x1f == 1 || unit[0]&0x1f == 5) {
			digests = append(digests, computeDigest(unit))
		}
	}
	return digests
}

// listFrames returns the indexes of the video frames in an MPEG-TS segment.
func (s *sourceVideo) listFrames(segment []byte) (frames []int) {
	var elementaryStream []byte
	videoID := -1
	for ; len(segment) >= transportPacketSize; segment = segment[transportPacketSize:] {
		id, payload := int(segment[1]&0x1f)<<8|int(segment[2]), segment[4:transportPacketSize]
		if hasAdaptationField := segment[3]&0x20 != 0; hasAdaptationField {
			payload = payload[min(len(payload), 1+int(payload[0])):]
		}
		if startsUnit := segment[1]&0x40 != 0; startsUnit && len(payload) > 8 && bytes.HasPrefix(payload, []byte{0, 0, 1, 0xe0}) {
			videoID, payload = id, payload[min(len(payload), 9+int(payload[8])):]
		}
		if id == videoID {
			elementaryStream = append(elementaryStream, payload...)
		}
	}
	for _, digest := range listSliceDigests(elementaryStream) {
		index, isKnown := s.frameIndexes[digest]
		if !isKnown {
			index = history.UnknownFrame
		}
		frames = append(frames, index)
	}
	return frames
}

func (l *Load) startIngressClients(ctx context.Context, stream *stream) {
	l.clients.Go(func() { l.runIngressEncoders(ctx, stream) })
	l.clients.Go(func() { l.archiveWindow(ctx, stream) })
	for index := range ingressViewerCount {
		l.clients.Go(func() {
			for sessionIndex := 0; WaitForDuration(ctx, time.Second); sessionIndex++ {
				l.watchIngressStream(ctx, history.Exchange{
					Client: fmt.Sprintf("%s-%d.%d", stream.profile, index, sessionIndex), Stream: stream.name,
					Region: l.listRegions()[index%len(l.listRegions())], UsesGoClient: true,
				}, index%2 == 1)
			}
		})
	}
}

// runIngressEncoders kills ffmpeg every one to three minutes, and starts it again at a random ingress with the current frame.
func (l *Load) runIngressEncoders(ctx context.Context, stream *stream) {
	random := l.newRandom(stream.profile)
	for ; ctx.Err() == nil; WaitForDuration(ctx, keyframeInterval) {
		format, url := "flv", drawElement(random, l.cluster.RTMPURLs)+"/"+stream.name+"."+stream.key
		if stream.profile == "srt" {
			format, url = "mpegts", drawElement(random, l.cluster.SRTURLs)+"?latency=2000000&connect_timeout=10000&streamid="+stream.name+"."+stream.key
		}
		position := l.getOffset().Truncate(keyframeInterval) + keyframeInterval
		connection := history.Exchange{
			Kind: history.KindConnection, Client: "encoder-" + stream.name, Stream: stream.name, Index: uint64(position / history.FrameDuration), StartedAt: l.getOffset(),
		}
		encoderContext, cancel := context.WithTimeout(ctx, time.Minute+drawDuration(random, 2*time.Minute))
		output, err := exec.CommandContext(encoderContext, "ffmpeg", "-v", "error", "-nostdin", "-re", "-ss", fmt.Sprint(position.Seconds()),
			"-i", l.video.path, "-c", "copy", "-f", format, url).CombinedOutput()
		connection.FinishedAt, connection.Canceled, connection.Error, connection.Detail = l.getOffset(), encoderContext.Err() != nil, fmt.Sprint(err), string(output)
		cancel()
		l.ingressEvents.addEvent(history.IngressEvent{Exchange: connection})
	}
}

func (l *Load) watchIngressStream(ctx context.Context, exchange history.Exchange, usesParts bool) {
	transport := l.cluster.NewTransport()
	defer transport.CloseIdleConnections()
	options := client.ViewerOptions{DirectoryURLs: l.orderDirectoryURLs(exchange.Region), Stream: exchange.Stream, Region: exchange.Region, Transport: transport}
	if usesParts {
		options.OnPart = func(client.PartialDelivery) {}
	}
	viewer, err := client.NewViewer(options)
	for err == nil {
		var delivery client.Delivery
		if delivery, err = viewer.ReceiveSegment(ctx); err == nil {
			exchange.Kind, exchange.Status, exchange.StartedAt, exchange.FinishedAt = history.KindMediaDelivery, http.StatusOK, l.getOffset(), l.getOffset()
			exchange.Number, exchange.Digest, exchange.Discontinuity = delivery.Number, computeDigest(delivery.Body), delivery.Discontinuity
			l.ingressEvents.addEvent(history.IngressEvent{Exchange: exchange, Frames: l.video.listFrames(delivery.Body)})
		}
	}
}

// archiveWindow fetches each segment when a listing of the window first has it, and again within its window.
func (l *Load) archiveWindow(ctx context.Context, stream *stream) {
	windowPath, requestContext := "/v1/streams/"+stream.name+"/segments", context.WithoutCancel(ctx)
	fetchSegment := func(number uint64) {
		fetch := history.Exchange{Kind: history.KindMediaFetch, Client: "archive-" + stream.name, Stream: stream.name, Number: number}
		fetch, body := l.fetchBody(requestContext, fetch, fmt.Sprint(windowPath, "/", number))
		l.ingressEvents.addEvent(history.IngressEvent{Exchange: fetch, Frames: l.video.listFrames(body)})
	}
	for isActive := true; isActive; {
		isActive = WaitForDuration(ctx, 2*time.Second)
		var listing struct{ Segments []struct{ Number uint64 } }
		_, body := l.fetchBody(requestContext, history.Exchange{}, windowPath)
		_ = json.Unmarshal(body, &listing) // A later listing has the segments that a failed one lacks.
		for _, segment := range listing.Segments {
			if stream.addSegment(segment.Number) {
				l.requests.Go(func() {
					fetchSegment(segment.Number)
					WaitForDuration(ctx, rand.N(windowDuration-2*time.Minute))
					fetchSegment(segment.Number)
				})
			}
		}
	}
}
