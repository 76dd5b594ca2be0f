package ownership_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
	"unsafe"

	"bitlark.example/bitlark/internal/streamlog/ownership"
)

// replaceWallClock returns the monotonic reading of instant with the wall clock reading of wall,
// as time.Now does after a clock step. No function of package time builds such a value.
func replaceWallClock(instant, wall time.Time) time.Time {
	*(*uint64)(unsafe.Pointer(&instant)) = *(*uint64)(unsafe.Pointer(&wall)) // The first field of time.Time.
	return instant
}

func TestWallClockStepsChangeNothing(t *testing.T) {
	start := time.Now()
	if stepped := replaceWallClock(start, start.Add(time.Hour)); stepped.Sub(start) != 0 || stepped.Unix() != start.Unix()+3600 {
		t.Fatalf("replaceWallClock(%v) = %v, expected a step of the wall clock alone by one hour", start, stepped)
	}
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 2))
		stepped := runSchedule(seed, func(now time.Time) time.Time {
			return replaceWallClock(now, start.Add(time.Duration(random.IntN(61)-30)*time.Minute))
		})
		if steady := runSchedule(seed, nil); !slices.Equal(stepped.trace, steady.trace) || stepped.sequence != steady.sequence {
			t.Fatalf("seed %d has %d events with clock steps of up to an hour, expected the same %d as without", seed, stepped.sequence, steady.sequence)
		}
	}
}

func TestHoldersRenewTheirProofsAtOnceAfterAClockJump(t *testing.T) {
	runScenarios(t, func(sim *simulation, owner, _ *server) {
		sim.maxDelay = time.Millisecond
		sim.runFor(time.Second)
		forcedAt := sim.now
		owner.node.HandleResume(5 * time.Second)
		if sim.runFor(ownership.TickInterval + 10*time.Millisecond); !sim.provedAt.After(forcedAt) {
			sim.reportViolation("no proof within one tick and one round trip of a clock jump")
		}
	})
}
