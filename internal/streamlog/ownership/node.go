package ownership

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/streamlog/logpb"
	"bitlark.example/bitlark/internal/streamlog/segmentlog"
)

// Membership is the non-blocking view of the metadata store.
type Membership interface {
	cluster.RosterSource
	// GetLastContact returns when this process sent the last confirmed renewal of its lease, which lasts at least forcedFailoverDelay.
	GetLastContact() time.Time
}

// Options configures a Node.
type Options struct {
	Self       metadata.Holder
	Membership Membership
	Effects    Effects
	Random     *rand.Rand
	// Entries are the contents of the segment log at process start, ascending by key.
	Entries []segmentlog.Entry
	// MayLackEntries is true if damage may have hidden entries of the log.
	MayLackEntries bool
	// HasConfirmedDamage is true if no torn write explains that damage.
	HasConfirmedDamage bool
	// HeldStreams is a result of ListHeldStreams in the previous process.
	HeldStreams []HeldStream
	// StoppedBootIDs are earlier processes of this server that have provably ended.
	StoppedBootIDs []cluster.BootID
	// MaxBitrateBps is the highest bitrate that a broadcast may declare.
	MaxBitrateBps int64
	// MaxSegmentBytes bounds the sum of the parts of a segment.
	MaxSegmentBytes int
}

// Node is the ingest state of one server process. It is not safe for concurrent use. The now
// parameters of its methods come from one monotonic clock and never decrease.
type Node struct {
	self       metadata.Holder
	membership Membership
	effects    Effects
	random     *rand.Rand

	maxBitrateBps                      int64
	maxSegmentBytes                    int
	mayLackEntries, hasConfirmedDamage bool
	stoppedBootIDs                     []cluster.BootID

	startedAt time.Time
	now       time.Time
	// suspendedTotal is the last argument of HandleResume.
	suspendedTotal time.Duration
	// pauseEndedAt is the end of the last stall of over silenceTimeout.
	pauseEndedAt time.Time
	// stall is the longest recent time during which this process did not run.
	stall       decayingMax
	saturation  saturation
	slowServers slowServers
	// saveDelay is the recent peak of the delay that TakeSaveDelayGrowth has reported.
	saveDelay decayingMax

	streamsByName        map[string]*stream
	streams              []*stream // Ascending by name.
	peers                map[cluster.NodeID]*peer
	assignments          map[string][]assignment // By stream, oldest first.
	assignmentsScannedAt time.Time
	backups              backupCache
	partnerLoads         partnerLoads
	voters               voterCache
	observers            pairCache[[]cluster.NodeID]
	ballots              map[string]ballot // By stream.
	loopback             []envelope        // Messages to this server, handled at the end of each event.
	fetchCount           int               // Repair fetches in flight.
	adoptedRecordCount   uint64
	// minNumber bounds the positions of earlier generations, whose saved entries are in retainedEntries.
	minNumber       uint64
	retainedEntries map[streamPosition]*entry
	// retainedSegments has the newest entry that retainedEntries has had of each segment.
	retainedSegments map[streamNumber]*entry
	// retainedSections indexes the entries with renditions that retainedEntries has had, by stream.
	retainedSections map[string]*sectionIndex
	// expectedRepair is the recent peak of the rate that suspected partners will cause.
	expectedRepair recentRate

	draining  bool
	disk      diskHealth
	isolation isolation
	budgets   budgets

	repairWrites repairWrites
	incoming     incomingBudget
}

type envelope struct {
	message *logpb.Message
	payload []byte
}

// NewNode returns a Node that has no role in any existing epoch.
func NewNode(now time.Time, options Options) (*Node, error) {
	n := &Node{
		self:               options.Self,
		membership:         options.Membership,
		effects:            options.Effects,
		random:             options.Random,
		maxBitrateBps:      options.MaxBitrateBps,
		maxSegmentBytes:    options.MaxSegmentBytes,
		mayLackEntries:     options.MayLackEntries,
		hasConfirmedDamage: options.HasConfirmedDamage,
		stoppedBootIDs:     options.StoppedBootIDs,
		startedAt:          now,
		now:                now,
		streamsByName:      make(map[string]*stream),
		peers:              make(map[cluster.NodeID]*peer),
		assignments:        make(map[string][]assignment),
		retainedEntries:    make(map[streamPosition]*entry),
		retainedSegments:   make(map[streamNumber]*entry),
		retainedSections:   make(map[string]*sectionIndex),
		disk:               diskHealth{writes: make(map[segmentlog.Key]time.Time), failedWrites: make(map[segmentlog.Key]time.Time)},
		ballots:            make(map[string]ballot),
		slowServers:        slowServers{detector: cluster.NewSlownessDetector(now), reports: make(map[cluster.NodeID]slownessReport)},
		budgets:            newBudgets(),
		repairWrites:       newRepairWrites(),
	}
	var commitMarkers []func()
	for _, stored := range options.Entries {
		var header logpb.StoredSegment
		if err := header.UnmarshalVT(stored.Metadata); err != nil {
			return nil, fmt.Errorf("decode metadata of log entry %v: %w", stored.Key, err)
		}
		if stored.Epoch == commitMarkerEpoch {
			commitMarkers = append(commitMarkers, func() {
				n.openStream(stored.Stream).window.restoreCommitMarker(entryKey{header.Segment.GetEpoch(), stored.Number})
			})
			continue
		}
		n.openStream(stored.Stream).window.restoreEntry(&header, stored)
		n.effects.RequireCheckpoint(logpb.DecodeCheckpoint(header.Checkpoint))
	}
	for _, restoreCommitMarker := range commitMarkers {
		restoreCommitMarker()
	}
	for _, held := range options.HeldStreams {
		if s := n.streamsByName[held.Record.Stream]; s != nil {
			s.restoreHeldStream(held)
		}
	}
	return n, nil
}

// HandleTick runs the timers.
func (n *Node) HandleTick(now time.Time) {
	n.beginEvent(now)
	if !n.lacksCPU() { // The result of a write may be in the queue too.
		n.disk.checkWrites(now)
	}
	n.refillBudgets()
	n.refillIncomingBudget()
	n.planSlowReplacement()
	if n.incoming.isFetching { // A pong behind the fetches of this tick would look like a standing queue.
		n.sendPings()
	}
	for _, s := range n.streams {
		s.advanceUnlessSteady()
	}
	n.streams = slices.DeleteFunc(n.streams, func(s *stream) bool {
		idle := s.isIdle()
		if idle {
			delete(n.streamsByName, s.name)
		}
		return idle
	})
	n.updateRepairRates()
	n.expireAssignments()
	n.expireRetainedEntries()
	n.sendPings()
	n.endEvent(nil)
}

// StartDrain makes the server hand over every stream and refuse new ones.
func (n *Node) StartDrain() { n.draining = true }

// HandleMessage processes a message. The Node keeps payload.
func (n *Node) HandleMessage(now time.Time, from cluster.NodeID, message *logpb.Message, payload []byte) {
	n.beginEvent(now)
	n.endEvent(n.dispatchMessage(from, message, payload))
}

// dispatchMessage returns the stream that must advance, if any.
func (n *Node) dispatchMessage(from cluster.NodeID, message *logpb.Message, payload []byte) *stream {
	if hasDiskReport(message) {
		n.HandleDiskReport(from, message.DiskFault)
		n.recordSlowness(from, cluster.Slowness(message.SenderSlowness))
	}
	switch kind := message.Kind.(type) {
	case *logpb.Message_Ping:
		n.handlePing(from, kind.Ping)
		return nil
	case *logpb.Message_Pong:
		n.handlePong(from, kind.Pong)
		return nil
	case *logpb.Message_Assignment:
		n.handleAssignment(message.Stream, logpb.DecodeSegment(kind.Assignment.Segment))
		return nil
	case *logpb.Message_AssignmentQuery:
		n.handleAssignmentQuery(from, message.Stream, kind.AssignmentQuery)
		return nil
	case *logpb.Message_ForcedFailoverVoteRequest:
		n.handleForcedFailoverVoteRequest(from, message.Stream, kind.ForcedFailoverVoteRequest)
		return nil
	}
	s := n.openStream(message.Stream)
	switch kind := message.Kind.(type) {
	case *logpb.Message_Append:
		s.appender.handleAppend(logpb.DecodeSegment(kind.Append.Segment), payload)
	case *logpb.Message_AppendAck:
		s.appender.handleAppendAck(kind.AppendAck)
	case *logpb.Message_Retain:
		s.window.extendRetention(n.now, kind.Retain.Position)
	case *logpb.Message_Prepare:
		s.participant.handlePrepare(from, kind.Prepare, payload)
	case *logpb.Message_Prepared:
		s.coordinator.handlePrepared(from, kind.Prepared)
	case *logpb.Message_Activate:
		s.participant.handleActivate(kind.Activate)
	case *logpb.Message_TailQuery:
		s.participant.handleTailQuery(from, kind.TailQuery)
	case *logpb.Message_TailReport:
		s.recoverer.handleTailReport(from, kind.TailReport, payload)
	case *logpb.Message_ForcedFailoverVote:
		s.recoverer.handleForcedFailoverVote(from, kind.ForcedFailoverVote)
	case *logpb.Message_Fetch:
		s.repair.handleFetch(from, kind.Fetch)
	case *logpb.Message_Fetched:
		s.repair.handleFetched(from, kind.Fetched, payload)
		s.interimCopy.handleFetched(from, kind.Fetched, payload)
	case *logpb.Message_CopyOffer:
		s.interimCopy.handleOffer(from, kind.CopyOffer)
	case *logpb.Message_CopyAccept:
		s.interimSource.handleAccept(from, kind.CopyAccept)
	}
	return s
}

// beginEvent sets the time. A stall of this process does not count as the silence of others.
func (n *Node) beginEvent(now time.Time) {
	gap := now.Sub(n.now)
	n.now = now
	if gap > stallThreshold {
		stall := gap - TickInterval
		n.stall.observeDelay(now, stall)
		if stall > silenceTimeout {
			n.pauseEndedAt = now
		}
		for _, s := range n.streams {
			s.discountStall(stall)
		}
	}
	n.checkIsolation()
}

// endEvent advances s, if it is not nil, and handles the messages that this server sent to itself.
func (n *Node) endEvent(s *stream) {
	for {
		if s != nil {
			s.advanceState()
		}
		if len(n.loopback) == 0 {
			n.loopback = nil
			return
		}
		next := n.loopback[0]
		n.loopback = n.loopback[1:]
		s = n.dispatchMessage(n.self.ID, next.message, next.payload)
	}
}

func (n *Node) sendMessage(to cluster.NodeID, message *logpb.Message, payload []byte) {
	if hasDiskReport(message) {
		message.DiskFault, message.SenderSlowness = n.disk.getBlockingFault(n.now), uint32(n.GetSlowness(n.now))
	}
	if to == n.self.ID {
		n.loopback = append(n.loopback, envelope{message, payload})
		return
	}
	n.effects.SendMessage(to, message, payload)
}

// openStream returns the state of a stream, and creates it if necessary.
func (n *Node) openStream(name string) *stream {
	s := n.streamsByName[name]
	if s == nil {
		s = newStream(n, name)
		n.streamsByName[name] = s
		index, _ := slices.BinarySearchFunc(n.streams, name, func(other *stream, name string) int {
			return cmp.Compare(other.name, name)
		})
		n.streams = slices.Insert(n.streams, index, s)
	}
	return s
}

// canHold reports whether this server may be an owner or a backup.
func (n *Node) canHold() bool {
	return !n.draining && n.disk.isHealthy(n.now) && n.disk.faults.probeFault == ""
}
