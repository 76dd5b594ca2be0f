package hlsupload

import (
	"context"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/metadata"
)

// fencedCluster is the cluster as seen by a server whose reads of etcd fail at once from fencedAt.
type fencedCluster struct {
	*fakeCluster
	fencedAt time.Time
}

func (f fencedCluster) GetStreamAndEncoder(ctx context.Context, stream string) (metadata.StreamRecord, metadata.EncoderRecord, error) {
	if time.Now().After(f.fencedAt) {
		return metadata.StreamRecord{}, metadata.EncoderRecord{}, metadata.ErrHistoryLost
	}
	return f.fakeCluster.GetStreamAndEncoder(ctx, stream)
}

// Still pictures have equal continuity counters, so the second run's files fit the killed run from its next index on.
func TestRestartDuringAFenceDoesNotContinueAKilledRunWithoutADiscontinuity(t *testing.T) {
	encodings := []encodedRun{encodeSource(t, "color", 'a', false), encodeSource(t, "color", 'b', false)}
	for killedCount := 1; killedCount < encodedFileCount; killedCount++ {
		var drawn backlogCase
		random := rand.New(rand.NewPCG(0, 0))
		endAt := drawn.addPacedRun(random, process{encodedRun: encodings[0], fileCount: killedCount}, getRealTimeOffset)
		drawn.fencedAt = endAt + time.Second
		drawn.addPacedRun(random, process{encodedRun: encodings[1], fileCount: encodedFileCount, startAt: endAt + 2400*time.Millisecond}, getRealTimeOffset)
		cluster, responses := drawn.sendRequests(t)
		saved := labelSaved(cluster, encodings)
		if len(saved) < killedCount || !strings.HasPrefix(saved[killedCount-1], "a") {
			t.Fatalf("saved %v, expected the %d files of the killed run\n%s", saved, killedCount, responses)
		}
		if len(saved) > killedCount && !cluster.saved[killedCount].Discontinuity {
			t.Errorf("saved %v, expected a discontinuity after the %d files of the killed run", saved, killedCount)
		}
	}
}
