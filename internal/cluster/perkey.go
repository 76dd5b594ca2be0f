package cluster

import (
	"context"
	"slices"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/timing"
)

// RunPerKey keeps one call of run active for each key that listKeys derives from the roster, and
// cancels the calls of keys that disappear. It returns after ctx ends and all calls have returned.
func RunPerKey[Key comparable](ctx context.Context, source RosterSource, listKeys func(*Roster) []Key, run func(context.Context, Key)) {
	const rosterPollInterval = 100 * time.Millisecond
	var calls sync.WaitGroup
	defer calls.Wait()
	cancels := make(map[Key]context.CancelFunc)
	var roster *Roster
	for ok := true; ok; ok = timing.WaitForTick(ctx, rosterPollInterval) {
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
