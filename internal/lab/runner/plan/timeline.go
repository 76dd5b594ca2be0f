package plan

import (
	"context"
	"fmt"
	"time"

	"bitlark.example/bitlark/internal/timing"
)

// The default warm-up follows from these rates.
const (
	broadcastStartsPerSecond        = 1500
	broadcastStartsPerSecondPerHost = 300
	joinsPerSecondOnOneHost         = 2000
	joinsPerSecondPerHost           = 500
	joinsPerSecond                  = 80_000
	// A TLS join costs the CPU time of 5 to 10 s of watching. A ramp of maxTLSRamp thus needs at
	// most a quarter more CPU than the steady load, at any scale.
	tlsJoinsPerSecond = 400
	maxTLSRamp        = 40 * time.Second

	// firstSaveAllowance separates the last key request from the first join.
	firstSaveAllowance = 3 * time.Second
	minRampDuration    = time.Second
	settleDuration     = 3 * time.Second
	minWarmUp          = 5 * time.Second
)

// Tail is how long the load continues after the measured period, so that its last joins can
// complete. A join that is incomplete after Tail counts as never served.
const Tail = 4 * time.Second

// Timeline holds the steps of the warm-up. Times count from the start of the measured period, so
// they are negative.
type Timeline struct {
	// Broadcasts get their keys and start within [LoadStart, BroadcastRampEnd).
	LoadStart, BroadcastRampEnd time.Duration
	// The initial viewers join within [ViewerRampStart, ViewerRampEnd).
	ViewerRampStart, ViewerRampEnd time.Duration
}

func (p *Plan) buildTimeline() (Timeline, error) {
	scenario, hostCount, warmUp := p.Scenario, len(p.Hosts), p.WarmUp
	if warmUp != 0 && warmUp < minWarmUp {
		return Timeline{}, fmt.Errorf("warm-up is %v, expected at least %v", warmUp, minWarmUp)
	}
	computeRamp := func(count, rate int) time.Duration {
		return max(minRampDuration, time.Duration(count)*time.Second/time.Duration(rate))
	}
	broadcastRamp := computeRamp(scenario.Scaling.StreamCount, min(hostCount*broadcastStartsPerSecondPerHost, broadcastStartsPerSecond))
	viewerRamp := computeRamp(scenario.Scaling.ViewerCount, min(joinsPerSecondOnOneHost+(hostCount-1)*joinsPerSecondPerHost, joinsPerSecond))
	if p.Access.UsesTLS() {
		viewerRamp = max(viewerRamp, min(computeRamp(scenario.Scaling.ViewerCount, tlsJoinsPerSecond), maxTLSRamp))
	}
	defaultWarmUp := broadcastRamp + firstSaveAllowance + viewerRamp + settleDuration
	if warmUp == 0 {
		warmUp = defaultWarmUp
	}
	warmUp = warmUp.Round(time.Second)
	convertOffset := func(offset time.Duration) time.Duration {
		return time.Duration(float64(offset)*float64(warmUp)/float64(defaultWarmUp)) - warmUp
	}
	return Timeline{
		LoadStart:        -warmUp,
		BroadcastRampEnd: convertOffset(broadcastRamp),
		ViewerRampStart:  convertOffset(broadcastRamp + firstSaveAllowance),
		ViewerRampEnd:    convertOffset(defaultWarmUp - settleDuration),
	}, nil
}

// GetEndTime returns when the load stops.
func (p *Plan) GetEndTime() time.Duration { return p.Scenario.Duration + Tail }

// Clock measures time from the start of the measured period. It reads the wall clock once, so a
// later step of that clock affects neither the schedule nor the recorded times.
type Clock struct {
	origin time.Time
}

// NewClock returns the clock of the run. LoadStart must be set.
func (p *Plan) NewClock() Clock {
	now := time.Now()
	return Clock{origin: now.Add(p.LoadStart.Sub(now) - p.Timeline.LoadStart)}
}

// GetElapsed returns the time of the run, which is negative during the warm-up.
func (c Clock) GetElapsed() time.Duration { return time.Since(c.origin) }

// ConvertToTime returns the instant of the run's time at.
func (c Clock) ConvertToTime(at time.Duration) time.Time { return c.origin.Add(at) }

// ConvertToElapsed is the inverse of ConvertToTime.
func (c Clock) ConvertToElapsed(instant time.Time) time.Duration { return instant.Sub(c.origin) }

// GetTime returns the present instant.
func (c Clock) GetTime() time.Time { return c.ConvertToTime(c.GetElapsed()) }

// SleepUntil waits for the run's time at. It returns false if ctx ends first.
func (c Clock) SleepUntil(ctx context.Context, at time.Duration) bool {
	if delay := at - c.GetElapsed(); delay > 0 {
		return timing.SleepFor(ctx, delay)
	}
	return ctx.Err() == nil
}
