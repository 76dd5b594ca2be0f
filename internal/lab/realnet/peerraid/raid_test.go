package peerraid

import (
	"context"
	"math"
	"os"
	"os/exec"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/lab/linksim"
	"bitlark.example/bitlark/internal/lab/workload"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/timing"
)

func TestMain(m *testing.M) { os.Exit(testcluster.RunTests(m)) }

// delayedBitlark saves no segment of a background stream until all its viewers have arrived.
type delayedBitlark struct{ *Bitlark }

func (b delayedBitlark) publishStream(ctx context.Context, run *run, stream int) error {
	if stream < run.Streams {
		timing.SleepFor(ctx, time.Until(run.startedAt.Add(rampStart+rampDuration)))
	}
	return b.Bitlark.publishStream(ctx, run, stream)
}

// The only time that the test checks is a lower bound, which a busy machine cannot break.
func TestEachStackServesEveryRaidViewer(t *testing.T) {
	options := Options{
		Servers: 2, ServerMbps: 100, ClientMbps: 100, SegmentBytes: 20_000, Streams: 2, Viewers: 4,
		Raids: 1, RaidViewers: 6, RaidDuration: time.Second, Access: workload.NewDefaultAccess(),
	}
	for name, test := range map[string]struct {
		stack    Stack
		programs []string
	}{
		"bitlark":                    {&Bitlark{Executable: testcluster.GetBinaryPath("bitlark")}, []string{"tc"}},
		"bitlark-delayed-first-save": {delayedBitlark{&Bitlark{Executable: testcluster.GetBinaryPath("bitlark")}}, []string{"tc"}},
		"haproxy":                    {HAProxy{BalanceFactor: 110, CacheLock: true, MaxPollDelay: time.Second}, []string{"tc", "haproxy", "nginx"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, program := range test.programs {
				if _, err := exec.LookPath(program); err != nil || os.Geteuid() != 0 {
					t.Skipf("the test needs root and %s", program)
				}
			}
			result, err := RunRaid(t.Context(), options, test.stack, 1, t.TempDir())
			if err != nil {
				t.Fatal(err)
			}
			joins := result.RaidJoins.ComputePercentiles()
			if joins.Count != int64(options.RaidViewers) || math.IsInf(float64(joins.Max), 1) {
				t.Errorf("raid joins = %+v, expected %d that were served", joins, options.RaidViewers)
			}
			if minimum := 2 * linksim.ClientRoundTrip; float64(joins.P50) < float64(minimum.Milliseconds()) {
				t.Errorf("median join = %v ms, expected at least a handshake and a request, %v", joins.P50, minimum)
			}
			if result.Lags.GetCount() == 0 {
				t.Error("delivery count after the first segments = 0, expected more")
			}
		})
	}
}
