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
	"regexp"
	"strings"
	"sync"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/test/blackbox/deployment"
	"bitlark.example/bitlark/test/blackbox/history"
)

const (
	keyframeInterval = 2 * time.Second
	// ingressViewerCount viewers watch each stream of an ingress.
	ingressViewerCount  = 6
	transportPacketSize = 188
)

var clipNumberPattern = regexp.MustCompile(`\d+/segment\.`)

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
				}, stream.watchedRendition, index%2 == 1)
			}
		})
	}
}

// ingressConnection is one run of ffmpeg.
type ingressConnection struct {
	ingressIndex int
	killEncoder  context.CancelFunc
}

// progressWriter is called for each of ffmpeg's progress reports, which start once it has connected.
type progressWriter func()

func (w progressWriter) Write(report []byte) (int, error) {
	w()
	return len(report), nil
}

// DrawIngress returns the index of the ingress of a random encoder, if the load has one.
func (l *Load) DrawIngress(random *rand.Rand) (index int, found bool) {
	if !l.options.HasIngress {
		return 0, false
	}
	return drawElement(random, l.ingressStreams).connection.Load().ingressIndex, true
}

// ReconnectEncoders kills the encoders of the ingress, which start again at the next one.
func (l *Load) ReconnectEncoders(ingressIndex int) {
	for _, stream := range l.ingressStreams {
		if connection := stream.connection.Load(); connection.ingressIndex == ingressIndex {
			connection.killEncoder()
		}
	}
}

// runIngressEncoders kills ffmpeg every one to three minutes, and starts it again at the next ingress with the current frame.
func (l *Load) runIngressEncoders(ctx context.Context, stream *stream) {
	random := l.newRandom(stream.profile)
	for index := random.IntN(len(l.cluster.Ingresses)); ctx.Err() == nil; WaitForDuration(ctx, keyframeInterval) {
		index = (index + 1) % len(l.cluster.Ingresses)
		node, program, outputArguments := l.buildEncoderOutput(stream, index, random)
		position := l.getOffset().Truncate(keyframeInterval) + keyframeInterval
		connection := history.Exchange{
			Kind: history.KindConnection, Client: "encoder-" + stream.name, Stream: stream.name, Node: node.ID,
			Index: uint64(position / history.FrameDuration), StartedAt: l.getOffset(),
		}
		encoderContext, cancel := context.WithTimeout(ctx, time.Minute+drawDuration(random, 2*time.Minute))
		stream.connection.Store(&ingressConnection{index, cancel})
		inputArguments := []string{"-v", "error", "-nostdin", "-progress", "pipe:1", "-re", "-ss", fmt.Sprint(position.Seconds()), "-i", l.video.path, "-c", "copy"}
		var output bytes.Buffer
		encoder := exec.CommandContext(encoderContext, program, append(inputArguments, outputArguments...)...)
		encoder.Stderr, encoder.Stdout = &output, progressWriter(sync.OnceFunc(func() { connection.HeadersAt = l.getOffset() }))
		err := encoder.Run()
		connection.FinishedAt, connection.Canceled, connection.Error, connection.Detail = l.getOffset(), encoderContext.Err() != nil, fmt.Sprint(err), output.String()
		cancel()
		l.ingressEvents.addEvent(history.IngressEvent{Exchange: connection, SendsFiles: node.Role == deployment.RoleDirectory})
	}
}

// buildEncoderOutput returns the node to which the stream's encoder sends, its program, and the arguments of its output.
func (l *Load) buildEncoderOutput(stream *stream, ingressIndex int, random *rand.Rand) (node deployment.Node, program string, arguments []string) {
	node, streamKey := l.cluster.Ingresses[ingressIndex], stream.name+"."+stream.key
	switch rtmpOutput := []string{"-f", "flv", l.cluster.RTMPURLs[ingressIndex] + "/" + streamKey}; stream.profile {
	case "rtmp":
		return node, "ffmpeg", rtmpOutput
	case "multitrack":
		return node, l.options.MultitrackEncoder, append(strings.Fields("-map 0:v -map 0:v -map 0:a"), rtmpOutput...)
	case "srt":
		return node, "ffmpeg", []string{"-f", "mpegts", l.cluster.SRTURLs[ingressIndex] + "?latency=2000000&connect_timeout=10000&streamid=" + streamKey}
	}
	node, playlist := drawElement(random, l.cluster.ListNodes(deployment.RoleDirectory)), "index"
	arguments = append(strings.Fields("-f hls -hls_time 2 -method PUT -ignore_io_errors 1 -headers"), fmt.Sprint("Bitlark-Bitrate: ", l.options.BitrateBps))
	if stream.watchedRendition != "" {
		arguments = append(arguments, strings.Fields("-map 0:v -map 0:v -map 0:a -map 0:a -var_stream_map")...)
		arguments, playlist = append(arguments, "v:0,a:0,name:first v:1,a:1,name:"+stream.watchedRendition), "%v"
	}
	return node, "ffmpeg", append(arguments, fmt.Sprintf("%s/ingest/%s/%s/%d/%s.m3u8", node.URL, stream.name, stream.key, time.Now().UnixNano(), playlist))
}

func (l *Load) watchIngressStream(ctx context.Context, exchange history.Exchange, rendition string, usesParts bool) {
	transport := l.cluster.NewTransport()
	defer transport.CloseIdleConnections()
	options := client.ViewerOptions{
		DirectoryURLs: l.orderDirectoryURLs(exchange.Region), Stream: exchange.Stream, Region: exchange.Region, Rendition: rendition, Transport: transport,
	}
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
	requestContext := context.WithoutCancel(ctx)
	fetchSegment := func(number uint64) {
		fetch := history.Exchange{Kind: history.KindMediaFetch, Client: "archive-" + stream.name, Stream: stream.name, Number: number}
		fetch, body := l.fetchBody(requestContext, fetch, fmt.Sprint("/v1/streams/", stream.name, "/segments/", number, "?rendition=", stream.watchedRendition))
		l.ingressEvents.addEvent(history.IngressEvent{Exchange: fetch, Frames: l.video.listFrames(body)})
	}
	for isActive := true; isActive; {
		isActive = WaitForDuration(ctx, 2*time.Second)
		for _, number := range l.listWindowNumbers(requestContext, stream, isActive && rand.IntN(3) == 0) {
			if stream.addSegment(number) {
				l.requests.Go(func() {
					fetchSegment(number)
					WaitForDuration(ctx, rand.N(windowDuration-2*time.Minute))
					fetchSegment(number)
				})
			}
		}
	}
}

// listWindowNumbers requests a listing or a clip, and records it if it is complete.
func (l *Load) listWindowNumbers(ctx context.Context, stream *stream, usesClip bool) (numbers []uint64) {
	path := "/v1/streams/" + stream.name + "/segments?rendition=" + stream.watchedRendition
	if usesClip {
		path = "/hls/" + stream.name + "/clip.m3u8?rendition=" + stream.watchedRendition + "&start=" + l.startTime.Add(-time.Minute).UTC().Format(time.RFC3339)
	}
	exchange, body := l.fetchBody(ctx, history.Exchange{Kind: history.KindListing, Client: path, Stream: stream.name}, path)
	var listing struct {
		Segments []struct {
			Number uint64
			Gap    bool
		}
		Complete bool
	}
	if !usesClip {
		_ = json.Unmarshal(body, &listing) // A later listing has the segments that a failed one lacks.
	} else if listing.Complete = exchange.Status == http.StatusOK; listing.Complete {
		for _, uri := range listURIs(string(body)) {
			var number uint64
			_, _ = fmt.Sscanf(clipNumberPattern.FindString(uri), "%d", &number) // No segment has the number 0.
			numbers = append(numbers, number)
		}
	}
	for _, segment := range listing.Segments {
		if !segment.Gap {
			numbers = append(numbers, segment.Number)
		}
	}
	if listing.Complete || exchange.Status == http.StatusNotFound || exchange.Status == http.StatusGone {
		l.ingressEvents.addEvent(history.IngressEvent{Exchange: exchange, Numbers: numbers})
	}
	return numbers
}
