package cpu

import (
	"testing"
	"time"
)

// runBusyIntervals offers a saturated process 100 turns in each interval. One in resumeDivisor handshakes is a resume, or none if that is 0.
func runBusyIntervals(monitor *Monitor, intervalCount, resumeDivisor int, hasDeliveries bool) (lastCount int) {
	var runHandshake, runDelivery func()
	queue, totalCount := monitor.queue, 0
	runHandshake = func() {
		lastCount++
		if totalCount++; resumeDivisor > 0 && totalCount%resumeDivisor == 0 {
			queue.RecordResume()
		}
		queue.SubmitTask(ClassHandshake, runHandshake)
	}
	runDelivery = func() { queue.SubmitTask(ClassDelivery, runDelivery) }
	queue.tasks[ClassHandshake] = make(chan func(), 1)
	if queue.SubmitTask(ClassHandshake, runHandshake); hasDeliveries {
		runDelivery()
	}
	for range intervalCount {
		lastCount = 0
		for range 100 {
			queue.RunTurn()
		}
		monitor.recordProbe(MinQueueDelay)
	}
	return lastCount
}

func TestHandshakesPassTheirLimitOnlyWhileManyAreResumes(t *testing.T) {
	for resumeDivisor, expectsPriority := range map[int]bool{1: true, 3: true, 10: false, 0: false} {
		monitor := newTestMonitor()
		actual := runBusyIntervals(monitor, 2*windowLength, resumeDivisor, false)
		if expectsPriority && actual != 100*resumesPerTurn || !expectsPriority && actual > 1+creditsPerResume {
			t.Errorf("with one resume in %d, an interval had %d handshakes; expected priority: %t", resumeDivisor, actual, expectsPriority)
		}
	}
}

func TestResumesYieldToOverdueDeliveries(t *testing.T) {
	monitor := newTestMonitor()
	runBusyIntervals(monitor, int(maxDeliveryBacklog/probeInterval)-1, 1, true)
	if !monitor.queue.PrefersResumes() {
		t.Error("resumes yield to deliveries that have time to spare")
	}
	if actual := runBusyIntervals(monitor, 3, 1, true); actual > 0 || monitor.queue.PrefersResumes() {
		t.Errorf("%d handshakes started after deliveries had waited for %v, expected 0", actual, maxDeliveryBacklog)
	}
}

func TestRecoveryEndsSoonAfterTheLastResume(t *testing.T) {
	monitor := newTestMonitor()
	if runBusyIntervals(monitor, windowLength, 1, false); !monitor.queue.IsRecovering() {
		t.Error("a process with late probes and resumes is not recovering")
	}
	if runBusyIntervals(monitor, int(2*time.Second/probeInterval), 0, false); monitor.queue.IsRecovering() {
		t.Error("the process is still recovering 2s after the last resume")
	}
}
