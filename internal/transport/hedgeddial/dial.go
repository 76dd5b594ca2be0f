// Package hedgeddial opens one connection from staggered dials. The first dial that connects wins, and cancels the others.
package hedgeddial

import (
	"context"
	"net"
	"time"
)

// Delay is the wait for a TCP handshake before HedgeDial sends a second SYN. The kernel repeats a lost one only after 1 s.
// On a longer path the second dial is canceled before its handshake completes, so the server accepts only one connection.
const Delay = 60 * time.Millisecond

// HedgeDial calls dial, and calls it once more if it has not returned after Delay. A failure ends both dials.
func HedgeDial(ctx context.Context, dial func(context.Context) (net.Conn, error)) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connection, _, err := RaceDials(ctx, 2, Delay, func(ctx context.Context, _ int) (net.Conn, error) {
		connection, err := dial(ctx)
		if err != nil {
			cancel()
		}
		return connection, err
	})
	return connection, err
}

// RaceDials calls dial with the indexes 0 to dialCount-1, each one after delay or after a failure. It returns the
// first connection and its index, or the first error once all dials have failed or ctx has ended.
func RaceDials(ctx context.Context, dialCount int, delay time.Duration, dial func(ctx context.Context, index int) (net.Conn, error)) (net.Conn, int, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		index      int
		connection net.Conn
		err        error
	}
	results, hasReturned := make(chan result), make(chan struct{})
	defer close(hasReturned)
	var failures []error
	for startedCount := 0; len(failures) < dialCount; {
		var nextStart <-chan time.Time
		if startedCount < dialCount {
			go func(index int) {
				connection, err := dial(ctx, index)
				select {
				case results <- result{index, connection, err}:
				case <-hasReturned:
					if err == nil {
						connection.Close()
					}
				}
			}(startedCount)
			startedCount, nextStart = startedCount+1, time.After(delay)
		}
		select {
		case <-nextStart:
		case dialed := <-results:
			if dialed.err == nil {
				return dialed.connection, dialed.index, nil
			}
			if failures = append(failures, dialed.err); ctx.Err() != nil {
				return nil, 0, failures[0]
			}
		}
	}
	return nil, 0, failures[0]
}
