package delivery

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/segment/segmenttest"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

const (
	partCount   = 4
	partSize    = shapedSegmentSize / partCount
	fastLinkBps = 20 * shapedBitrateBps
	// maxPartDelay is the time of a part on a fast link, with a margin.
	maxPartDelay = 50 * time.Millisecond
)

// partsFixture publishes shapedStream in parts, after one whole segment.
type partsFixture struct {
	*fixture
	network   shapedNetwork
	isRevoked atomic.Bool
	whole     *segment.Segment
	unsaved   []*segment.Part
	// abandonedCount is how many numbers the open or next segment skips.
	abandonedCount uint64
}

func runPartsScenario(t *testing.T, scenario func(t *testing.T, f *partsFixture)) {
	runScenarioWithCapacity(t, 100*shapedBitrateBps, func(t *testing.T, base *fixture) {
		f := &partsFixture{fixture: base}
		for _, server := range f.servers {
			server.options.MayContinueResponse = func(string, string) bool { return !f.isRevoked.Load() }
		}
		f.saveShapedSegment()
		t.Cleanup(func() { time.Sleep(time.Second) }) // Each shapedConn notices its end.
		f.network = f.startNetwork()
		scenario(t, f)
	})
}

func buildPartedBody(number uint64) []byte {
	return bytes.Repeat(fmt.Appendf(nil, "%10d", number), shapedSegmentSize/10)
}

// saveParts saves one part in each timeouts.PartDuration.
func (f *partsFixture) saveParts(count int) {
	for range count {
		time.Sleep(timeouts.PartDuration)
		f.mu.Lock()
		broadcast := f.streams[shapedStream]
		if len(f.unsaved) == 0 {
			previousNumber := uint64(len(broadcast.segments))
			number := previousNumber + 1 + f.abandonedCount
			body := buildPartedBody(number)
			f.whole = &segment.Segment{Body: body, Info: segment.Info{
				Number: number, PreviousNumber: previousNumber, Duration: segmentDuration, Size: len(body), Digest: sha256.Sum256(body),
			}}
			f.unsaved = segmenttest.DivideSegment(f.whole, partCount)
		}
		part := f.unsaved[0]
		if f.unsaved, part.SavedAt = f.unsaved[1:], time.Now(); part.IsLast {
			broadcast.segments = append(append(broadcast.segments, make([]*segment.Segment, f.abandonedCount)...), f.whole)
			f.whole.SavedAt, f.abandonedCount = part.SavedAt, 0
		}
		for _, server := range f.servers {
			if server.isPartitioned.Load() {
				continue
			}
			if server.options.Hub.PublishPart(broadcast.location, part); part.IsLast {
				server.options.Hub.PublishSegment(broadcast.location, f.whole)
			}
		}
		f.mu.Unlock()
	}
}

// abandonSegment gives the next part a new number.
func (f *partsFixture) abandonSegment() {
	f.unsaved, f.abandonedCount = nil, 1
}

// streamedReply is a response whose body a goroutine reads.
type streamedReply struct {
	*http.Response
	body    []byte
	err     error
	endedAt time.Time
}

// requestParts joins at server a, and sends the following request with query. The result waits for the end of its response.
func (f *partsFixture) requestParts(query string, rateBps int64) (waitForReply func() streamedReply) {
	return f.sendPartsRequest(f.expectStatus(shapedJoinURL+"?parts=1"+query, http.StatusOK).next, rateBps)
}

func (f *partsFixture) sendPartsRequest(url string, rateBps int64) (waitForReply func() streamedReply) {
	transport, replies := f.network.newTransport(1, func() int64 { return rateBps }), make(chan streamedReply, 1)
	go func() {
		defer transport.CloseIdleConnections()
		var reply streamedReply
		if reply.Response, reply.err = (&http.Client{Transport: transport}).Get(url); reply.err == nil { //nolint:bodyclose // It is closed below.
			reply.body, reply.err = io.ReadAll(reply.Body)
			reply.Body.Close()
		}
		reply.endedAt = time.Now()
		replies <- reply
	}()
	return func() streamedReply { return <-replies }
}

func (r streamedReply) isWhole(number uint64, offset int) bool {
	expected := buildPartedBody(number)
	return r.err == nil && bytes.Equal(r.body, expected[offset:]) && r.Header.Get(api.HeaderSegment) == fmt.Sprint(number) &&
		strings.Contains(r.Header.Get(api.HeaderDigest)+r.Trailer.Get(api.HeaderDigest), api.FormatDigest(sha256.Sum256(expected)))
}

func TestStreamedResponseEndsWithTheDigestOfItsSegment(t *testing.T) {
	runPartsScenario(t, func(t *testing.T, f *partsFixture) {
		waitForReply := f.requestParts("", fastLinkBps)
		f.saveParts(1)
		time.Sleep(3 * time.Second) // Without an offset, a silent encoder does not end the response.
		f.saveParts(3)
		reply := waitForReply()
		if !reply.isWhole(2, 0) || reply.Header.Get(api.HeaderOffset) != "0" || reply.Header.Get(api.HeaderDigest) != "" || reply.ContentLength != -1 {
			t.Fatalf("the response has %d bytes, error %v, headers %v and trailers %v", len(reply.body), reply.err, reply.Header, reply.Trailer)
		}
		if link := getLink(reply.Header); !strings.Contains(link, "after=2&") || !strings.HasSuffix(link, "&parts=1") {
			t.Errorf("Link = %s, expected after=2 and parts=1", link)
		}
	})
}

func TestRequestForPartsGetsWholeUploadsUnchanged(t *testing.T) {
	runPartsScenario(t, func(t *testing.T, f *partsFixture) {
		waitForReply := f.requestParts("&offset=0", fastLinkBps)
		time.Sleep(1900 * time.Millisecond)
		f.saveShapedSegment()
		if reply := waitForReply(); reply.ContentLength != shapedSegmentSize || reply.Header.Get(api.HeaderOffset) != "" || reply.Header.Get(api.HeaderDigest) == "" {
			t.Fatalf("the response has status %d and headers %v, expected an ordinary segment", reply.StatusCode, reply.Header)
		}
	})
}

func TestIncompleteSegmentNeverLooksWhole(t *testing.T) {
	for name, interrupt := range map[string]func(f *partsFixture){
		"abandoned":       func(f *partsFixture) { f.abandonSegment() },
		"access revoked":  func(f *partsFixture) { f.isRevoked.Store(true) },
		"taken down":      func(f *partsFixture) { f.servers["a"].options.Hub.ApplyTakedown(shapedStream, 1, 100) },
		"replica cut off": func(f *partsFixture) { f.servers["a"].isPartitioned.Store(true) },
	} {
		for _, query := range []string{"", "&offset=0"} {
			t.Run(name+query, func(t *testing.T) {
				runPartsScenario(t, func(t *testing.T, f *partsFixture) {
					waitForReply := f.requestParts(query, fastLinkBps)
					f.saveParts(2)
					time.Sleep(maxPartDelay)
					interrupt(f)
					interruptedAt := time.Now()
					f.saveParts(2)
					reply := waitForReply()
					if len(reply.body) != 2*partSize || reply.Trailer.Get(api.HeaderDigest) != "" || (query == "") != errors.Is(reply.err, io.ErrUnexpectedEOF) {
						t.Errorf("the response has %d bytes, error %v and trailers %v", len(reply.body), reply.err, reply.Trailer)
					}
					if delay := reply.endedAt.Sub(interruptedAt); delay > timeouts.MaxProofAge {
						t.Errorf("the response ended after %v, expected at most %v", delay, timeouts.MaxProofAge)
					}
				})
			})
		}
	}
}

func TestConcurrentRequestsOfOneTokenGetFewCopiesOfTheParts(t *testing.T) {
	runPartsScenario(t, func(t *testing.T, f *partsFixture) {
		link := f.expectStatus(shapedJoinURL+"?parts=1&offset=0", http.StatusOK).next
		var waits []func() streamedReply
		for range 10 {
			waits = append(waits, f.sendPartsRequest(link, fastLinkBps))
		}
		f.saveParts(partCount)
		byteCount := 0
		for _, waitForReply := range waits {
			if reply := waitForReply(); reply.StatusCode == http.StatusOK {
				byteCount += len(reply.body)
			}
		}
		if byteCount != 3*shapedSegmentSize {
			t.Errorf("the requests got %d bytes, expected the segment and two repeats of %d", byteCount, shapedSegmentSize)
		}
	})
}

func TestClientWithoutTrailersConfirmsEachSegmentWithoutCredit(t *testing.T) {
	runPartsScenario(t, func(t *testing.T, f *partsFixture) {
		link := f.expectStatus(shapedJoinURL+"?parts=1&offset=0", http.StatusOK).next
		for number := uint64(2); number < 8; number++ {
			waitForReply := f.sendPartsRequest(link, fastLinkBps)
			f.saveParts(partCount)
			reply := f.sendPartsRequest(strings.Replace(link, "offset=0", fmt.Sprint("offset=", len(waitForReply().body)), 1), fastLinkBps)()
			if link = getLink(reply.Header); !reply.isWhole(number, shapedSegmentSize) || reply.Header.Get(api.HeaderDigest) == "" {
				t.Fatalf("the confirmation of segment %d has %d bytes and headers %v, expected only its digest", number, len(reply.body), reply.Header)
			}
		}
	})
}

func TestRequestWithoutChunksGetsAWholeSegment(t *testing.T) {
	runPartsScenario(t, func(t *testing.T, f *partsFixture) {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, f.expectStatus(shapedJoinURL+"?parts=1", http.StatusOK).next, nil)
		request.Proto, request.ProtoMinor = "HTTP/1.0", 0
		recorder := httptest.NewRecorder()
		go f.saveParts(partCount)
		if f.servers["a"].mux.ServeHTTP(recorder, request); recorder.Header().Get("Content-Length") != fmt.Sprint(shapedSegmentSize) {
			t.Errorf("the response has the headers %v, expected the length of a whole segment", recorder.Header())
		}
	})
}

func TestOffsetBeyondTheSegmentGetsTheWholeSegment(t *testing.T) {
	runPartsScenario(t, func(t *testing.T, f *partsFixture) {
		link := f.expectStatus(shapedJoinURL+"?parts=1&offset=0", http.StatusOK).next
		f.saveParts(partCount)
		if reply := f.sendPartsRequest(strings.Replace(link, "offset=0", "offset=99999999", 1), fastLinkBps)(); !reply.isWhole(2, 0) {
			t.Errorf("the response has %d bytes and error %v, expected all of segment 2", len(reply.body), reply.err)
		}
		f.expectStatus(shapedJoinURL+"?parts=yes", http.StatusBadRequest)
		f.expectStatus(shapedJoinURL+"?parts=1&offset=-1", http.StatusBadRequest)
	})
}

// partsViewer is a client.Viewer with OnPart, on a shapedNetwork.
type partsViewer struct {
	rateBps       atomic.Int64
	receivedBytes atomic.Int64
	// isServerPaused blocks what server a sends.
	isServerPaused atomic.Bool
	next           http.RoundTripper

	mu         sync.Mutex
	current    client.PartialDelivery // Its Body is the segment so far.
	receivedAt time.Time
	deliveries []client.Delivery
	retries    []error
}

type pausableBody struct {
	io.ReadCloser
	viewer  *partsViewer
	request *http.Request
}

func (b pausableBody) Read(buffer []byte) (int, error) {
	length, err := b.ReadCloser.Read(buffer)
	if err := b.viewer.waitIfPaused(b.request, b.ReadCloser); err != nil {
		return 0, err
	}
	b.viewer.receivedBytes.Add(int64(length))
	return length, err
}

func (v *partsViewer) waitIfPaused(request *http.Request, body io.Reader) error {
	if v.isServerPaused.Load() && request.Host == "a" {
		_, _ = io.Copy(io.Discard, body) // A blocked net.Pipe would stop the virtual clock.
		<-request.Context().Done()
	}
	return request.Context().Err()
}

func (v *partsViewer) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := v.next.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if err := v.waitIfPaused(request, response.Body); err != nil {
		response.Body.Close()
		return nil, err
	}
	response.Body = pausableBody{response.Body, v, request}
	return response, nil
}

func (f *partsFixture) startViewer() *partsViewer {
	v := new(partsViewer)
	v.rateBps.Store(fastLinkBps)
	transport := f.network.newTransport(1, v.rateBps.Load)
	v.next = transport
	viewer, err := client.NewViewer(client.ViewerOptions{
		DirectoryURLs: []string{"http://a", "http://b"}, Stream: shapedStream, Transport: v,
		OnRetry: func(cause error, _ time.Duration) {
			v.mu.Lock()
			defer v.mu.Unlock()
			v.retries = append(v.retries, cause)
		},
		OnPart: func(part client.PartialDelivery) {
			v.mu.Lock()
			defer v.mu.Unlock()
			if v.receivedAt = time.Now(); part.Offset == 0 && part.Number > v.current.Number {
				v.current, v.current.Body = part, bytes.Clone(part.Body)
			} else if part.Offset == len(v.current.Body) && part.Number == v.current.Number {
				v.current.Body = append(v.current.Body, part.Body...)
			} else {
				f.t.Errorf("offset %d of segment %d follows %d bytes of segment %d", part.Offset, part.Number, len(v.current.Body), v.current.Number)
			}
		},
	})
	if err != nil {
		f.t.Fatal(err)
	}
	peertest.StartService(f.t, func(ctx context.Context) error {
		defer transport.CloseIdleConnections()
		for {
			delivery, err := viewer.ReceiveSegment(ctx)
			if err != nil {
				return nil //nolint:nilerr // The test has ended, or finds its deliveries missing.
			}
			v.mu.Lock()
			if v.deliveries = append(v.deliveries, delivery); !bytes.Equal(delivery.Body, v.current.Body) {
				f.t.Errorf("segment %d differs from its %d bytes of parts", delivery.Number, len(v.current.Body))
			}
			v.mu.Unlock()
		}
	})
	time.Sleep(200 * time.Millisecond)
	return v
}

// expectPosition checks, maxPartDelay from now, that the viewer has exactly partCount parts of the segment number.
func (v *partsViewer) expectPosition(t *testing.T, number uint64, partCount int) {
	t.Helper()
	time.Sleep(maxPartDelay)
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.current.Number != number || len(v.current.Body) != partCount*partSize {
		t.Fatalf("the viewer has %d bytes of segment %d after the retries %v, expected %d parts of segment %d", len(v.current.Body), v.current.Number, v.retries, partCount, number)
	}
}

func (v *partsViewer) expectNoWaste(t *testing.T, segmentCount int) {
	t.Helper()
	v.mu.Lock()
	defer v.mu.Unlock()
	if actual := v.receivedBytes.Load(); len(v.deliveries) != segmentCount || actual != int64(segmentCount*shapedSegmentSize) {
		t.Errorf("the viewer has %d segments from %d bytes, expected %d without a repeated byte", len(v.deliveries), actual, segmentCount)
	}
}

func TestViewerGetsEachPartAtOnceAndOutlastsSilentEncoders(t *testing.T) {
	runPartsScenario(t, func(t *testing.T, f *partsFixture) {
		viewer := f.startViewer()
		for index := range 5 * partCount {
			if index%3 == 2 { // More often than the slot's credit would allow repeats.
				time.Sleep(4 * time.Second)
			}
			f.saveParts(1)
			viewer.expectPosition(t, uint64(2+index/partCount), index%partCount+1)
		}
		if viewer.expectNoWaste(t, 6); len(viewer.retries) > 0 {
			t.Errorf("the viewer has retried after %v", viewer.retries)
		}
		f.expectViewerCounts(1, 0, 0)
	})
}

func TestViewerLeavesASilentServerSoonAndResumesAtItsOffset(t *testing.T) {
	for savedCount := partCount; savedCount < 2*partCount; savedCount++ {
		runPartsScenario(t, func(t *testing.T, f *partsFixture) {
			viewer := f.startViewer()
			f.saveParts(savedCount)
			time.Sleep(maxPartDelay)
			viewer.isServerPaused.Store(true)
			f.saveParts(partCount)
			viewer.expectPosition(t, uint64(2+(savedCount+partCount-1)/partCount), (savedCount-1)%partCount+1)
			f.saveParts(3*partCount - savedCount - partCount)
			viewer.expectPosition(t, 4, partCount)
			viewer.expectNoWaste(t, 4)
		})
	}
}

func TestViewerGetsAMarkerForAnAbandonedSegment(t *testing.T) {
	runPartsScenario(t, func(t *testing.T, f *partsFixture) {
		viewer := f.startViewer()
		f.saveParts(2)
		f.abandonSegment()
		f.saveParts(partCount)
		time.Sleep(3 * maxPartDelay)
		if viewer.expectPosition(t, 3, partCount); viewer.current.Gap != (client.Gap{First: 2, Last: 2}) || !viewer.current.Discontinuity || len(viewer.retries) > 0 {
			t.Errorf("segment 3 has gap %v and discontinuity %t after the retries %v", viewer.current.Gap, viewer.current.Discontinuity, viewer.retries)
		}
		f.saveParts(1)
		viewer.expectPosition(t, 4, 1)
	})
}

func TestViewerWhoseLinkSlowsGetsSegmentsOrARefusalInTime(t *testing.T) {
	for _, rateBps := range []int64{shapedBitrateBps / 2, shapedBitrateBps / 10} {
		runPartsScenario(t, func(t *testing.T, f *partsFixture) {
			viewer := f.startViewer()
			f.saveParts(partCount)
			time.Sleep(maxPartDelay)
			viewer.rateBps.Store(rateBps)
			f.saveParts(partCount + int(timeouts.FreshnessBound/timeouts.PartDuration))
			viewer.mu.Lock()
			defer viewer.mu.Unlock()
			if newest := viewer.deliveries[len(viewer.deliveries)-1].Number; (newest >= 3) != (rateBps > shapedBitrateBps/4) || newest < 3 && !hasSlowLinkRefusal(viewer.retries) {
				t.Errorf("at %d bit/s, 6s after the save of segment 3, the viewer has segment %d and the retries %v", rateBps, newest, viewer.retries)
			}
		})
	}
}

func hasSlowLinkRefusal(causes []error) bool {
	problem, isProblem := errors.AsType[*client.Problem](errors.Join(causes...))
	return isProblem && problem.Type == api.ProblemSlowLink
}

func TestViewerOfPartsFollowsAMove(t *testing.T) {
	runPartsScenario(t, func(t *testing.T, f *partsFixture) {
		viewer := f.startViewer()
		f.setRouteTarget(cluster.NodeID("b"))
		f.servers["a"].options.Hub.SetDraining(shapedStream, true)
		f.saveParts(4 * partCount)
		viewer.expectPosition(t, 5, partCount)
		viewer.expectNoWaste(t, 5)
		f.expectViewerCounts(0, 1, 0)
	})
}

func TestStreamedResponseEndsBeforeAnAnnouncedSwitch(t *testing.T) {
	runPartsScenario(t, func(t *testing.T, f *partsFixture) {
		link := f.expectStatus(shapedJoinURL+"?parts=1&offset=0", http.StatusOK).next
		time.Sleep(time.Millisecond)
		switchAt := time.Now().Add(3*timeouts.PartDuration + timeouts.PathAllowance/2)
		f.servers["a"].options.Raids.SetRaids(map[string]api.Raid{shapedStream: {To: "other", SwitchAt: switchAt}})
		waitForReply := f.sendPartsRequest(link, fastLinkBps)
		f.saveParts(3)
		if reply := waitForReply(); reply.err != nil || len(reply.body) != 2*partSize || !reply.endedAt.Before(switchAt) {
			t.Fatalf("the response has %d bytes and error %v, and ends %v before the switch", len(reply.body), reply.err, switchAt.Sub(reply.endedAt))
		}
		due := f.expectStatus(strings.Replace(link, "offset=0", fmt.Sprint("offset=", 2*partSize), 1), http.StatusNoContent)
		if delay := due.Header().Get(api.HeaderRaidDelay); delay != "0" || !time.Now().Equal(switchAt) {
			t.Errorf("the 204 has a raid delay of %q, %v after the switch", delay, time.Since(switchAt))
		}
	})
}

func TestViewerThatCatchesUpOnAFullLinkHearsFromItsServerInTime(t *testing.T) {
	runPartsScenario(t, func(t *testing.T, f *partsFixture) {
		viewer := f.startViewer()
		f.saveParts(1)
		time.Sleep(maxPartDelay)
		// A backlog has used the viewer's allowance, and other viewers leave no spare capacity.
		server := f.servers["a"]
		for _, served := range server.slots.listSlots() {
			served.applyUpdate(func(served *slot) { served.allowance.ChargeBody(time.Now(), 3*shapedSegmentSize/2, shapedBitrateBps) })
		}
		server.options.Scheduler.ChargeBytes(2 * 100 * shapedBitrateBps / 8)
		f.saveParts(3*partCount - 1)
		if viewer.expectPosition(t, 4, partCount); len(viewer.retries) > 0 {
			t.Errorf("the viewer has retried after %v", viewer.retries)
		}
	})
}
