package hlsupload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/knownissue"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/timing"
)

// blockedCluster is the cluster as seen by a server that reaches etcd, but no holder from blockedAt to resumesAt.
type blockedCluster struct {
	*fakeCluster
	blockedAt, resumesAt time.Time
}

func (b blockedCluster) ListUploads(ctx context.Context, stream string) ([]metadata.SegmentRecord, error) {
	if time.Now().After(b.blockedAt) {
		timing.SleepFor(ctx, time.Until(b.resumesAt))
	}
	return b.fakeCluster.ListUploads(ctx, stream)
}

// During a fault of 3 s, a directory node sends the requests to a second server, whose calls return only seconds later.
func TestNamedRunsWaitForTheFilesOfABlockedServer(t *testing.T) {
	for _, isMP4 := range []bool{false, true} {
		encodings := []encodedRun{encodeRun(t, 'a', isMP4), encodeRun(t, 'b', isMP4), encodeRun(t, 'c', isMP4)}
		for faultAt := 3100 * time.Millisecond; faultAt < 12*time.Second; faultAt += 700 * time.Millisecond {
			random := rand.New(rand.NewPCG(0, 0))
			drawn := backlogCase{description: fmt.Sprint("fault at ", faultAt), recordDelay: 80 * time.Millisecond, blockedAt: faultAt, resumesAt: faultAt + 7*time.Second}
			var endAt time.Duration
			for position, fileCount := range []int{3, 2, 6} {
				source := process{encodedRun: encodings[position], fileCount: fileCount, runName: position + 1, hasEnd: true, startAt: endAt + fileDuration}
				endAt = drawn.addPacedRun(random, source, getRealTimeOffset)
			}
			for index, request := range drawn.requests {
				if faultAt < request.sentAt && request.sentAt < faultAt+3*time.Second {
					drawn.requests[index].serverIndex = 1
				}
			}
			drawn.checkSaved(t, encodings)
		}
	}
}

// The second server resumes within the saveTimeout of the run's first file, but after the arrivalDelay of its successor.
func TestNamedRunKeepsAFileThatWaitsLongAtABlockedServer(t *testing.T) {
	const faultAt, resumesAt = time.Second, fileDuration + 12*time.Second
	encodings := []encodedRun{encodeRun(t, 'a', false)}
	drawn := backlogCase{recordDelay: 80 * time.Millisecond, blockedAt: faultAt, resumesAt: resumesAt}
	drawn.addPacedRun(rand.New(rand.NewPCG(0, 0)), process{encodedRun: encodings[0], fileCount: 6, runName: 1, startAt: fileDuration}, getRealTimeOffset)
	drawn.requests[0].serverIndex, drawn.requests[1].serverIndex = 1, 1 // The first file and its playlist.
	cluster, responses := drawn.sendRequests(t)
	saved := strings.Join(labelSaved(cluster, encodings), " ")
	if !strings.HasSuffix(saved, "a1 a2 a3 a4 a5") {
		t.Fatalf("saved %q, expected every later file\n%s", saved, responses)
	}
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if !strings.HasPrefix(saved, "a0") {
			t.Errorf("saved %q, expected the first file too\n%s", saved, responses)
		}
	})
}
