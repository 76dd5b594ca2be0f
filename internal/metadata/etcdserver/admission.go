package etcdserver

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"

	"bitlark.example/bitlark/internal/recovery"
	"bitlark.example/bitlark/internal/timing"
)

// admitPeer resumes raft's messages with a peer that the start could not check, once that runs and shows no other
// history. Raft needs no unresponsive peer, so the wait costs no quorum. It passes each conflict to recordResult.
func (m *Member) admitPeer(ctx context.Context, peer peerMember, identity *tls.Config, dial DialFunc, recordResult func(error)) {
	defer m.Server.MendPeer(peer.id)
	for ok := true; ok; ok = timing.SleepFor(ctx, pollInterval) {
		// An empty member answers nothing else before its first quorum.
		isRunning := isRaftListening(ctx, peer.peerURL, identity, dial)
		state, err := recovery.ReadMemberState(ctx, m.newLocalKV())
		if err != nil {
			continue
		}
		switch err := checkRunningMember(ctx, state, peer.clientURL, identity, dial); {
		case errors.Is(err, recovery.ErrDiverged):
			recordResult(fmt.Errorf("%w: %s", ErrOtherHistoryRuns, err.Error())) // ErrDiverged would count toward this member's exit.
			timing.SleepFor(ctx, comparisonInterval)
		case isRunning || isCompatible(err):
			recordResult(errUnconfirmed)
			return
		}
	}
}

func isRaftListening(ctx context.Context, peerURL string, identity *tls.Config, dial DialFunc) bool {
	ctx, cancel := context.WithTimeout(ctx, volumeCheckTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, peerURL+"/version", nil)
	if err != nil {
		return false
	}
	transport := &http.Transport{
		TLSClientConfig: identity, DisableKeepAlives: true, TLSHandshakeTimeout: volumeCheckTimeout,
		DialContext: func(_ context.Context, _, address string) (net.Conn, error) { return dial(ctx, address) },
	}
	response, err := transport.RoundTrip(request)
	if err == nil {
		response.Body.Close()
	}
	return err == nil
}
