package timetable

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/lab/runner/plan"
	"bitlark.example/bitlark/internal/lab/workload"
)

// faultEffectTime is how long after a fault, or its end, a failure is attributed to it.
const faultEffectTime = 10 * time.Second

// Phase is the interval [From, To) of the run's time.
type Phase struct {
	Name     string
	From, To time.Duration
	// Schedule is the time over which the workload starts the phase's requests.
	Schedule time.Duration
	// kinds lists the requests that a host must complete to finish the phase.
	kinds []Kind
}

// Phases is ascending. The first is the fleet's start, whose From is the earliest time.
type Phases []Phase

// ListPhases returns the phases of p.
func ListPhases(p *plan.Plan) Phases {
	timeline, faultKinds := p.Timeline, []Kind{KindResume, KindRetriedUpload, KindRepair}
	phases := Phases{
		{Name: "fleet start", From: math.MinInt64, kinds: []Kind{KindStart}},
		{Name: "broadcast starts", From: timeline.LoadStart, Schedule: timeline.BroadcastRampEnd - timeline.LoadStart,
			kinds: []Kind{KindFirstSave}},
		{Name: "viewer ramp", From: timeline.ViewerRampStart, Schedule: timeline.ViewerRampEnd - timeline.ViewerRampStart,
			kinds: []Kind{KindJoin}},
	}
	for _, event := range p.Scenario.Events {
		phase := Phase{Name: string(event.Type), From: event.At}
		if event.Type == workload.EventRaid {
			phase.Schedule, phase.kinds = event.Over, []Kind{KindRaidJoin}
		}
		if event.IsFault() {
			phase.kinds = faultKinds
			if length := max(event.For, event.RestartAfter); length > 0 && event.At+length < p.Scenario.Duration {
				phases = append(phases, Phase{Name: "recovery", From: event.At + length, kinds: append([]Kind{KindReturn}, faultKinds...)})
			}
		}
		phases = append(phases, phase)
	}
	if len(p.Scenario.Events) == 0 || p.Scenario.Events[0].At > 0 {
		phases = append(phases, Phase{Name: "steady"})
	}
	slices.SortStableFunc(phases, func(a, b Phase) int { return cmp.Compare(a.From, b.From) })
	joined := Phases{phases[0]}
	for _, phase := range phases[1:] {
		last := &joined[len(joined)-1]
		if last.From == phase.From {
			last.Name, last.Schedule = last.Name+"+"+phase.Name, max(last.Schedule, phase.Schedule)
			last.kinds = slices.Compact(slices.Sorted(slices.Values(slices.Concat(last.kinds, phase.kinds))))
			continue
		}
		last.To, phase.To = phase.From, p.Scenario.Duration
		joined = append(joined, phase)
	}
	return joined
}

// FindIndex returns the index of the phase that contains at, or false after the last.
func (p Phases) FindIndex(at time.Duration) (int, bool) {
	index := slices.IndexFunc(p, func(phase Phase) bool { return at < phase.To })
	return index, index >= 0
}

func (p Phase) formatLabel() string {
	if p.From < 0 {
		return p.Name
	}
	return fmt.Sprintf("%.0f s %s", p.From.Seconds(), p.Name)
}
