package ownership_test

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/streamlog/ownership"
	"bitlark.example/bitlark/internal/testkit/knownissue"
)

// renditionPublisher uploads whole segments of the renditions x and y.
type renditionPublisher struct {
	t        *testing.T
	sim      *simulation
	duration time.Duration
}

// startRenditionPublisher returns after index 0 of both renditions is saved.
func startRenditionPublisher(t *testing.T, duration time.Duration) renditionPublisher {
	p := renditionPublisher{t, newSimulation(1|renditionsSeedBit, 1, 4), duration}
	p.sim.maxDelay = time.Millisecond
	p.sim.runFor(15 * time.Second)
	p.sim.waitForOutcome(p.sim.servers[0].submitRequest(p.buildRequest("x", 0)))
	p.requireSave("y", 0)
	return p
}

func (p renditionPublisher) buildRequest(rendition string, index uint64) ownership.Request {
	request := newRequest("a", index)
	request.Rendition, request.Duration, request.Body = rendition, p.duration, fmt.Appendf(nil, "%s.a/%d:0", rendition, index)
	request.Digest = sha256.Sum256(request.Body)
	request.Renditions, _ = segment.NewRenditions([]segment.Rendition{{Name: "x", BitrateBps: 1e6}, {Name: "y", BitrateBps: 5e5}})
	return request
}

// requireSave returns the number of an upload that must be saved within a second.
func (p renditionPublisher) requireSave(rendition string, index uint64) uint64 {
	p.t.Helper()
	startedAt := p.sim.now
	outcome := p.sim.waitForOutcome(p.sim.listHolders()[0].submitRequest(p.buildRequest(rendition, index)))
	p.sim.requireNoViolation(p.t)
	if latency := p.sim.now.Sub(startedAt); outcome.Number == 0 || latency > time.Second {
		p.t.Fatalf("index %d of %s has the problem %v after %v, expected a save within 1s", index, rendition, outcome.Problem, latency)
	}
	return outcome.Number
}

// The reservation of a broadcast with renditions is due after 10 s.
func TestLaggingRenditionDelaysTheJumpOfARenewalAndNoUpload(t *testing.T) {
	const lag, indexCount = 2, 20
	for _, hasOutage := range []bool{false, true} {
		p := startRenditionPublisher(t, 2*time.Second)
		minNumber := p.sim.raiseColdStartMinimum()
		p.sim.record.Store.ColdStartSeenAt = p.sim.now.Add(-time.Minute) // The jump waits only for the renditions.
		for index := uint64(1); index < indexCount+lag; index++ {
			if index < indexCount {
				p.requireSave("x", index)
			}
			if index > lag && index-lag != 3 { // Rendition y skips one index.
				p.requireSave("y", index-lag)
			}
			if p.sim.runFor(2 * time.Second); hasOutage && index == 9 {
				p.sim.metadataDownUntil = p.sim.now.Add(time.Minute)
			}
		}
		index := uint64(indexCount)
		for ; p.sim.now.Before(p.sim.metadataDownUntil.Add(10 * time.Second)); index++ {
			p.requireSave("x", index)
			p.requireSave("y", index)
			p.sim.runFor(2 * time.Second)
		}
		if actual := p.requireSave("x", index); actual <= minNumber {
			t.Errorf("number without a lag = %d with hasOutage %v, expected one above %d", actual, hasOutage, minNumber)
		}
	}
}

// saveUntilUploadWaits uploads rendition x, and y with a lag of two indexes, until an upload of x waits. It returns the last upload.
func (p renditionPublisher) saveUntilUploadWaits() (index uint64, result **ownership.Outcome) {
	p.requireSave("x", 1)
	p.requireSave("x", 2)
	for index = 3; index <= 3000; index++ {
		result = p.sim.listHolders()[0].submitRequest(p.buildRequest("x", index))
		if !p.sim.runUntil(time.Second, func() bool { return *result != nil }) {
			return index, result
		}
		p.requireSave("y", index-2)
	}
	return index, result
}

func TestRenditionsThatAreNeverLevelJumpAtTheEndOfTheReservation(t *testing.T) {
	p := startRenditionPublisher(t, time.Minute)
	minNumber := p.sim.raiseColdStartMinimum()
	index, result := p.saveUntilUploadWaits()
	p.requireSave("y", index-1) // This skips an index, which gets a gap.
	if actual := p.sim.waitForOutcome(result).Number; index < 1400 || actual != minNumber+1 {
		t.Errorf("index %d has number %d, expected an index above 1400 and number %d", index, actual, minNumber+1)
	}
	p.requireSave("y", index)
}

func TestLeadingRenditionDoesNotWaitForAJump(t *testing.T) {
	p := startRenditionPublisher(t, time.Minute)
	p.sim.raiseColdStartMinimum()
	index, result := p.saveUntilUploadWaits()
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if *result == nil {
			t.Errorf("index %d of x has no answer after 1s, expected a save", index)
		}
	})
}

func TestSilentRenditionGetsItsGapsBeforeTheJumpOfARenewal(t *testing.T) {
	p := startRenditionPublisher(t, time.Minute)
	minNumber := p.sim.raiseColdStartMinimum()
	index, result := p.saveUntilUploadWaits()
	p.sim.waitForOutcome(result)
	actual := p.sim.saveAtOwner(p.buildRequest("x", index))
	p.sim.requireNoViolation(t)
	if actual != minNumber+1 || p.sim.gapCount == 0 {
		t.Errorf("number = %d after %d gaps, expected %d after the gaps of y", actual, p.sim.gapCount, minNumber+1)
	}
}

func TestRenditionThatFollowsAGapIsFinishedBeforeADeferredJump(t *testing.T) {
	p := startRenditionPublisher(t, 2*time.Second)
	for index := uint64(1); index <= 4; index++ {
		p.requireSave("x", index)
		p.sim.runFor(2 * time.Second)
	}
	p.requireSave("x", 5) // Indexes 1 and 2 of y have gaps now.
	p.sim.listHolders()[1].crashProcess(time.Hour)
	minNumber := p.sim.raiseColdStartMinimum()
	p.sim.runUntil(time.Minute, func() bool { return p.sim.record.DeferredMinimum != 0 })
	p.sim.runFor(200 * time.Millisecond)
	result := p.sim.listHolders()[0].submitRequest(p.buildRequest("x", 6))
	p.sim.runFor(500 * time.Millisecond)
	for index := uint64(3); index <= 5; index++ {
		p.requireSave("y", index)
	}
	if actual := p.sim.waitForOutcome(result).Number; actual != minNumber+1 {
		t.Errorf("number = %d, expected %d", actual, minNumber+1)
	}
}

// skipIndexesAfterFailover returns the numbers of index 3 of x and y. Rendition y skips indexes 1 and 2 after a failover.
func skipIndexesAfterFailover(t *testing.T, hasColdStart bool) (leadingNumber, skippingNumber uint64) {
	p := startRenditionPublisher(t, 2*time.Second)
	p.requireSave("x", 1)
	p.requireSave("x", 2)
	leadingNumber, epoch := p.requireSave("x", 3), p.sim.record.Epoch
	p.sim.listHolders()[1].crashProcess(time.Hour)
	if hasColdStart {
		p.sim.raiseColdStartMinimum()
	}
	if !p.sim.runUntil(time.Minute, func() bool { return p.sim.record.Epoch > epoch }) || (p.sim.record.DeferredMinimum != 0) != hasColdStart {
		t.Fatalf("record = %+v with hasColdStart %v, expected a failover that defers a jump only after a cold start", p.sim.record, hasColdStart)
	}
	p.sim.runFor(200 * time.Millisecond)
	p.sim.listHolders()[0].submitRequest(p.buildRequest("x", 4))
	p.sim.runFor(500 * time.Millisecond)
	skippingNumber = p.sim.saveAtOwner(p.buildRequest("y", 3))
	p.sim.requireNoViolation(t)
	return leadingNumber, skippingNumber
}

func TestSkippingRenditionKeepsItsPendingNumbersAtADeferredJump(t *testing.T) {
	if expected, actual := skipIndexesAfterFailover(t, false); actual != expected {
		t.Fatalf("index 3 of y has number %d without a cold start, expected %d", actual, expected)
	}
	expected, actual := skipIndexesAfterFailover(t, true)
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if actual != expected {
			t.Errorf("index 3 of y has number %d, expected %d as for x", actual, expected)
		}
	})
}

func TestBroadcastOutlastsAMetadataOutageThatBeginsBeforeADeferredJump(t *testing.T) {
	sim := startIdleBroadcast(t)
	sim.saveAtOwner(newPartRequest(1, 0, false))
	sim.crashHolderWithMetadataStore(0, 0)
	sim.metadataDownUntil = sim.now.Add(time.Minute)
	sim.saveAtOwner(newPartRequest(1, 1, true))
	actual := sim.saveAtOwner(newPartRequest(2, 0, false))
	sim.requireNoViolation(t)
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if actual == 0 {
			t.Error("the next segment is not saved, expected a number")
		}
	})
}
