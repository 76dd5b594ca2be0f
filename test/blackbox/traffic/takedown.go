package traffic

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"time"

	"bitlark.example/bitlark/test/blackbox/history"
)

// takedownPhaseTime is how long the clients of a stream run before its takedown, and after it. Both
// phases fit in the 20 s between the start of the last fault and the end of the load.
const takedownPhaseTime = 9 * time.Second

// RunTakedown starts one more stream and takes it down. Its broadcaster, viewers, players and fetches keep trying.
func (l *Load) RunTakedown(ctx context.Context) (fault history.Fault, err error) {
	ctx, stopClients := context.WithCancel(context.WithoutCancel(ctx))
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stopClients()
	removed := &stream{profile: "removed", name: "removed-" + strconv.FormatInt(time.Now().Unix(), 36), segmentDuration: 2 * time.Second}
	if removed.key, err = l.cluster.RotateKey(ctx, removed.name); err != nil {
		return fault, err
	}
	clients.Go(func() {
		b := &broadcaster{Load: l, stream: removed, random: l.newRandom(removed.profile)}
		b.publishBroadcast(ctx, &stockPublisher{b, "broadcast"})
	})
	for index, region := range l.listRegions() {
		name := fmt.Sprintf("%s-%s", removed.name, region)
		clients.Go(func() { l.runHLSPlayers(ctx, "player-"+name, removed, region) })
		clients.Go(func() {
			for sessionIndex := 0; WaitForDuration(ctx, time.Second); sessionIndex++ {
				session := fmt.Sprintf("%s.%d", name, sessionIndex)
				l.runViewer(ctx, viewerSpec{name: "viewer-" + session, index: index, stream: removed, region: region})
				l.fetchSegment(ctx, removed, 1, session)
			}
		})
	}
	WaitForDuration(ctx, takedownPhaseTime)
	fault = history.Fault{Name: "takedown", Scope: history.ScopeTakedown, Stream: removed.name, StartTime: time.Now()}
	err = l.cluster.TakeDownStream(ctx, removed.name)
	fault.EndTime = time.Now()
	WaitForDuration(ctx, takedownPhaseTime)
	return fault, err
}
