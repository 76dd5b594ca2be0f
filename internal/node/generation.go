package node

import (
	"context"
	"fmt"

	"bitlark.example/bitlark/internal/metadata"
)

// generationGuard tells a node that cannot reach etcd of a restore. The restored cluster takes such a server for stopped, so
// it must not keep saving. See journal/bug-restore-ignores-awaited-servers.md.
type generationGuard struct {
	metadata *metadata.Client
	// laterFloors has a capacity of one.
	laterFloors chan uint64
}

func newGenerationGuard(client *metadata.Client) generationGuard {
	return generationGuard{metadata: client, laterFloors: make(chan uint64, 1)}
}

func (g generationGuard) checkPeerFloor(floor uint64) {
	if floor > g.metadata.GetPosition().Generation.NumberFloor {
		select {
		case g.laterFloors <- floor:
		default:
		}
	}
}

// waitForRestore returns metadata.ErrRestored once a peer has a later generation, and nil when ctx ends.
func (g generationGuard) waitForRestore(ctx context.Context) error {
	select {
	case floor := <-g.laterFloors:
		return fmt.Errorf("a peer has the later number floor %d: %w", floor, metadata.ErrRestored)
	case <-ctx.Done():
		return nil
	}
}
