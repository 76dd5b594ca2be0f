package wire

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/directory/directorypb"
	"bitlark.example/bitlark/internal/peer"
	"bitlark.example/bitlark/internal/timing"
)

// Protocol is the peer protocol of the directory's gRPC service.
const Protocol = "directory"

// HeartbeatInterval separates the heartbeats of a directory node on a report session. A server
// that misses three stops reporting, so one that can send but not receive gets no viewers.
const HeartbeatInterval = 400 * time.Millisecond

// Pool keeps one connection to each directory node in use. It is safe for concurrent use.
type Pool struct {
	network *peer.Network

	mutex       sync.Mutex
	connections map[cluster.NodeID]pooledConnection // Nil after Close.
}

type pooledConnection struct {
	*grpc.ClientConn
	bootID cluster.BootID
}

// NewPool returns an empty Pool. The caller must call Close.
func NewPool(network *peer.Network) *Pool {
	return &Pool{network: network, connections: make(map[cluster.NodeID]pooledConnection)}
}

// GetClient returns a client of directory. A restarted node gets a new connection, which does not
// wait for the reconnection backoff of the old one.
func (p *Pool) GetClient(directory cluster.Member) (directorypb.DirectoryClient, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.connections == nil {
		return nil, errors.New("directory connection pool is closed")
	}
	pooled, found := p.connections[directory.ID]
	if !found || pooled.bootID != directory.BootID {
		connection, err := p.network.DialGRPC(directory.ID, Protocol)
		if err != nil {
			return nil, fmt.Errorf("connect to directory node %q: %w", directory.ID, err)
		}
		if found {
			pooled.Close()
		}
		pooled = pooledConnection{connection, directory.BootID}
		p.connections[directory.ID] = pooled
	}
	return directorypb.NewDirectoryClient(pooled), nil
}

// Close closes all connections.
func (p *Pool) Close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, connection := range p.connections {
		connection.Close()
	}
	p.connections = nil
}

// RankMembers returns the live members before the others, each group in the rendezvous order of key.
func RankMembers(key string, members []cluster.Member) []cluster.Member {
	getScore := func(member cluster.Member) uint64 {
		score := cluster.ComputeRendezvousScore(key, member.ID) >> 1
		if member.Live {
			score |= 1 << 63
		}
		return score
	}
	return slices.SortedFunc(slices.Values(members), func(a, b cluster.Member) int {
		return cmp.Compare(getScore(b), getScore(a))
	})
}

// CallHedged returns the first successful response of directories, and the node that gave it. It
// calls them in order: the next one when a call fails or hedgeDelay has passed.
func CallHedged[Response any](ctx context.Context, pool *Pool, directories []cluster.Member, hedgeDelay time.Duration,
	call func(context.Context, directorypb.DirectoryClient) (*Response, error),
) (*Response, cluster.NodeID, error) {
	type outcome struct {
		response  *Response
		directory cluster.NodeID
		err       error
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome, len(directories))
	lastError := errors.New("the cluster has none")
	for startedCount, failedCount := 0, 0; failedCount < len(directories); {
		var hedge <-chan time.Time
		if startedCount < len(directories) {
			directory := directories[startedCount]
			startedCount++
			hedge = time.After(hedgeDelay)
			calls.Go(func() {
				result := outcome{directory: directory.ID}
				var client directorypb.DirectoryClient
				if client, result.err = pool.GetClient(directory); result.err == nil {
					result.response, result.err = call(ctx, client)
				}
				outcomes <- result
			})
		}
		select {
		case <-hedge:
		case result := <-outcomes:
			if result.err == nil {
				return result.response, result.directory, nil
			}
			failedCount++
			lastError = result.err
		}
	}
	return nil, "", fmt.Errorf("no directory node answered: %w", lastError)
}

// RunPerKey keeps one call of run active for each key that listKeys derives from the roster, and
// cancels the calls of keys that disappear. It returns after ctx ends and all calls have returned.
func RunPerKey[Key comparable](ctx context.Context, source cluster.RosterSource, listKeys func(*cluster.Roster) []Key, run func(context.Context, Key)) {
	const rosterPollInterval = 100 * time.Millisecond
	var calls sync.WaitGroup
	defer calls.Wait()
	cancels := make(map[Key]context.CancelFunc)
	var roster *cluster.Roster
	for ok := true; ok; ok = timing.SleepFor(ctx, rosterPollInterval) {
		if source.GetRoster() == roster {
			continue
		}
		roster = source.GetRoster()
		keys := listKeys(roster)
		for key, cancel := range cancels {
			if !slices.Contains(keys, key) {
				cancel()
				delete(cancels, key)
			}
		}
		for _, key := range keys {
			if cancels[key] == nil {
				callContext, cancel := context.WithCancel(ctx)
				cancels[key] = cancel
				calls.Go(func() { run(callContext, key) })
			}
		}
	}
}
