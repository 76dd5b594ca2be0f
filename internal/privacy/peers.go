package privacy

import (
	"context"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
)

// Protocol is the internal protocol of ServeSummary.
const Protocol = "privacy"

const (
	// maxViewAge is the longest time for which a node calls a stream public without an answer from etcd or a peer.
	maxViewAge = timeouts.FreshnessBound
	// maxEtcdSilence exceeds the interval of lease renewals. After it, the node asks its peers.
	maxEtcdSilence   = maxViewAge / 2
	peerPollInterval = time.Second
	// viewCheckInterval is the delay with which a waiting request notices a contact.
	viewCheckInterval = 100 * time.Millisecond
)

// ServeSummary answers the request of a node that cannot reach etcd.
func (p *Policy) ServeSummary(writer http.ResponseWriter, _ *http.Request) {
	_, _ = io.WriteString(writer, p.getRules().summary) // After an error the node asks again.
}

// FollowPeers merges the declarations of all connected peers while etcd is silent, until ctx ends. Segments
// reach a node only through those peers, so the declarations follow every path that a stream takes.
func (p *Policy) FollowPeers(ctx context.Context) error {
	defer p.options.Transport.CloseIdleConnections()
	var polls sync.WaitGroup
	defer polls.Wait()
	var polledPeers sync.Map // The peers whose poll, or the pause after it, is in progress.
	for timing.WaitForTick(ctx, timeouts.ProofInterval) {
		if time.Since(p.options.Metadata.GetLastContact()) < maxEtcdSilence {
			continue
		}
		for _, id := range p.selectPeers() {
			if _, isPolled := polledPeers.LoadOrStore(id, true); isPolled {
				continue
			}
			polls.Go(func() {
				defer polledPeers.Delete(id)
				if err := p.pollPeer(ctx, id); err != nil {
					p.options.Logger.Debug("a peer's summary of private streams is unavailable", "peer", id, "error", err)
				}
				timing.SleepFor(ctx, peerPollInterval/2) // The next tick completes the interval.
			})
		}
	}
	return nil
}

// selectPeers returns the connected peers. While none of them answers, it adds a random live member.
func (p *Policy) selectPeers() []cluster.NodeID {
	peers := p.options.ListConnectedPeers()
	if time.Since(*p.lastPeerContact.Load()) < 2*peerPollInterval {
		return peers
	}
	members := listMembers(p.options.Metadata.GetRoster())
	for _, index := range rand.Perm(len(members)) {
		if member := members[index]; member.Live && member.ID != p.options.Self.ID {
			return append(peers, member.ID)
		}
	}
	return peers
}

func (p *Policy) pollPeer(ctx context.Context, id cluster.NodeID) error {
	ctx, cancel := context.WithTimeout(ctx, maxEtcdSilence)
	defer cancel()
	sentAt := time.Now()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+string(id)+"/", nil)
	if err != nil {
		return err
	}
	response, err := p.options.Transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if p.options.ObservePeerHeader != nil {
		p.options.ObservePeerHeader(response.Header)
	}
	summary, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("status is %d, expected 200", response.StatusCode)
	}
	if err := p.applySummary(string(summary)); err != nil {
		return err
	}
	p.recordPeerContact(sentAt)
	return nil
}

func (p *Policy) applySummary(summary string) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if _, err := p.declarations.mergeSummary(summary); err != nil {
		return err
	}
	if !maps.Equal(p.declarations, p.current.Load().declarations) {
		p.updateRules()
	}
	return nil
}

func (p *Policy) recordPeerContact(sentAt time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lastPeerContact.Store(new(timing.GetLater(sentAt, *p.lastPeerContact.Load())))
}

// isViewCurrent reports whether etcd or a peer has answered within maxViewAge.
func (p *Policy) isViewCurrent() bool {
	return time.Since(timing.GetLater(p.options.Metadata.GetLastContact(), *p.lastPeerContact.Load())) < maxViewAge
}

// waitForCurrentView gives a node that has just resumed from a pause the time for one contact.
func (p *Policy) waitForCurrentView(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, timeouts.ProofInterval+timeouts.PathAllowance)
	defer cancel()
	for !p.isViewCurrent() {
		if !timing.SleepFor(ctx, viewCheckInterval) {
			return false
		}
	}
	return true
}
