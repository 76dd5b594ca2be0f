package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/media/mediatest"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
	"bitlark.example/bitlark/internal/timing"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

// ladderRung is one rendition of a test broadcast.
type ladderRung struct {
	// Rendition declares no format, so the playlists have what the cluster measures.
	client.Rendition
	parts []client.Part
	// segments are the bodies by upload index.
	segments [][]byte
}

// encodeRung encodes seconds of video and audio whose MPEG-TS has about bitrateBps. Its name is its height.
func encodeRung(t *testing.T, seconds, height int, bitrateBps int64) (rung ladderRung) {
	t.Helper()
	const audioBps, payloadPercent = 32_000, 92
	rate := strconv.FormatInt(bitrateBps*payloadPercent/100-audioBps, 10)
	arguments := buildBrowserVideoArguments(seconds, fmt.Sprintf("%dx%d", height*16/9, height), "-preset", "ultrafast", "-tune", "zerolatency",
		"-b:v", rate, "-maxrate", rate, "-bufsize", strconv.FormatInt(bitrateBps/4, 10), "-x264-params", "nal-hrd=cbr", "-c:a", "aac", "-b:a", strconv.Itoa(audioBps), "-f", "mpegts", "-")
	rung.Rendition, rung.segments = client.Rendition{Name: fmt.Sprint(height, "p"), BitrateBps: bitrateBps}, [][]byte{nil}
	err := media.CutMPEGTS(bytes.NewReader(mediatest.RunFFmpeg(t, nil, arguments...)), 2*time.Second, func(part media.Part) error {
		index := len(rung.segments) - 1
		rung.parts = append(rung.parts, client.Part{IsIndependent: part.IsIndependent, IsLast: part.IsLast, Segment: client.Segment{
			Index: uint64(index), Body: bytes.Clone(part.Body), Duration: part.Duration, ContentType: media.ContentTypeMPEGTS,
		}})
		if rung.segments[index] = append(rung.segments[index], part.Body...); part.IsLast {
			rung.segments = append(rung.segments, nil)
		}
		return nil
	}, func(message string) { t.Log(message) })
	if err != nil {
		t.Fatal(err)
	}
	return rung
}

// startLadderBroadcast publishes the parts of each rendition in real time, until they end or stop is called. It does not end the broadcast.
func startLadderBroadcast(t *testing.T, c *testcluster.Cluster, stream string, ladder ...ladderRung) (stop func()) {
	options := client.PublisherOptions{URLs: c.DirectoryURLs, Stream: stream, Key: c.CreateKey(stream)}
	for _, rung := range ladder {
		options.Renditions = append(options.Renditions, rung.Rendition)
	}
	publisher, err := client.NewPublisher(options)
	if err != nil {
		t.Fatal(err)
	}
	stop = peertest.StartService(t, func(ctx context.Context) error {
		var goroutines sync.WaitGroup
		defer goroutines.Wait()
		for _, rung := range ladder {
			uploader, err := publisher.SelectRendition(rung.Name)
			if err != nil {
				return err
			}
			queue, dueAt := make(chan client.Part, len(rung.parts)), time.Now()
			goroutines.Go(func() {
				defer close(queue)
				for _, part := range rung.parts {
					if dueAt = dueAt.Add(part.Duration); timing.SleepFor(ctx, time.Until(dueAt)) {
						queue <- part
					}
				}
			})
			goroutines.Go(func() {
				if err := uploader.PublishParts(ctx, queue, func(client.PartResult) {}); err != nil && ctx.Err() == nil {
					t.Errorf("publish rendition %s: %v", rung.Name, err)
				}
			})
		}
		return nil
	})
	waitForLiveStream(t, c, stream)
	return stop
}

// switchingViewer asks for the next rendition of its ladder after each segment, and checks every byte.
type switchingViewer struct {
	switchCount atomic.Int64
}

func (s *switchingViewer) receiveSegments(ctx context.Context, t *testing.T, options client.ViewerOptions, usesParts bool, ladder []ladderRung) {
	var joinedParts []byte
	if usesParts {
		options.OnPart = func(part client.PartialDelivery) { joinedParts = append(joinedParts[:part.Offset], part.Body...) }
	}
	viewer, err := client.NewViewer(options)
	for previous := (client.Delivery{}); err == nil || errors.Is(err, client.ErrStreamOffline); {
		var delivery client.Delivery
		if delivery, err = viewer.ReceiveSegment(ctx); err != nil {
			continue
		}
		rungIndex := slices.IndexFunc(ladder, func(rung ladderRung) bool { return rung.Name == delivery.Rendition })
		segmentIndex := slices.IndexFunc(ladder[rungIndex].segments, func(body []byte) bool { return bytes.Equal(body, delivery.Body) })
		if segmentIndex < 0 || usesParts && !bytes.Equal(joinedParts, delivery.Body) {
			t.Errorf("segment %d of rendition %s differs from its upload or its parts", delivery.Number, delivery.Rendition)
		}
		if previous.Number != 0 && delivery.Number != previous.Number+1+delivery.Gap.CountSegments() {
			t.Errorf("segment %d with the gap %v follows segment %d", delivery.Number, delivery.Gap, previous.Number)
		}
		if delivery.Rendition != previous.Rendition {
			s.switchCount.Add(1)
		}
		previous, err = delivery, viewer.SwitchRendition(ladder[(rungIndex+1)%len(ladder)].Name)
	}
	if ctx.Err() == nil {
		t.Error(err)
	}
}

// levelSwitchScript makes hls.js load another rendition every 3 s, and records the heights that it shows.
const levelSwitchScript = `window.heights = new Set();
setInterval(() => hls.currentLevel >= 0 && (hls.loadLevel = 1 - hls.loadLevel), 3000);
void setInterval(() => heights.add(document.querySelector("video").videoHeight), 100)`

func TestViewersSwitchRenditionsThroughFaults(t *testing.T) {
	t.Parallel()
	browser := startBrowser(t)
	ladder := []ladderRung{encodeRung(t, 150, 180, 400_000), encodeRung(t, 150, 90, 200_000)}
	c := testcluster.Start(t, testcluster.Options{ServersPerRegion: 3})
	startLadderBroadcast(t, c, "show", ladder...)
	viewers := make([]switchingViewer, 4)
	for index := range viewers {
		options := client.ViewerOptions{DirectoryURLs: c.DirectoryURLs[index/2:], Stream: "show"}
		peertest.StartService(t, func(ctx context.Context) error {
			viewers[index].receiveSegments(ctx, t, options, index%2 == 0, ladder)
			return nil
		})
	}
	players := make(map[string]videoPlayer)
	for _, name := range []string{"index.m3u8", "low-latency.m3u8"} {
		player := openBrowserPlayer(t, browser, serveStockPlayer(t, c.DirectoryURLs[1]+"/hls/show/"+name))
		player.runScript(levelSwitchScript)
		players[name] = player
	}
	checkSwitches := func(phase string) {
		waitForPlayback(t, phase, players, 2*time.Second)
		for index := range viewers {
			viewers[index].switchCount.Store(0)
		}
		for _, player := range players {
			player.(browserPlayer).runScript("void heights.clear()")
		}
		testwait.WaitUntil(t, progressTimeout, func() error {
			for index := range viewers {
				if actual := viewers[index].switchCount.Load(); actual < 2 {
					return fmt.Errorf("%s: viewer %d has switched %d times, expected 2", phase, index, actual)
				}
			}
			for name, player := range players {
				if !runInWindow(player.(browserPlayer).browserWindow, chromedp.Evaluate[bool]("heights.has(90) && heights.has(180)")) {
					return fmt.Errorf("%s: %s has not shown both renditions: %s", phase, name, player.describeState())
				}
			}
			return nil
		})
	}
	checkSwitches("join")
	waitForAudience(t, c, "show", len(viewers)+len(players))

	owner := c.GetStream("show").Owner
	c.KillNode(owner)
	checkSwitches("owner killed")

	c.RestartNodes(owner)
	playlistURL := runInWindow(players["low-latency.m3u8"].(browserPlayer).browserWindow, chromedp.Evaluate[string]("hls.levels[0].uri"))
	for _, id := range c.ListIDs("server") {
		if strings.HasPrefix(playlistURL, c.GetNode(id).URL+"/") {
			c.KillNode(id)
			checkSwitches("player's server killed")
			return
		}
	}
	t.Fatalf("no server has the playlist %s", playlistURL)
}
