package hlsupload

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/ingest"
	"bitlark.example/bitlark/internal/knownissue"
	"bitlark.example/bitlark/internal/metadata"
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

func (d distantCluster) SwapEncoder(ctx context.Context, stream string, record metadata.EncoderRecord) error {
	return d.delayCall(ctx, 2, func() error { return d.fakeCluster.SwapEncoder(ctx, stream, record) })
}

func (d distantCluster) ListUploads(ctx context.Context, stream string) (records []metadata.SegmentRecord, err error) {
	if records, err = d.fakeCluster.ListUploads(ctx, stream); err != nil { // No holder is known, so it reads etcd.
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

// The loads and swaps of a start take longer than saveTimeout.
func TestRunKeepsItsFirstFilesAtAnyDistanceFromEtcd(t *testing.T) {
	encodings := []encodedRun{encodeRun(t, 'a', true)}
	cluster, responses := drawDistantRuns(encodings, 900*time.Millisecond, true).sendRequests(t)
	saved := strings.Join(labelSaved(cluster, encodings), " ")
	if !strings.HasSuffix(saved, "a11") || strings.Contains(saved, "!") {
		t.Fatalf("saved %q, expected the last file, and each with its section\n%s", saved, responses)
	}
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if !strings.HasPrefix(saved, "a0") {
			t.Errorf("saved %q, expected the first file too", saved)
		}
	})
}
