package delivery

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
)

const (
	ladderJoinURL = "http://a/v1/streams/ladder/live"
	lowBitrateBps = testBitrateBps / 6
)

// ladderBroadcast publishes the stream "ladder" on every server. Its first rendition has testBitrateBps, and each other lowBitrateBps.
type ladderBroadcast struct {
	*fixture
	stateMu sync.Mutex // Guards the fields below.
	// nextLocation replaces location at the next save.
	location, nextLocation cluster.StreamLocation
	shortNumber            uint64 // The owner closes it before its last part.
	number                 uint64
}

func (f *fixture) startLadder() *ladderBroadcast {
	b := &ladderBroadcast{fixture: f}
	b.declareRenditions("high", "low")
	b.saveNumber()
	peertest.StartService(f.t, func(ctx context.Context) error {
		for timing.SleepFor(ctx, timeouts.ProofInterval) {
			b.publishRenditions(nil)
		}
		return nil
	})
	return b
}

// declareRenditions makes the next save start a new broadcast.
func (b *ladderBroadcast) declareRenditions(names ...string) {
	declared := []segment.Rendition{{Name: names[0], BitrateBps: testBitrateBps}}
	for _, name := range names[1:] {
		declared = append(declared, segment.Rendition{Name: name, BitrateBps: lowBitrateBps})
	}
	renditions, err := segment.NewRenditions(declared)
	if err != nil {
		b.t.Fatal(err)
	}
	b.stateMu.Lock()
	defer b.stateMu.Unlock()
	b.nextLocation = cluster.StreamLocation{Stream: "ladder", Epoch: b.location.Epoch + 1, Owner: "a", Backup: "b", BitrateBps: testBitrateBps, Renditions: renditions, Live: true}
}

// saveNumber saves the next number after a segment's duration. The renditions in missing get a gap.
func (b *ladderBroadcast) saveNumber(missing ...string) {
	time.Sleep(segmentDuration)
	b.publishRenditions(func(rendition segment.Rendition) []byte {
		if slices.Contains(missing, rendition.Name) {
			return nil
		}
		return fmt.Appendf(nil, "%-*s", rendition.BitrateBps/4, rendition.Name)
	})
}

// publishRenditions publishes a proof of each rendition, after a new number unless getBody is nil.
func (b *ladderBroadcast) publishRenditions(getBody func(segment.Rendition) []byte) {
	b.stateMu.Lock()
	defer b.stateMu.Unlock()
	if getBody != nil {
		b.number, b.location = b.number+1, b.nextLocation
	}
	for index, rendition := range b.location.Renditions.ListRenditions() {
		reference := segment.RenditionRef{Renditions: b.location.Renditions, RenditionIndex: index}
		var saved *segment.Segment
		if getBody != nil {
			body := getBody(rendition)
			saved = &segment.Segment{SavedAt: time.Now(), Body: body, Info: segment.Info{
				Number: b.number, PreviousNumber: b.number - 1, Duration: segmentDuration, Size: len(body), Digest: sha256.Sum256(body), IsGap: body == nil, RenditionRef: reference,
			}}
			saved.Parts = []segment.PartInfo{{Size: len(body), IsLast: b.number != b.shortNumber}}
			b.mu.Lock()
			b.ladderSegments = append(b.ladderSegments, saved)
			b.mu.Unlock()
		}
		for _, server := range b.servers {
			if saved != nil {
				server.options.Hub.PublishSegment(b.location, saved)
			}
			server.options.Hub.PublishProof(b.location, segment.Proof{NewestNumber: b.number, ValidAt: time.Now(), RenditionRef: reference})
		}
	}
}

// receiveNext saves a number, and checks that link gets it in the rendition expected. It returns the next Link.
func (b *ladderBroadcast) receiveNext(link, expected string) string {
	b.t.Helper()
	b.saveNumber()
	return b.expectRendition(link, expected, "").next
}

func (b *ladderBroadcast) expectRendition(link, expected, gap string) reply {
	b.t.Helper()
	result := b.expectSegment(link, b.number, gap)
	if header, body := result.Header().Get(api.HeaderRendition), strings.TrimSpace(result.Body.String()); header != expected || body != expected {
		b.t.Fatalf("GET %s has the header %q and the body %q, expected rendition %s", link, header, body, expected)
	}
	return result
}

func (b *ladderBroadcast) expectReservation(expectedBps int64) {
	b.t.Helper()
	if load := b.servers["a"].GetLoad(); load.ViewerCount != 1 || load.ViewerBps != expectedBps {
		b.t.Fatalf("server a has %d slots with %d bit/s, expected 1 with %d", load.ViewerCount, load.ViewerBps, expectedBps)
	}
}

func setRendition(link, name string) string {
	parsed, _ := url.Parse(link) // A server has written it.
	query := parsed.Query()
	query.Set(api.QueryRendition, name)
	parsed.RawQuery = query.Encode()
	return parsed.String()
}

func TestJoinSelectsARendition(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		b := f.startLadder()
		if actual := b.expectRendition(ladderJoinURL+"?rendition=low", "low", "").Header().Get(api.HeaderRenditions); actual != b.location.Renditions.String() {
			t.Errorf("%s = %q, expected %q", api.HeaderRenditions, actual, b.location.Renditions)
		}
		b.expectReservation(lowBitrateBps)
		b.expectRendition(ladderJoinURL, "high", "")
		b.expectRendition(ladderJoinURL+"?rendition=high", "high", "")
		if loads := f.servers["a"].ListStreamLoads(); len(loads) != 2 || loads["ladder"].ViewerCount != 2 || loads["ladder/low"].ViewerCount != 1 {
			t.Errorf("loads = %v, expected 2 viewers of ladder and 1 of ladder/low", loads)
		}
		for _, join := range []string{ladderJoinURL, formatJoinURL("a")} {
			if body := f.expectStatus(join+"?rendition=absent", http.StatusNotFound).Body.String(); !strings.Contains(body, string(api.ProblemRenditionUnknown)) {
				t.Errorf("an unknown rendition gets %s, expected %s", body, api.ProblemRenditionUnknown)
			}
			f.expectStatus(join+"?rendition=a/b", http.StatusBadRequest)
		}
		f.expectViewerCounts(3, 0, 0)
	})
}

func TestSlotFreesTheDifferenceAndKeepsItsRenditionIfARiseDoesNotFit(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		b := f.startLadder()
		link := b.receiveNext(setRendition(b.receiveNext(ladderJoinURL, "high"), "low"), "low")
		f.servers["a"].copyBps.Store(93 * testBitrateBps) // No new viewer fits.
		link = b.receiveNext(link, "low")
		b.expectReservation(testBitrateBps)
		link = setRendition(b.receiveNext(setRendition(link, "high"), "high"), "low")
		for range keptReservationDuration/segmentDuration + 2 {
			link = b.receiveNext(link, "low")
		}
		b.expectReservation(lowBitrateBps)

		link = b.receiveNext(b.receiveNext(setRendition(link, ""), "low"), "low")
		parsed, _ := url.Parse(link)
		_, err := f.servers["a"].OpenSession(httptest.NewRequest(http.MethodGet, "/", nil),
			SessionRequest{Stream: "ladder", Rendition: "high", Token: parsed.Query().Get(api.QueryToken), Policy: playerPolicy})
		if !errors.Is(err, ErrRiseDenied) {
			t.Errorf("a player's rise returned %v, expected ErrRiseDenied", err)
		}
		b.expectReservation(lowBitrateBps)

		f.servers["a"].copyBps.Store(0)
		b.receiveNext(setRendition(link, "high"), "high")
		b.expectReservation(testBitrateBps)
	})
}

func TestSwitchesCostNoCreditAndMarkNoDiscontinuity(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		b := f.startLadder()
		link := b.receiveNext(ladderJoinURL, "high")
		for index := range 30 {
			name := []string{"low", "high"}[index%2]
			b.saveNumber()
			result := b.expectRendition(setRendition(link, name), name, "")
			if link = result.next; result.elapsed > timeouts.PathAllowance || result.Header().Get(api.HeaderDiscontinuity) != "" {
				t.Fatalf("switch %d took %v with the headers %v, expected no wait and no discontinuity", index, result.elapsed, result.Header())
			}
		}
	})
}

func TestViewerRepeatsAnAbandonedBodyInALowerRendition(t *testing.T) {
	runScenario(t, func(_ *testing.T, f *fixture) {
		b := f.startLadder()
		link := b.receiveNext(ladderJoinURL, "high")
		b.receiveNext(link, "high")
		f.transferReport.Store(&api.TransferReport{Time: 2 * time.Second, Size: segmentSize / 7}) // Below both bitrates.
		b.expectRendition(setRendition(link, "low"), "low", "")
	})
}

func TestGapOfARenditionIsMarked(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		b := f.startLadder()
		low, high := b.expectRendition(ladderJoinURL+"?rendition=low", "low", "").next, b.expectRendition(ladderJoinURL, "high", "").next
		b.saveNumber("low")
		b.expectRendition(high, "high", "")
		for _, link := range []string{low, ladderJoinURL + "?rendition=low"} {
			if actual := f.expectStatus(link, http.StatusNoContent).Header().Get(api.HeaderMissing); actual != "2" {
				t.Errorf("GET %s has %s %q, expected 2", link, api.HeaderMissing, actual)
			}
		}
		b.saveNumber()
		b.saveNumber()
		b.expectRendition(f.expectSegment(low, 3, "2-2").next, "low", "")
	})
}

func TestViewerContinuesInABroadcastWithOtherRenditions(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		b := f.startLadder()
		link := b.receiveNext(ladderJoinURL+"?rendition=low", "low")
		held := make(chan reply)
		go func() { held <- f.sendRequest(http.MethodGet, link) }()
		b.declareRenditions("source", "audio")
		b.saveNumber()
		if result := <-held; result.Code != http.StatusNoContent {
			t.Fatalf("the held request got %d %s, expected 204", result.Code, result.Body)
		}
		link = b.expectRendition(link, "source", "").next
		b.expectReservation(testBitrateBps)
		b.declareRenditions("source", "low")
		b.receiveNext(link, "low")
	})
}

func TestPendingSwitchGetsItsRenditionInANewBroadcast(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		b := f.startLadder()
		b.declareRenditions("source")
		b.saveNumber("source") // The switch waits behind this gap.
		b.declareRenditions("high", "low")
		go b.saveNumber()
		time.Sleep(segmentDuration - timeouts.PathAllowance/4)
		link := setRendition(strings.Replace(f.joinViewers("a", 1)[0], testStream, "ladder", 1), "low")
		link = f.expectStatus(link, http.StatusNoContent).next
		synctest.Wait() // Every server has the new broadcast.
		if header := b.expectRendition(link, "low", "").Header(); header.Get(api.HeaderDiscontinuity) != "1" {
			t.Errorf("the first body has the headers %v, expected %s", header, api.HeaderDiscontinuity)
		}
		f.expectViewerCounts(1, 0, 0)
	})
}

func TestViewerOfAFullServerGetsNoHigherRenditionThanItAsksFor(t *testing.T) {
	runScenario(t, func(_ *testing.T, f *fixture) {
		b := f.startLadder()
		b.declareRenditions("source")
		b.stateMu.Lock()
		b.nextLocation.BitrateBps = lowBitrateBps / 2
		b.nextLocation.Renditions, _ = segment.NewRenditions([]segment.Rendition{{Name: "source", BitrateBps: lowBitrateBps / 2}})
		b.stateMu.Unlock()
		for range 5 { // The replica forgets the larger segment.
			b.saveNumber()
		}
		link := setRendition(b.expectRendition(ladderJoinURL, "source", "").next, "low")
		f.servers["a"].copyBps.Store(93 * testBitrateBps) // No new viewer fits.
		b.declareRenditions("high", "low")
		b.receiveNext(link, "low")
	})
}

func TestMoveKeepsTheRendition(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		b := f.startLadder()
		link := b.receiveNext(ladderJoinURL+"?rendition=low", "low")
		f.setRouteTarget("b")
		f.servers["a"].options.Hub.SetDraining("ladder/low", true)
		link = b.receiveNext(link, "low")
		if load, routes := f.servers["b"].GetLoad(), f.takeRoutes(); load.ViewerBps != lowBitrateBps || routes[0].Stream != "ladder/low" {
			t.Errorf("the target reserves %d bit/s after the lookups %+v, expected %d for ladder/low", load.ViewerBps, routes, lowBitrateBps)
		}
		b.receiveNext(f.expectStatus(link, http.StatusTemporaryRedirect).next, "low")
		time.Sleep(time.Second)
		f.expectViewerCounts(0, 1, 0)
	})
}

func TestEarlierBroadcastKeepsItsRenditionOnTheDefaultReplica(t *testing.T) {
	runScenario(t, func(t *testing.T, f *fixture) {
		b := f.startLadder()
		link := b.expectRendition(ladderJoinURL+"?rendition=low", "low", "").next
		b.saveNumber("high")
		b.declareRenditions("source", "audio")
		b.saveNumber()
		earlier := f.expectSegment(link, 2, "")
		if actual := strings.TrimSpace(earlier.Body.String()); actual != "low" {
			t.Errorf("segment 2 has the body %q, expected low", actual)
		}
		b.expectRendition(earlier.next, "source", "")
	})
}

func TestSwitchAfterAShortSegmentIsADiscontinuity(t *testing.T) {
	for _, testCase := range []struct {
		shortNumber      uint64
		server, expected string
	}{{2, "a", "1"}, {2, "b", "1"}, {1, "a", ""}} {
		runScenario(t, func(t *testing.T, f *fixture) {
			b := f.startLadder()
			b.stateMu.Lock()
			b.shortNumber = testCase.shortNumber
			b.stateMu.Unlock()
			link := replaceServer(setRendition(b.receiveNext(ladderJoinURL, "high"), "low"), testCase.server)
			b.saveNumber()
			if actual := b.expectRendition(link, "low", "").Header().Get(api.HeaderDiscontinuity); actual != testCase.expected {
				t.Errorf("%+v: %s = %q", testCase, api.HeaderDiscontinuity, actual)
			}
		})
	}
}
