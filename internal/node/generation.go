package node

import (
	"context"
	"fmt"
	"net/http"
	"strconv"

	"bitlark.example/bitlark/internal/metadata"
)

// headerNumberFloor has the Generation.NumberFloor of a node that answers the poll of one without etcd.
const headerNumberFloor = "Bitlark-Number-Floor"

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

// addFloorHeader adds headerNumberFloor to the responses of next.
func (g generationGuard) addFloorHeader(next http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set(headerNumberFloor, strconv.FormatUint(g.metadata.GetPosition().Generation.NumberFloor, 10))
		next(writer, request)
	}
}

// checkPeerHeader takes the header of a peer's response.
func (g generationGuard) checkPeerHeader(header http.Header) {
	if floor, err := strconv.ParseUint(header.Get(headerNumberFloor), 10, 64); err == nil {
		g.checkPeerFloor(floor)
	}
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
