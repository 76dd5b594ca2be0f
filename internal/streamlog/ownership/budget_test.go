package ownership_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/streamlog/logpb"
	"bitlark.example/bitlark/internal/streamlog/ownership"
)

const loadedStreamCount = 800

// loadedServer runs one Node that owns loadedStreamCount streams. Their backups alternate between the scripted servers s1
// and s2. All four servers are in different regions, and each answer takes one tick.
type loadedServer struct {
	ownership.Effects // The methods without an override are not called.
	node              *ownership.Node
	now               time.Time
	members           []cluster.Member
	roster            *cluster.Roster
	records           map[string]metadata.StreamRecord
	answers           []func()

	isSilent    map[cluster.NodeID]bool
	queueDelay  time.Duration
	metadataErr error

	readCounts map[string]int
	pingTimes  map[cluster.NodeID][]time.Time
	// tickReadCount and tickSwapCount are those of the current tick, and the maxima those of any.
	tickReadCount, tickSwapCount, maxTickReadCount, maxTickSwapCount int
	readCount, swapCount, failoverCount, fetchCount                  int
}

// startLoadedServer gives each stream a window of missingCount segments that the server lacks.
func startLoadedServer(t *testing.T, missingCount uint64) *loadedServer {
	s := &loadedServer{
		now: time.Now(), records: make(map[string]metadata.StreamRecord), isSilent: make(map[cluster.NodeID]bool), readCounts: make(map[string]int),
		pingTimes: make(map[cluster.NodeID][]time.Time),
	}
	holders := make([]metadata.Holder, 4)
	for index := range holders {
		holders[index] = metadata.Holder{ID: cluster.NodeID(fmt.Sprint("s", index)), BootID: 1}
		s.members = append(s.members, cluster.Member{ID: holders[index].ID, BootID: 1, Role: cluster.RoleServer, Region: fmt.Sprint("r", index), Live: true})
	}
	s.roster = cluster.NewRoster(s.members)
	var err error
	s.node, err = ownership.NewNode(s.now, ownership.Options{Self: holders[0], Membership: s, Effects: s, Random: rand.New(rand.NewPCG(1, 1))})
	if err != nil {
		t.Fatal(err)
	}
	for index := range loadedStreamCount {
		record := metadata.StreamRecord{
			Stream: fmt.Sprint("stream-", index), Revision: 1, Epoch: 2, Owner: holders[0], Backup: holders[1+index%2], Live: true, BroadcastID: "a",
			FirstNumber: missingCount + 1, ReservedLimit: 1 << 30,
		}
		record.Voters, record.ForcedFailoverQuorum = []metadata.Holder{holders[2-index%2], holders[3]}, 2
		if missingCount > 0 {
			record.Ranges = []metadata.EpochRange{{Epoch: 1, First: 1, Last: missingCount}}
		}
		s.records[record.Stream] = record
		s.node.InspectStream(s.now, record.Stream)
	}
	s.runFor(3 * time.Second)
	if actual := s.node.GetSummary().OwnedCount; actual != loadedStreamCount {
		t.Fatalf("%d owned streams, expected %d", actual, loadedStreamCount)
	}
	return s
}

func (s *loadedServer) resetCounts() {
	clear(s.readCounts)
	s.maxTickReadCount, s.maxTickSwapCount, s.readCount, s.swapCount, s.fetchCount = 0, 0, 0, 0, 0
}

func (s *loadedServer) runFor(duration time.Duration) {
	for range duration / ownership.TickInterval {
		s.maxTickReadCount, s.maxTickSwapCount = max(s.maxTickReadCount, s.tickReadCount), max(s.maxTickSwapCount, s.tickSwapCount)
		answers := s.answers
		s.now, s.answers, s.tickReadCount, s.tickSwapCount = s.now.Add(ownership.TickInterval), nil, 0, 0
		for _, answer := range answers {
			answer()
		}
		s.node.ObserveQueueDelay(s.now, s.queueDelay)
		s.node.HandleTick(s.now)
	}
}

func (s *loadedServer) GetRoster() *cluster.Roster                         { return s.roster }
func (s *loadedServer) GetLastContact() time.Time                          { return s.now }
func (s *loadedServer) RequireCheckpoint(metadata.Checkpoint)              {}
func (s *loadedServer) PublishProof(cluster.StreamLocation, segment.Proof) {}

func (s *loadedServer) ReportEpoch(_ metadata.StreamRecord, reason ownership.Reason) {
	if reason == ownership.ReasonFailover {
		s.failoverCount++
	}
}

func (s *loadedServer) ReadRecord(stream string) {
	s.readCount, s.tickReadCount, s.readCounts[stream] = s.readCount+1, s.tickReadCount+1, s.readCounts[stream]+1
	s.answers = append(s.answers, func() { s.node.HandleReadResult(s.now, stream, s.records[stream], s.metadataErr) })
}

func (s *loadedServer) SwapRecord(record metadata.StreamRecord, _ metadata.SwapOptions) {
	s.swapCount, s.tickSwapCount = s.swapCount+1, s.tickSwapCount+1
	record.Revision++
	s.records[record.Stream] = record
	s.answers = append(s.answers, func() { s.node.HandleSwapResult(s.now, record.Stream, record, true, nil) })
}

// SendMessage answers pings, prepares and, with a refusal for lack of time, fetches.
func (s *loadedServer) SendMessage(to cluster.NodeID, message *logpb.Message, _ []byte) {
	answer := &logpb.Message{Stream: message.Stream}
	switch kind := message.Kind.(type) {
	case *logpb.Message_Ping:
		s.pingTimes[to] = append(s.pingTimes[to], s.now)
		pong := &logpb.Pong{PingBootId: 1, BootId: 1, PingSentNanos: kind.Ping.SentNanos}
		for _, asked := range kind.Ping.Streams {
			pong.Streams = append(pong.Streams, &logpb.StreamStatus{Stream: asked.Stream, Epoch: asked.Epoch, State: logpb.EpochState_EPOCH_STATE_OPEN})
		}
		answer.Kind = &logpb.Message_Pong{Pong: pong}
	case *logpb.Message_Prepare:
		answer.Kind = &logpb.Message_Prepared{Prepared: &logpb.Prepared{BootId: 1, StateId: 1}}
	case *logpb.Message_Fetch:
		s.fetchCount++
		answer.Kind = &logpb.Message_Fetched{Fetched: &logpb.Fetched{Position: kind.Fetch.Position, Busy: true}}
	}
	if answer.Kind != nil && !s.isSilent[to] {
		s.answers = append(s.answers, func() { s.node.HandleMessage(s.now, to, answer, nil) })
	}
}

func expectCount(t *testing.T, name string, actual, minCount, maxCount int) {
	t.Helper()
	if actual < minCount || actual > maxCount {
		t.Errorf("%s = %d, expected %d to %d", name, actual, minCount, maxCount)
	}
}

func TestReadsInFlightHaveABudget(t *testing.T) {
	expectCount(t, "reads in one tick", startLoadedServer(t, 0).maxTickReadCount, 1, 128)
}

func TestTakeoversInFlightHaveABudget(t *testing.T) {
	s := startLoadedServer(t, 0)
	s.resetCounts()
	s.isSilent["s1"] = true
	s.runFor(5 * time.Second)
	expectCount(t, "failovers", s.failoverCount, loadedStreamCount/2, loadedStreamCount/2)
	expectCount(t, "swaps in one tick", s.maxTickSwapCount, 100, 128)
}

func TestPollsHaveABudgetAndReachEveryStream(t *testing.T) {
	for name, metadataErr := range map[string]error{"silent partners": nil, "failing metadata store": errInjected} {
		t.Run(name, func(t *testing.T) {
			s := startLoadedServer(t, 0)
			s.isSilent["s1"], s.isSilent["s2"], s.metadataErr = true, metadataErr == nil, metadataErr
			if metadataErr == nil {
				s.queueDelay = time.Second
			}
			s.runFor(5 * time.Second)
			s.resetCounts()
			s.runFor(9 * time.Second)
			expectCount(t, "reads", s.readCount, 850, 950) // 100 polls a second, and the reads of two takeovers a second.
			expectCount(t, "streams with a read", len(s.readCounts), loadedStreamCount/2, loadedStreamCount)
		})
	}
}

func TestMostPartnersAreReplacedOnlyAfterTheirLeases(t *testing.T) {
	for name, addDoubt := range map[string]func(s *loadedServer){
		"only the own region answers": func(s *loadedServer) {
			s.members[3].Region = s.members[0].Region
			s.roster = cluster.NewRoster(s.members)
		},
		"CPU shortage": func(s *loadedServer) { s.queueDelay = time.Second },
	} {
		t.Run(name, func(t *testing.T) {
			s := startLoadedServer(t, 0)
			s.isSilent["s1"], s.isSilent["s2"] = true, true
			addDoubt(s)
			s.runFor(9 * time.Second)
			expectCount(t, "failovers while the partners have leases", s.failoverCount, 1, 30)
			s.members[1].Live, s.members[2].Live = false, false
			s.roster = cluster.NewRoster(s.members)
			s.runFor(5 * time.Second)
			expectCount(t, "failovers", s.failoverCount, loadedStreamCount, loadedStreamCount)
		})
	}
}

func TestSilentPartnersAreReplacedAtOnceIfAnotherRegionAnswers(t *testing.T) {
	s := startLoadedServer(t, 0)
	s.isSilent["s1"], s.isSilent["s2"] = true, true
	s.runFor(3 * time.Second)
	expectCount(t, "failovers after 3 s", s.failoverCount, 128, loadedStreamCount)
	s.runFor(3 * time.Second)
	expectCount(t, "failovers after 6 s", s.failoverCount, loadedStreamCount, loadedStreamCount)
}

func TestOnlySilentPartnerIsReplacedDuringACPUShortage(t *testing.T) {
	s := startLoadedServer(t, 0)
	s.isSilent["s1"], s.queueDelay = true, time.Second
	s.runFor(2500 * time.Millisecond)
	expectCount(t, "early failovers", s.failoverCount, 0, 0)
	s.runFor(5 * time.Second)
	expectCount(t, "failovers", s.failoverCount, loadedStreamCount/2, loadedStreamCount/2)
}

func TestChangesOfVotersHaveABudget(t *testing.T) {
	s := startLoadedServer(t, 0)
	s.resetCounts()
	s.members[3].BootID++
	s.roster = cluster.NewRoster(s.members)
	s.runFor(5 * time.Second)
	expectCount(t, "swaps after 5 s", s.swapCount, 100, 600)
	s.runFor(6 * time.Second)
	for _, record := range s.records {
		if !slices.Contains(record.Voters, metadata.Holder{ID: "s3", BootID: 2}) {
			t.Fatalf("voters = %v, expected the new process of s3", record.Voters)
		}
	}
}

func TestRepairYieldsToSavesDuringACPUShortage(t *testing.T) {
	s := startLoadedServer(t, 2)
	s.queueDelay = time.Second
	s.runFor(time.Second)
	s.resetCounts()
	s.runFor(time.Second)
	expectCount(t, "fetches in 10 round trips", s.fetchCount, 64, 640)
	s.queueDelay = 0
	s.runFor(6 * time.Second)
	s.resetCounts()
	s.runFor(time.Second)
	expectCount(t, "fetches after the shortage", s.fetchCount, loadedStreamCount, 20*loadedStreamCount)
}

func TestWaitingPollsEndWithTheirCause(t *testing.T) {
	s := startLoadedServer(t, 0)
	s.isSilent["s1"], s.isSilent["s2"], s.isSilent["s3"], s.queueDelay = true, true, true, time.Second
	s.runFor(5 * time.Second)
	clear(s.isSilent)
	s.runFor(3 * time.Second)
	s.resetCounts()
	s.runFor(time.Second)
	expectCount(t, "reads", s.readCount, 0, 0)
}
