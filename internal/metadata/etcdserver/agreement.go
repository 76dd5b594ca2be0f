package etcdserver

import (
	"context"
	"errors"
	"strings"
	"sync"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	grpcmetadata "google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"bitlark.example/bitlark/internal/notify"
	"bitlark.example/bitlark/internal/recovery"
)

var errUnconfirmed = errors.New(
	"no majority of the etcd members has confirmed this member's history; they must reach each other's client-url")

// agreement holds a member's responses unless a majority has its history (journal/bug-diverged-etcd-members.md).
// It is safe for concurrent use.
type agreement struct {
	diverged chan struct{} // Closed once a majority has another history.

	mu sync.Mutex // Guards the fields below.
	// memberCount is 0 until the member knows its cluster.
	memberCount int
	// results has the latest result of recovery.CompareHistories with each other member.
	results map[peerMember]error
	// agreeingCount includes this member.
	agreeingCount int
	// confirmed is closed while a majority agrees, and replaced when that ends.
	confirmed chan struct{}
}

func newAgreement() *agreement {
	return &agreement{diverged: make(chan struct{}), results: make(map[peerMember]error), confirmed: make(chan struct{})}
}

// updateState calls update with a.mu held, and counts the results again.
func (a *agreement) updateState(update func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	update()
	agreeingCount, differingCount := 1, 0
	for _, result := range a.results {
		if result == nil {
			agreeingCount++
		} else if errors.Is(result, recovery.ErrDiverged) {
			differingCount++
		}
	}
	a.agreeingCount = agreeingCount
	isMajority := func(count int) bool { return a.memberCount > 0 && 2*count > a.memberCount }
	if isMajority(differingCount) && !notify.IsClosed(a.diverged) {
		close(a.diverged)
	}
	switch isConfirmed := isMajority(agreeingCount) && !notify.IsClosed(a.diverged); {
	case isConfirmed && !notify.IsClosed(a.confirmed):
		close(a.confirmed)
	case !isConfirmed && notify.IsClosed(a.confirmed):
		a.confirmed = make(chan struct{})
	}
}

func (a *agreement) countAgreeing() int {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.agreeingCount
}

// CheckHistory returns nil while the member serves clients.
func (m *Member) CheckHistory() error {
	if err := m.agreement.checkConfirmed(); err != nil {
		return err
	}
	return m.checkEmptyMinority(context.Background(), int(m.refusedEndpointCount.Load()))
}

func (a *agreement) checkConfirmed() error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if notify.IsClosed(a.confirmed) {
		return nil
	}
	for _, result := range a.results {
		if errors.Is(result, recovery.ErrDiverged) || errors.Is(result, ErrOtherHistoryRuns) {
			return result
		}
	}
	return errUnconfirmed
}

// waitForMajority returns a gRPC error if ctx ends first.
func (a *agreement) waitForMajority(ctx context.Context) error {
	a.mu.Lock()
	confirmed := a.confirmed
	a.mu.Unlock()
	select {
	case <-confirmed:
		return nil
	case <-ctx.Done():
		return status.FromContextError(ctx.Err()).Err()
	}
}

// waitUntilServing returns a gRPC error if ctx ends first, or if the member must not serve the caller of ctx.
func (m *Member) waitUntilServing(ctx context.Context) error {
	if err := m.agreement.waitForMajority(ctx); err != nil {
		return err
	}
	if err := m.finishColdStart(ctx); err != nil {
		return err
	}
	return m.admitCaller(ctx)
}

// isExempt is true for comparisons, and for the calls by which an operator replaces a member.
func isExempt(ctx context.Context, method string) bool {
	return strings.HasPrefix(method, "/"+etcdserverpb.Cluster_ServiceDesc.ServiceName+"/") ||
		len(grpcmetadata.ValueFromIncomingContext(ctx, recovery.ComparisonHeader)) > 0
}

// holdRequest is a gRPC interceptor. It also holds the response, because a request can outlast the history in which it arrived.
func (m *Member) holdRequest(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	if isExempt(ctx, info.FullMethod) {
		return m.answerExemptRequest(ctx, request, handler)
	}
	if err := m.waitUntilServing(ctx); err != nil {
		return nil, err
	}
	response, err := handler(ctx, request)
	if err != nil {
		return nil, err
	}
	return response, m.agreement.waitForMajority(ctx)
}

// holdStream is the gRPC interceptor of watches and lease renewals.
func (m *Member) holdStream(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	return handler(server, heldStream{stream, m})
}

type heldStream struct {
	grpc.ServerStream
	member *Member
}

func (s heldStream) SendMsg(message any) error {
	if err := s.member.waitUntilServing(s.Context()); err != nil {
		return err
	}
	return s.ServerStream.SendMsg(message)
}
