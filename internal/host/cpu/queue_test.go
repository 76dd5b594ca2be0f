package cpu

import "testing"

func TestLimitAppliesOnlyToHandshakes(t *testing.T) {
	const turnCount = 100
	queue := NewQueue()
	for _, limit := range []int64{3, 1, Unlimited} {
		var actual [classCount]int64
		queue.LimitHandshakes(limit)
		for range turnCount {
			for class := range classCount {
				queue.SubmitTask(class, func() {})
			}
			queue.RunTurn()
			for class := range classCount {
				if !queue.HasTask(class) {
					actual[class]++
				}
			}
		}
		if expected := [classCount]int64{ClassDelivery: turnCount, ClassHandshake: min(limit, turnCount)}; actual != expected {
			t.Errorf("turns of each class with limit %d = %v, expected %v", limit, actual, expected)
		}
	}
}

func TestNewLimitResumesAWaitingHandshake(t *testing.T) {
	queue := NewQueue()
	queue.LimitHandshakes(0)
	queue.SubmitTask(ClassHandshake, func() {})
	<-queue.submitted
	queue.RunTurn()
	if !queue.LimitHandshakes(1) || len(queue.submitted) == 0 {
		t.Error("the delayed handshake is not reported, or no turn is scheduled for it")
	}
}
