package admission

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/timeouts"
)

func TestLeaseStates(t *testing.T) {
	var lease Lease
	now := time.Unix(1e9, 0)
	for index, step := range []struct {
		apply    func()
		expected LeaseState
	}{
		{func() { lease.BeginRequest(now) }, LeaseTentative},
		{func() { lease.EndRequest(now) }, LeaseExpired},
		{func() { lease.BeginReservation(); lease.CommitState(LeaseReserved); lease.EndRequest(now) }, LeaseReserved},
		{func() { lease.BeginRequest(now) }, LeaseActive},
		{func() { lease.RequestMove(now) }, LeaseMoveRequested},
		{func() { now = now.Add(timeouts.SilenceTimeout) }, LeaseActive},
		{func() { lease.RequestMove(now); lease.CancelMove(); lease.ConfirmMove("b") }, LeaseActive},
		{func() { lease.RequestMove(now); lease.ConfirmMove("b") }, LeaseMoveReady},
		{func() { now = now.Add(timeouts.SlotLease) }, LeaseActive},
		{func() { lease.EndRequest(now); now = now.Add(timeouts.SlotLease - 1) }, LeaseActive},
		{func() { now = now.Add(1) }, LeaseExpired},
	} {
		step.apply()
		if actual := lease.GetState(now); actual != step.expected || (lease.GetMoveTarget(now) == "b") != (actual == LeaseMoveReady) {
			t.Fatalf("step %d: state %d with move target %q, expected state %d", index, actual, lease.GetMoveTarget(now), step.expected)
		}
	}
}
