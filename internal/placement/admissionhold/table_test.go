package admissionhold

import (
	"testing"
	"time"
)

func TestRepeatedRefusalsKeepSubscriberHeldWithFewMessages(t *testing.T) {
	const duration, refusalInterval, minRemainingTime = 3 * time.Second, 10 * time.Millisecond, 1500 * time.Millisecond
	source, subscriber, startedAt := NewTable(), NewTable(), time.Now()
	sentAt, sent, messageCount := startedAt, source.ListHolds(startedAt), 0
	for elapsed := time.Duration(0); elapsed < 10*time.Second; elapsed += refusalInterval {
		now := startedAt.Add(elapsed)
		if actual, expected := source.HoldRegion(now, "east", duration), max(PropagationTime-elapsed, 0); actual != expected {
			t.Fatalf("HoldRegion() after %v = %v, expected %v", elapsed, actual, expected)
		}
		if delay, _ := source.ComputeUpdateDelay(now, sentAt, sent); delay <= 0 {
			sentAt, sent = now, source.ListHolds(now)
			subscriber.MergeHolds(now, sent)
			messageCount++
		}
		if !subscriber.IsHeld(now.Add(minRemainingTime), "east") || subscriber.IsHeld(now, "west") {
			t.Fatalf("after %v the subscriber's hold of east ends within %v, or it has one of west", elapsed, minRemainingTime)
		}
	}
	if messageCount != 5 {
		t.Errorf("10s of refusals caused %d messages, expected 5", messageCount)
	}
	expiredAt := startedAt.Add(10*time.Second + duration + extensionStep)
	if holds := subscriber.ListHolds(expiredAt); len(holds) != 0 {
		t.Errorf("holds after the last refusal = %v, expected none", holds)
	}
	if actual := source.HoldRegion(expiredAt, "east", duration); actual != PropagationTime {
		t.Errorf("HoldRegion() after an interruption = %v, expected %v", actual, PropagationTime)
	}
}
