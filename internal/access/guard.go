package access

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"bitlark.example/bitlark/internal/access/signature"
	"bitlark.example/bitlark/internal/access/token"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/timeouts"
)

// leaseWaitTimeout gives a server that has just resumed from a pause the time for one renewal.
const leaseWaitTimeout = timeouts.ProofInterval + timeouts.PathAllowance

var errEtcdSilent = errors.New("etcd does not answer")

// Guard is the ViewerGuard of a node. It requires a signature for a private stream, and a lease for any stream.
type Guard struct {
	Self     cluster.NodeID
	Policies PolicySource
	// Leases is nil on a directory node, which only redirects to servers and forwards their responses.
	Leases *Leases
	// HasCurrentPolicies, unless nil, replaces the lease on a directory node. Only a refusal needs it.
	HasCurrentPolicies func() bool
	Signer             *token.Signer
}

// ServeViewer implements ViewerGuard. Without a lease next still runs, because its redirect leads a viewer out of a
// partitioned region, and its subscription or window read brings a lease. Only a successful response is withheld.
func (g *Guard) ServeViewer(writer http.ResponseWriter, request *http.Request, next http.Handler) {
	stream, err := api.GetStreamName(request)
	var lease Lease
	if err == nil {
		lease = g.getLease(stream)
		err = g.checkSignature(request, stream, lease, time.Now())
	}
	switch {
	case err != nil:
		g.writeRefusal(writer, request, err)
	case g.Leases == nil || lease.IsValid():
		next.ServeHTTP(writer, request)
	default:
		gate := &responseGate{writer: writer, guard: g, request: request, stream: stream, takedownEpoch: lease.Policy.TakedownEpoch}
		gate.receivedAt = time.Now()
		next.ServeHTTP(gate, request)
	}
}

// MayContinueResponse reports whether a server may add bytes to a response that has begun. signed is the signature of its request.
func (g *Guard) MayContinueResponse(stream, signed string) bool {
	lease := g.Leases.GetLease(stream)
	return lease.IsValid() && (!lease.Policy.NeedsSignature() ||
		signature.VerifySignature(g.Policies.GetSecrets(), stream, signed, time.Now()) == nil)
}

// CheckHeldRequest refuses a request that has waited since receivedAt, if stream has become private meanwhile. A signature
// that has expired during the wait still counts.
func (g *Guard) CheckHeldRequest(request *http.Request, stream string, receivedAt time.Time) error {
	return g.checkSignature(request, stream, g.getLease(stream), receivedAt)
}

func (g *Guard) getLease(stream string) Lease {
	if g.Leases == nil {
		return Lease{Policy: g.Policies.GetPolicy(stream)}
	}
	return g.Leases.GetLease(stream)
}

// authorizeResponse decides on the response to a request that has arrived without a lease, under takedownEpoch.
// The wait for a lease is part of the request's hold, so that a refusal keeps the deadline of the headers.
func (g *Guard) authorizeResponse(request *http.Request, stream string, takedownEpoch uint64, receivedAt time.Time) error {
	ctx, cancel := context.WithTimeout(request.Context(), min(leaseWaitTimeout, timeouts.HoldTime-time.Since(receivedAt)))
	defer cancel()
	lease := g.Leases.waitForLease(ctx, stream)
	if !lease.IsValid() {
		refusal := api.NewProblem(http.StatusServiceUnavailable, api.ProblemUnavailable,
			"server %s cannot tell whether stream %s is private or taken down: no majority of the stream's servers answers, and %v",
			g.Self, stream, cmp.Or(*g.Leases.renewalErr.Load(), errEtcdSilent))
		refusal.IsGeneral = true // A lease comes with each proof, so the stream's other replicas lack one too.
		return refusal
	}
	if lease.Policy.TakedownEpoch != takedownEpoch { // The handler may have selected its segment before that.
		return fmt.Errorf("server %s has learned of a takedown of stream %s during this request", g.Self, stream)
	}
	return g.checkSignature(request, stream, lease, time.Now())
}

func (g *Guard) isCurrent(lease Lease) bool {
	if g.Leases != nil {
		return lease.IsValid()
	}
	return g.HasCurrentPolicies == nil || g.HasCurrentPolicies()
}

// checkSignature answers 403, which is final, only by a current policy. The stream may have become public, or have a new secret.
func (g *Guard) checkSignature(request *http.Request, stream string, lease Lease, now time.Time) error {
	if !lease.Policy.NeedsSignature() {
		return nil
	}
	_, signed := api.SplitTokenAndSignature(request)
	if signed == "" {
		signed = request.URL.Query().Get(api.QuerySignature)
	}
	secrets := g.Policies.GetSecrets()
	if signed != "" && len(secrets) == 0 {
		return fmt.Errorf("stream %s is private, and node %s has no playback secret", stream, g.Self)
	}
	if cause := signature.VerifySignature(secrets, stream, signed, now); cause != nil && !g.isCurrent(lease) {
		return api.NewProblem(http.StatusServiceUnavailable, api.ProblemUnavailable,
			"node %s cannot confirm with etcd that stream %s is still private, and %v", g.Self, stream, cause).WithRetryAfter(time.Second)
	} else if cause != nil {
		return api.NewProblem(http.StatusForbidden, api.ProblemUnauthorized, "stream %s is private, and %v", stream, cause)
	}
	return nil
}

func (g *Guard) writeRefusal(writer http.ResponseWriter, request *http.Request, err error) {
	api.SetPlaybackHeaders(writer.Header())
	g.Signer.RenewOnRefusal(writer.Header(), request.URL, err)
	api.WriteError(writer, err)
}
