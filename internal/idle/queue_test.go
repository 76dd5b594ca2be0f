package idle

import "testing"

func TestHandshakesYieldOnlyToDeliveriesOfASaturatedProcess(t *testing.T) {
	const turnCount = 3 * saturatedHandshakePeriod
	for _, test := range []struct {
		isSaturated, hasDeliveries bool
		expected                   int
	}{{false, true, turnCount}, {true, false, turnCount}, {true, true, 3}} {
		queue, actual := NewQueue(), 0
		queue.SetSaturated(test.isSaturated)
		var submitDelivery func()
		submitDelivery = func() { queue.SubmitTask(ClassDelivery, submitDelivery) }
		if test.hasDeliveries {
			submitDelivery()
		}
		for turn := range uint(turnCount) {
			queue.SubmitTask(ClassHandshake, func() { actual++ })
			queue.runTurn(turn)
		}
		if actual != test.expected {
			t.Errorf("%+v: handshakes had %d of %d turns", test, actual, turnCount)
		}
	}
}
