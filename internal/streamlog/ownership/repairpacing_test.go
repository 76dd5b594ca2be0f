package ownership_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/streamlog/logpb"
	"bitlark.example/bitlark/internal/streamlog/ownership"
	"bitlark.example/bitlark/internal/streamlog/segmentlog"
	"bitlark.example/bitlark/internal/testkit/knownissue"
	"bitlark.example/bitlark/internal/timing"
)

const (
	pacedStreamCount  = 4
	pacedSegmentCount = 100
	pacedSegmentBytes = 750_000
	pacedTotalBytes   = pacedStreamCount * pacedSegmentCount * pacedSegmentBytes
	pacedRoundTrip    = 40 * time.Millisecond
)

// fifoDevice is a disk or a link that handles bytes in the order of their arrival.
type fifoDevice struct {
	bytesPerSecond float64
	idleAt         time.Time
	// maxDelay is the longest time that a save would have waited.
	maxDelay time.Duration
}

// enqueueBytes returns the time until the device has handled byteCount more bytes.
func (d *fifoDevice) enqueueBytes(now time.Time, byteCount int) time.Duration {
	d.idleAt = timing.GetLater(d.idleAt, now).Add(time.Duration(float64(byteCount) / d.bytesPerSecond * float64(time.Second)))
	d.maxDelay = max(d.maxDelay, d.idleAt.Sub(now))
	return d.idleAt.Sub(now)
}

// repairReceiver runs one Node that lacks the windows of its streams. Each has another scripted source without a limit.
type repairReceiver struct {
	ownership.Effects // The methods without an override are not called.
	sim               *simulation
	node              *ownership.Node
	records           map[string]metadata.StreamRecord
	body              []byte

	disk, link   fifoDevice
	syncTime     time.Duration
	writtenCount int
	afterTick    func() // May be nil.
}

// runRepair returns the duration of the repair at a server that declares capacityBps.
func (r *repairReceiver) runRepair(t testing.TB, capacityBps int64) time.Duration {
	r.sim, r.records, r.body = newSimulation(1, 1, 0), make(map[string]metadata.StreamRecord), make([]byte, pacedSegmentBytes)
	sim, self := r.sim, metadata.Holder{ID: "receiver", BootID: 1}
	members := []cluster.Member{{ID: self.ID, BootID: 1, Role: cluster.RoleServer, Live: true, CapacityBps: capacityBps}}
	for index := range pacedStreamCount {
		name := fmt.Sprint("s", index)
		members = append(members, cluster.Member{ID: cluster.NodeID(name), BootID: 1, Role: cluster.RoleServer, Live: true})
		r.records[name] = metadata.StreamRecord{
			Stream: name, Revision: 1, Epoch: 2, Owner: metadata.Holder{ID: cluster.NodeID(name), BootID: 1}, Backup: self, Live: true, BroadcastID: "a",
			FirstNumber: pacedSegmentCount + 1, ReservedLimit: 1 << 30, Tail: describePacedSegment(pacedSegmentCount),
			Ranges: []metadata.EpochRange{{Epoch: 1, First: 1, Last: pacedSegmentCount}},
		}
	}
	sim.roster = cluster.NewRoster(members)
	var err error
	r.node, err = ownership.NewNode(sim.now, ownership.Options{Self: self, Membership: r, Effects: r, Random: rand.New(rand.NewPCG(1, 1))})
	if err != nil {
		t.Fatal(err)
	}
	r.runTick()
	for _, source := range members[1:] {
		r.node.InspectStream(sim.now, string(source.ID))
	}
	if !sim.runUntil(10*time.Minute, func() bool {
		return r.writtenCount == pacedStreamCount*pacedSegmentCount || r.node.GetDiskFault() != ""
	}) ||
		r.node.GetDiskFault() != "" {
		t.Fatalf("%d segments are written with the disk fault %q, expected all and none", r.writtenCount, r.node.GetDiskFault())
	}
	return sim.now.Sub(sim.startedAt)
}

func describePacedSegment(number uint64) (header metadata.EntryHeader) {
	header.Epoch, header.Number, header.Size, header.Duration = 1, number, pacedSegmentBytes, 2*time.Second
	return header
}

func (r *repairReceiver) runTick() {
	r.node.HandleTick(r.sim.now)
	if r.afterTick != nil {
		r.afterTick()
	}
	r.sim.scheduleEvent(ownership.TickInterval, r.runTick)
}

func (r *repairReceiver) GetRoster() *cluster.Roster                                { return r.sim.roster }
func (r *repairReceiver) GetLastContact() time.Time                                 { return r.sim.now }
func (r *repairReceiver) RequireCheckpoint(metadata.Checkpoint)                     {}
func (r *repairReceiver) PublishProof(cluster.StreamLocation, segment.Proof)        {}
func (r *repairReceiver) SendStored(cluster.NodeID, *logpb.Message, segmentlog.Key) {}

func (r *repairReceiver) ReadRecord(stream string) {
	r.sim.scheduleEvent(pacedRoundTrip, func() { r.node.HandleReadResult(r.sim.now, stream, r.records[stream], nil) })
}

func (r *repairReceiver) WriteEntry(entry segmentlog.Entry) {
	r.sim.scheduleEvent(r.disk.enqueueBytes(r.sim.now, len(entry.Body))+r.syncTime, func() {
		r.writtenCount++
		r.node.HandleWriteResult(r.sim.now, entry.Key, nil)
	})
}

func (r *repairReceiver) SendMessage(to cluster.NodeID, message *logpb.Message, _ []byte) {
	answer := &logpb.Message{Stream: message.Stream}
	var body []byte
	switch kind := message.Kind.(type) {
	case *logpb.Message_Ping:
		pong := &logpb.Pong{PingBootId: 1, BootId: 1, PingSentNanos: kind.Ping.SentNanos}
		for _, asked := range kind.Ping.Streams {
			pong.Streams = append(pong.Streams, &logpb.StreamStatus{Stream: asked.Stream, Epoch: asked.Epoch, State: logpb.EpochState_EPOCH_STATE_OPEN})
		}
		answer.Kind = &logpb.Message_Pong{Pong: pong}
	case *logpb.Message_Fetch:
		body, answer.Kind = r.body, &logpb.Message_Fetched{Fetched: &logpb.Fetched{
			Position: kind.Fetch.Position, Segment: logpb.EncodeSegment(describePacedSegment(kind.Fetch.Position)), RemainingNanos: int64(ownership.Retention),
		}}
	default:
		return
	}
	r.sim.scheduleEvent(pacedRoundTrip+r.link.enqueueBytes(r.sim.now, len(body)), func() { r.node.HandleMessage(r.sim.now, to, answer, body) })
}

func TestRepairFillsTheReceiversDiskOrLinkAndDelaysNoSave(t *testing.T) {
	for name, test := range map[string]struct {
		diskRate, linkRate float64
		syncTime           time.Duration
		capacityBps        int64
	}{
		"slow disk":                        {5e6, 1e9, time.Millisecond, 1e9},
		"slow disk with slow syncs":        {10e6, 1e9, 100 * time.Millisecond, 1e9},
		"slow link":                        {1e9, 12.5e6, time.Millisecond, 90e6},
		"link above the declared capacity": {12.5e6, 125e6, time.Millisecond, 30e6},
	} {
		t.Run(name, func(t *testing.T) {
			r := &repairReceiver{disk: fifoDevice{bytesPerSecond: test.diskRate}, link: fifoDevice{bytesPerSecond: test.linkRate}, syncTime: test.syncTime}
			duration := r.runRepair(t, test.capacityBps)
			minDuration := time.Duration(pacedTotalBytes / min(test.diskRate, test.linkRate) * float64(time.Second))
			t.Logf("repair in %v of at least %v, queues of %v and %v", duration, minDuration, r.disk.maxDelay, r.link.maxDelay)
			if expected := minDuration * 3 / 2; duration > expected {
				t.Errorf("repair took %v, expected at most %v", duration, expected)
			}
			if delay := max(r.disk.maxDelay, r.link.maxDelay); delay > time.Second {
				t.Errorf("longest queue = %v, expected at most 1 s", delay)
			}
		})
	}
}

func TestRepairFillsASlowLinkThatDeclaresTooLittleCapacity(t *testing.T) {
	r := &repairReceiver{disk: fifoDevice{bytesPerSecond: 1e9}, link: fifoDevice{bytesPerSecond: 12.5e6}, syncTime: time.Millisecond}
	duration := r.runRepair(t, 30e6)
	t.Logf("repair in %v, queue of %v", duration, r.link.maxDelay)
	if duration > 36*time.Second {
		t.Errorf("repair took %v on a link that needs 24 s, expected at most 36 s", duration)
	}
	if r.link.maxDelay > time.Second {
		t.Errorf("longest queue = %v, expected at most 1 s", r.link.maxDelay)
	}
}

// One segment takes 250 ms of this link, and the windows take 100 s.
func TestRepairFillsAVerySlowLinkThatDeclaresTooLittleCapacity(t *testing.T) {
	const linkBps, maxDuration = 24_000_000, 150 * time.Second
	measureRepair := func(declaredPercent int64) time.Duration {
		r := &repairReceiver{disk: fifoDevice{bytesPerSecond: 1e9}, link: fifoDevice{bytesPerSecond: linkBps / 8}, syncTime: time.Millisecond}
		return r.runRepair(t, linkBps*declaredPercent/100)
	}
	if duration := measureRepair(90); duration > maxDuration {
		t.Fatalf("repair took %v with 90%% of the link declared, expected at most %v", duration, maxDuration)
	}
	duration := measureRepair(30)
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if duration > maxDuration {
			t.Errorf("repair took %v with 30%% of the link declared, expected at most %v", duration, maxDuration)
		}
	})
}

// The count of missing segments gives the rate for which a source evicts viewers.
func TestNewEpochDuringARepairCountsNoSegmentTwice(t *testing.T) {
	r := &repairReceiver{disk: fifoDevice{bytesPerSecond: 1e9}, link: fifoDevice{bytesPerSecond: 12.5e6}, syncTime: time.Millisecond}
	maxExcessCount, hasNewEpoch := 0, false
	r.afterTick = func() {
		maxExcessCount = max(maxExcessCount, r.node.GetSummary().UnrepairedCount-(pacedStreamCount*pacedSegmentCount-r.writtenCount))
		if hasNewEpoch || r.writtenCount < pacedSegmentCount {
			return
		}
		if hasNewEpoch = true; maxExcessCount > 0 {
			t.Fatalf("UnrepairedCount exceeded the missing segments by %d before the new epoch", maxExcessCount)
		}
		for name, record := range r.records {
			record.Revision, record.Epoch = record.Revision+1, record.Epoch+1
			r.records[name] = record
			r.node.HandleReadResult(r.sim.now, name, record, nil) // A holder starts no read by itself here.
		}
	}
	r.runRepair(t, 90e6)
	if maxExcessCount > 0 {
		t.Errorf("UnrepairedCount exceeded the missing segments by %d, expected 0", maxExcessCount)
	}
}
