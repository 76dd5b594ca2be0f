package load

import (
	"context"
	"errors"
	"net"
	"sync"
	"syscall"
	"time"

	"bitlark.example/bitlark/internal/lab/runner/wire"
)

// refusalLifetime is the round trip of a client to its own region, which a real refusal takes too.
const refusalLifetime = 20 * time.Millisecond

type refusal struct {
	err       error
	expiresAt time.Time
}

// shareRefusals lets one refused connection answer the other dials of its address for refusalLifetime. After
// a kill every viewer dials several dead nodes at once, and those system calls would make the worker late.
func shareRefusals(dial wire.DialFunc) wire.DialFunc {
	var refusals sync.Map
	return func(ctx context.Context, address string) (net.Conn, error) {
		if recent, isKnown := refusals.Load(address); isKnown && time.Now().Before(recent.(refusal).expiresAt) {
			return nil, recent.(refusal).err
		}
		socket, err := dial(ctx, address)
		if errors.Is(err, syscall.ECONNREFUSED) {
			refusals.Store(address, refusal{err, time.Now().Add(refusalLifetime)})
		}
		return socket, err
	}
}
