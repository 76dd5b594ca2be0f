package hlsupload

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/ingest"
	"bitlark.example/bitlark/internal/knownissue"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
)

// distantCluster is the cluster as seen by a server that is roundTrip away from etcd's leader and the stream's backup.
// It omits those of key checks, holders and new epochs, so a real cluster loses files at a shorter roundTrip.
type distantCluster struct {
	*fakeCluster
	roundTrip time.Duration
}

// delayCall makes call take roundTripCount round trips, and take effect in their middle.
func (d distantCluster) delayCall(ctx context.Context, roundTripCount time.Duration, call func() error) error {
	if !timing.SleepFor(ctx, roundTripCount*d.roundTrip/2) {
		return ctx.Err()
	}
	err := call()
	timing.SleepFor(ctx, roundTripCount*d.roundTrip/2)
	return cmp.Or(ctx.Err(), err)
}

func (d distantCluster) GetStreamAndEncoder(ctx context.Context, stream string) (record metadata.StreamRecord, encoder metadata.EncoderRecord, err error) {
	err = d.delayCall(ctx, 4, func() (err error) {
		record, encoder, err = d.fakeCluster.GetStreamAndEncoder(ctx, stream)
		return err
	})
	return record, encoder, err
}

func (d distantCluster) GetEncoder(ctx context.Context, stream string) (metadata.EncoderRecord, error) {
	_, encoder, err := d.GetStreamAndEncoder(ctx, stream)
	return encoder, err
}

func (d distantCluster) SwapEncoder(ctx context.Context, stream string, swapped metadata.EncoderRecord) (record metadata.StreamRecord, encoder metadata.EncoderRecord, err error) {
	err = d.delayCall(ctx, 2, func() (err error) {
		record, encoder, err = d.fakeCluster.SwapEncoder(ctx, stream, swapped)
		return err
	})
	return record, encoder, err
}

func (d distantCluster) ListUploads(ctx context.Context, stream string) (records []metadata.SegmentRecord, err error) {
	records, err = d.fakeCluster.ListUploads(ctx, stream)
	if record, _ := d.GetStream(ctx, stream); !record.Live { // It reads etcd if no holder is known, and directly after an end.
		timing.SleepFor(ctx, 3*d.roundTrip)
	}
	return records, err
}

func (d distantCluster) UploadSegment(ctx context.Context, upload ingest.Upload) (result ingest.Result, err error) {
	err = d.delayCall(ctx, 1, func() (err error) {
		result, err = d.fakeCluster.UploadSegment(ctx, upload)
		return err
	})
	return result, err
}

func drawDistantRuns(encodings []encodedRun, roundTrip time.Duration, isNamed bool) backlogCase {
	drawn := backlogCase{description: fmt.Sprintf("round trip %v, named %v", roundTrip, isNamed), roundTrip: roundTrip}
	random := rand.New(rand.NewPCG(0, 0))
	var endAt time.Duration
	for position, encoded := range encodings {
		source := process{encodedRun: encoded, fileCount: 12, hasEnd: true, startAt: endAt + fileDuration}
		if isNamed {
			source.runName = position + 1
		}
		endAt = drawn.addPacedRun(random, source, getRealTimeOffset)
	}
	return drawn
}

func TestRunsAreSavedWholeFarFromEtcd(t *testing.T) {
	for _, isMP4 := range []bool{false, true} {
		encodings := []encodedRun{encodeRun(t, 'a', isMP4), encodeRun(t, 'b', isMP4)}
		for _, roundTrip := range []time.Duration{200, 300, 600} {
			for _, isNamed := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s/%dms/named=%v", encodings[0].extension[1:], roundTrip, isNamed), func(t *testing.T) {
					drawDistantRuns(encodings, roundTrip*time.Millisecond, isNamed).checkSaved(t, encodings)
				})
			}
		}
	}
}

func TestRunKeepsItsFirstFilesAtAnyDistanceFromEtcd(t *testing.T) {
	encodings := []encodedRun{encodeRun(t, 'a', true)}
	drawDistantRuns(encodings, 900*time.Millisecond, true).checkSaved(t, encodings)
}

// distantCluster omits calls, so it needs a longer round trip than a real cluster to exceed saveTimeout.
func TestRestartedRunKeepsItsFilesAtAnyDistanceFromEtcd(t *testing.T) {
	encodings := []encodedRun{encodeRun(t, 'a', true), encodeRun(t, 'b', true)}
	cluster, responses := drawDistantRuns(encodings, 1100*time.Millisecond, true).sendRequests(t)
	saved := labelSaved(cluster, encodings)
	if !slices.Contains(saved, "a11") {
		t.Fatalf("saved %v, expected the last file of the first run\n%s", saved, responses)
	}
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if !slices.Contains(saved, "b0") {
			t.Errorf("saved %v, expected the first file of the second run too", saved)
		}
	})
}

// The first run needs a read, a swap and an upload. The successor of a killed run needs two more reads, around the end of its broadcast.
func TestStartOfARunNeedsFewRoundTrips(t *testing.T) {
	const roundTrip, fileCount = timeouts.PathAllowance, 8
	encodings := []encodedRun{encodeRun(t, 'a', true), encodeRun(t, 'b', true)}
	drawn, random := backlogCase{roundTrip: roundTrip}, rand.New(rand.NewPCG(0, 0))
	var endAt time.Duration
	for _, encoded := range encodings {
		endAt = drawn.addPacedRun(random, process{encodedRun: encoded, fileCount: fileCount, startAt: endAt + 2*fileDuration}, getRealTimeOffset)
	}
	cluster, responses := drawn.sendRequests(t)
	if len(cluster.saved) != 2*fileCount {
		t.Fatalf("saved %d files, expected %d\n%s", len(cluster.saved), 2*fileCount, responses)
	}
	for runIndex, maxCount := range []time.Duration{7, 15} {
		sentAt := drawn.requests[runIndex*len(drawn.requests)/2].sentAt
		if waitTime := cluster.saved[runIndex*fileCount].SavedAt.Sub(cluster.startedAt) - sentAt; waitTime > maxCount*roundTrip {
			t.Errorf("run %d saved its first file after %v, expected at most %d round trips of %v", runIndex, waitTime, maxCount, roundTrip)
		}
	}
}

func TestWindowIsCompleteOnlyIfTheRecordExcludesLaterSegments(t *testing.T) {
	listed, later := metadata.SegmentRecord{Info: segment.Info{Number: 7}}, metadata.SegmentRecord{Info: segment.Info{Number: 8}}
	for name, test := range map[string]struct {
		stream                            metadata.StreamRecord
		isEmptyComplete, isListedComplete bool
	}{
		"absent":      {metadata.StreamRecord{}, true, false},
		"provisional": {metadata.StreamRecord{IsProvisional: true}, false, false},
		"retired":     {metadata.StreamRecord{Revision: 1, Retired: true, Tail: listed}, true, false},
		"ended":       {metadata.StreamRecord{Revision: 1, Tail: listed}, false, true},
		"ended later": {metadata.StreamRecord{Revision: 1, Tail: later}, false, false},
		"live":        {metadata.StreamRecord{Revision: 1, Live: true, Tail: listed}, false, false},
		"unresolved":  {metadata.StreamRecord{Revision: 1, Tail: listed, Ranges: []metadata.EpochRange{{First: 8, Last: 9, Unresolved: true}}}, false, false},
	} {
		isEmptyComplete, isListedComplete := isWindowComplete(nil, test.stream), isWindowComplete([]metadata.SegmentRecord{listed}, test.stream)
		if isEmptyComplete != test.isEmptyComplete || isListedComplete != test.isListedComplete {
			t.Errorf("%s: got %v for an empty window and %v for one that ends at 7, expected %v and %v", name, isEmptyComplete, isListedComplete, test.isEmptyComplete, test.isListedComplete)
		}
	}
}
