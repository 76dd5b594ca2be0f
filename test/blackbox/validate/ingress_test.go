package validate

import (
	"fmt"
	"slices"
	"testing"

	"bitlark.example/bitlark/test/blackbox/history"
)

// ingressFixture has one connection of 60 s. Segment n has its 20 frames before 2n s. Maps are keyed by number.
type ingressFixture struct {
	fixture
	connection     *history.IngressEvent
	received, read map[int]*history.IngressEvent
}

func newIngressFixture() *ingressFixture {
	f := &ingressFixture{received: map[int]*history.IngressEvent{}, read: map[int]*history.IngressEvent{}}
	f.connection = &history.IngressEvent{Exchange: history.Exchange{Kind: history.KindConnection, Stream: "show", Canceled: true}}
	f.connection.HeadersAt, f.connection.FinishedAt = convertSeconds(0.1), convertSeconds(60)
	f.IngressEvents = append(f.IngressEvents, f.connection)
	for number := 1; number < 30; number++ {
		f.received[number], f.read[number] = f.addSegment(history.KindMediaDelivery, number, 0.1), f.addSegment(history.KindMediaFetch, number, 1)
	}
	return f
}

func (f *ingressFixture) addSegment(kind history.Kind, number int, delay float64) *history.IngressEvent {
	e := &history.IngressEvent{Exchange: history.Exchange{Kind: kind, Stream: "show", Status: 200, Number: uint64(number), Digest: fmt.Sprint("digest-", number)}}
	for frame := 20 * (number - 1); frame < 20*number; frame++ {
		e.Frames = append(e.Frames, frame)
	}
	moveExchange(&e.Exchange, 2*float64(number)+delay)
	f.IngressEvents = append(f.IngressEvents, e)
	return e
}

// addListing adds a listing at 13 s.
func (f *ingressFixture) addListing(numbers ...uint64) *history.IngressEvent {
	e := f.addSegment(history.KindListing, 0, 13)
	e.Numbers, e.Frames = numbers, nil
	return e
}

// loseFrames removes the end of segment 5, with a marker, in a fault of the scope.
func (f *ingressFixture) loseFrames(scope history.Scope) {
	f.received[5].Frames, f.received[6].Discontinuity = f.received[5].Frames[:10], true
	f.addFault(scope, "server-1", 9, 10)
}

func (f *ingressFixture) partitionNodes(nodes ...string) {
	f.loseFrames(history.ScopePartition)
	f.Faults[0].Nodes, f.Faults[0].Snapshot = nodes, map[string]history.Placement{"show": {Owner: "server-1", Backup: "server-2"}}
}

// dropFrame removes one frame inside segment 5, while the encoder's node is failing.
func (f *ingressFixture) dropFrame(sendsFiles bool) {
	f.received[5].Frames, f.connection.Node, f.connection.SendsFiles = slices.Delete(f.received[5].Frames, 3, 4), "directory-1", sendsFiles
	f.addFault(history.ScopeTransparent, "directory-1", 8, 9)
}

func TestEachCheckOfAnIngressFindsItsViolation(t *testing.T) {
	for name, testCase := range map[string]struct {
		check          string
		plantViolation func(f *ingressFixture)
	}{
		"none":                         {"", func(*ingressFixture) {}},
		"loss of both holders":         {"", func(f *ingressFixture) { f.loseFrames(history.ScopeHolders) }},
		"loss of one holder":           {"ingress/frame-lost", func(f *ingressFixture) { f.loseFrames(history.ScopeServer) }},
		"partition of both holders":    {"", func(f *ingressFixture) { f.partitionNodes("server-1", "server-2") }},
		"partition of one holder":      {"ingress/frame-lost", func(f *ingressFixture) { f.partitionNodes("server-1", "server-3") }},
		"failed receiver":              {"", func(f *ingressFixture) { f.loseFrames(history.ScopeTransparent); f.connection.Node = "server-1" }},
		"another directory node":       {"ingress/frame-lost", func(f *ingressFixture) { f.loseFrames(history.ScopeTransparent) }},
		"silent end":                   {"ingress/frame-lost", func(f *ingressFixture) { f.connection.FinishedAt *= 2 }},
		"no marker":                    {"ingress/unmarked-loss", func(f *ingressFixture) { f.loseFrames(history.ScopeHolders); f.received[6].Discontinuity = false }},
		"loss inside":                  {"ingress/wrong-frames", func(f *ingressFixture) { f.dropFrame(false) }},
		"loss inside a file of ffmpeg": {"", func(f *ingressFixture) { f.dropFrame(true) }},
		"damaged frame":                {"ingress/wrong-frames", func(f *ingressFixture) { f.received[5].Frames = []int{history.UnknownFrame} }},
		"saved twice":                  {"ingress/frame-repeated", func(f *ingressFixture) { f.addSegment(history.KindMediaFetch, 5, 70).Number = 99 }},
		"two contents":                 {"ingress/conflict", func(f *ingressFixture) { f.read[5].Digest = "other" }},
		"delivered twice":              {"ingress/out-of-order", func(f *ingressFixture) { f.addSegment(history.KindMediaDelivery, 5, 0.2) }},
		"swapped contents": {"ingress/out-of-order", func(f *ingressFixture) {
			f.received[5].Frames, f.received[6].Frames = f.read[6].Frames, f.read[5].Frames
		}},
		"listing":             {"", func(f *ingressFixture) { f.addListing(1, 2, 3) }},
		"listing with a hole": {"window/wrong-listing", func(f *ingressFixture) { f.addListing(1, 3) }},
		"false 404 of a clip": {"window/wrong-listing", func(f *ingressFixture) { f.addListing().Status = 404 }},
		"expired early":       {"ingress/segment-lost", func(f *ingressFixture) { f.read[5].Status = 410 }},
		"closed": {"ingress/disconnected", func(f *ingressFixture) {
			f.connection.Canceled = false
			f.addFault(history.ScopeServer, "server-1", 50, 55)
		}},
		"closed in an outage": {"", func(f *ingressFixture) {
			f.connection.Canceled = false
			f.addFault(history.ScopeCluster, "server-1", 45, 65)
		}},
	} {
		f := newIngressFixture()
		testCase.plantViolation(f)
		assertFailedCheck(t, name, &f.History, testCase.check)
	}
}
