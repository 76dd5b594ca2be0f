package hls

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"bitlark.example/bitlark/internal/access"
	"bitlark.example/bitlark/internal/access/accesstest"
	"bitlark.example/bitlark/internal/access/token"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/delivery"
	"bitlark.example/bitlark/internal/delivery/raid"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/replica"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
)

// retention is how long holders keep a segment.
const retention = segment.WindowDuration + 15*time.Second

// fixture is a Service on the server east-0, whose replica of stream "show" retains one segment.
// It is also the Service's Session and Window.
type fixture struct {
	service    *Service
	mux        *access.Mux
	signer     *token.Signer
	members    []cluster.Member
	notice     raid.Notice
	admittedAt time.Time
	// declared and measured are the renditions of each snapshot.
	declared, measured segment.Renditions

	mu         sync.Mutex // Guards the fields below.
	saved      []*segment.Segment
	open       *replica.OpenSegment
	changed    chan struct{}
	hasEnded   bool
	isFinal    bool
	isStarting bool
	openErrors []error // Returned by the next calls of openSession.
	listErr    error
	listCount  int
	// unlistedCount is the number of oldest segments that ListWindow omits.
	unlistedCount int
	proofAge      time.Duration
	// ageError makes the replica's segment seem older than it is.
	ageError time.Duration
	// slotExpiresAt is the latest time to which the slot has been extended.
	slotExpiresAt time.Time
}

func newFixture(t testing.TB) *fixture {
	signer, err := token.NewSigner([][]byte{[]byte("secret")})
	if err != nil {
		t.Fatal(err)
	}
	f := &fixture{mux: accesstest.NewMux(), signer: signer, changed: make(chan struct{})}
	for _, id := range []string{"east-0", "east-1", "east-2", "east-3", "west-0", "east-directory"} {
		f.members = append(f.members, cluster.Member{ID: cluster.NodeID(id), Role: cluster.RoleServer, Region: id[:4], PublicURL: "http://" + id, Live: true})
	}
	f.members[5].Role = cluster.RoleDirectory
	f.service = New(Options{
		Self: f.members[0], Window: f, Roster: f, Signer: signer, Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
	})
	f.service.openSession = f.openSession
	f.service.blockReload = f.blockReload
	f.service.describeAudience = func(key cluster.ReplicaKey, server cluster.NodeID) placement.StandbyAudience {
		return placement.StandbyAudience{Location: cluster.StreamLocation{Stream: string(key)}, Server: server}
	}
	f.service.extendSlot = func(_ token.Claims, duration time.Duration) {
		f.changeState(func() { f.slotExpiresAt = timing.GetLater(f.slotExpiresAt, time.Now().Add(duration)) })
	}
	f.service.RegisterRoutes(f.mux)
	return f
}

func (f *fixture) GetRoster() *cluster.Roster { return cluster.NewRoster(f.members) }

// saveSegments appends count segments of 2 s. modifyFirst, unless nil, changes the first.
func (f *fixture) saveSegments(count int, modifyFirst func(*segment.Segment)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for index := range count {
		next := &segment.Segment{Info: segment.Info{Duration: 2 * time.Second}, Body: []byte("body")}
		if len(f.saved) > 0 {
			*next = *f.saved[len(f.saved)-1]
		}
		next.PreviousNumber, next.Number, next.Discontinuity, next.SavedAt = next.Number, next.Number+1, false, time.Now()
		if index == 0 && modifyFirst != nil {
			modifyFirst(next)
		}
		if next.Discontinuity {
			next.DiscontinuityCount++
		}
		next.DurationPeaks = next.DurationPeaks.AddSegment(next.Number, next.Duration)
		for _, saved := range f.saved {
			if time.Since(saved.SavedAt) > segment.WindowDuration {
				next.WindowStart = saved.Number + 1
			}
		}
		f.saved = append(f.saved, next)
	}
	close(f.changed)
	f.changed = make(chan struct{})
}

func (f *fixture) sendGet(target string) *httptest.ResponseRecorder {
	recorder := httptest.NewRecorder()
	f.mux.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, target, nil))
	return recorder
}

func (f *fixture) buildPath(firstNumber uint64, file string) string {
	return sessionPath{stream: "show", token: f.SignToken(), firstNumber: firstNumber, region: "east"}.buildPath(file)
}

func (f *fixture) openSession(*http.Request, delivery.SessionRequest) (Session, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.openErrors) == 0 {
		return f, nil
	}
	err := f.openErrors[0]
	f.openErrors = f.openErrors[1:]
	return nil, err
}

func (f *fixture) GetRaidNotice() raid.Notice { return f.notice }

func (f *fixture) CommitSlot() {}

func (f *fixture) GetReplicaKey() cluster.ReplicaKey { return "show" }

func (f *fixture) SignToken() string {
	return f.signer.SignToken(token.Claims{ViewerID: 1, Stream: "show", Server: "east-0", ExpiresAt: time.Now().Add(token.Lifetime)})
}

func (f *fixture) WaitUntilCurrent(context.Context) (*replica.Snapshot, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.saved) == 0 {
		return &replica.Snapshot{IsStarting: true, Changed: f.changed}, nil
	}
	newest := *f.saved[len(f.saved)-1]
	newest.SavedAt = newest.SavedAt.Add(-f.ageError)
	return &replica.Snapshot{
		Location: cluster.StreamLocation{BitrateBps: 6e6, Renditions: f.declared}, MeasuredRenditions: f.measured, Segments: []*segment.Segment{&newest}, Ended: f.hasEnded, IsFinal: f.isFinal, Changed: f.changed, Open: f.open,
		EndProvenAt: time.Now().Add(-f.proofAge), IsStarting: f.isStarting,
	}, nil
}

func (f *fixture) GetProofTime() time.Time {
	f.mu.Lock()
	defer f.mu.Unlock()
	return time.Now().Add(-f.proofAge)
}

func (f *fixture) GetAdmissionTime() time.Time { return f.admittedAt }

func (f *fixture) PrefetchPredecessors() {}

func (f *fixture) FetchSegment(_ context.Context, number uint64) (*segment.Segment, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, saved := range f.saved {
		if saved.Number == number {
			return saved, nil
		}
	}
	return nil, segment.ErrExpired
}

func (f *fixture) WriteSegment(_ context.Context, writer http.ResponseWriter, requested *segment.Segment) error {
	writer.Header().Set("Repr-Digest", "digest")
	_, err := writer.Write(requested.Body)
	return err
}

func (f *fixture) CloseWithError(error) {}

func (f *fixture) ListWindow(context.Context, cluster.ReplicaKey) (segment.Listing, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.listCount++
	listing := segment.Listing{IsComplete: f.unlistedCount == 0}
	for _, saved := range f.saved[f.unlistedCount:] {
		if time.Since(saved.SavedAt) <= retention {
			listing.Segments = append(listing.Segments, saved.Info)
		}
	}
	return listing, f.listErr
}

// changeState calls change while no request uses f.
func (f *fixture) changeState(change func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change()
}

// blockReload waits like delivery.Service.BlockReload.
func (f *fixture) blockReload(ctx context.Context, writer http.ResponseWriter, _ token.Claims, awaited delivery.PlaylistPosition, deadline time.Time, respond delivery.ReloadHandler) {
	snapshot, _ := f.WaitUntilCurrent(ctx)
	if newest := snapshot.GetNewest().GetMediaSequence(); !snapshot.IsFinal && !awaited.IsListed(snapshot) && awaited.MediaSequence <= newest+delivery.MaxReloadLead {
		_ = timing.WaitForChange(ctx, snapshot.Changed, min(time.Until(deadline), timeouts.HoldTime))
	}
	respond(writer, ctx.Err() != nil)
}

func (f *fixture) finalizeEnd() {
	f.changeState(func() { f.hasEnded, f.isFinal = true, true })
	f.saveSegments(0, nil) // Wakes the blocked reloads.
}
