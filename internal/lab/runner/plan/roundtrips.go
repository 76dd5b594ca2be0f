package plan

import (
	"context"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/lab/linksim"
	"bitlark.example/bitlark/internal/lab/workload"
)

// RoundTrips holds the round-trip time between each pair of regions.
type RoundTrips [][]time.Duration

// ApplyTo sets every round-trip time of emulator.
func (r RoundTrips) ApplyTo(emulator *linksim.Emulator) {
	for from, row := range r {
		for to, roundTrip := range row {
			emulator.SetRoundTrip(from, to, roundTrip)
		}
	}
}

// BuildRoundTrips returns the undisturbed round-trip times.
func (p *Plan) BuildRoundTrips() RoundTrips {
	roundTrips := make(RoundTrips, len(p.Scenario.Regions))
	for from := range roundTrips {
		for to := range roundTrips {
			roundTrips[from] = append(roundTrips[from], p.Scenario.ComputeRoundTrip(from, to))
		}
	}
	return roundTrips
}

// FollowRoundTrips calls setRoundTrips whenever a link_delay event starts or ends. A delay between
// two regions that the scale has merged has no effect.
func (p *Plan) FollowRoundTrips(ctx context.Context, clock Clock, setRoundTrips func(RoundTrips)) {
	var delays []workload.Event
	var changeTimes []time.Duration
	for _, event := range p.Scenario.Events {
		if event.Type == workload.EventLinkDelay && event.Regions[0] != event.Regions[1] {
			delays, changeTimes = append(delays, event), append(changeTimes, event.At, event.At+event.For)
		}
	}
	slices.Sort(changeTimes)
	for _, at := range changeTimes {
		if at >= p.GetEndTime() || !clock.SleepUntil(ctx, at) {
			return
		}
		roundTrips := p.BuildRoundTrips()
		for _, delay := range delays {
			if first, second := delay.Regions[0], delay.Regions[1]; at >= delay.At && at < delay.At+delay.For {
				roundTrips[first][second], roundTrips[second][first] = delay.RoundTrip, delay.RoundTrip
			}
		}
		setRoundTrips(roundTrips)
	}
}
