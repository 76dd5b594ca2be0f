package admissionhold

import (
	"testing"
	"time"

	"bitlark.example/bitlark/internal/notify"
)

func TestRepeatedRefusalsKeepSubscriberMarkedWithFewMessages(t *testing.T) {
	const duration, refusalInterval = 3 * time.Second, 10 * time.Millisecond
	source, subscriber, startedAt := NewTable(), NewTable(), time.Now()
	_, changed := source.ListMarks(startedAt)
	messageCount := 0
	for elapsed := time.Duration(0); elapsed < 10*time.Second; elapsed += refusalInterval {
		now := startedAt.Add(elapsed)
		if actual, expected := source.MarkRegion(now, "east", duration), max(PropagationTime-elapsed, 0); actual != expected {
			t.Fatalf("MarkRegion() after %v = %v, expected %v", elapsed, actual, expected)
		}
		if notify.IsClosed(changed) {
			var marks map[string]int64
			marks, changed = source.ListMarks(now)
			subscriber.MergeMarks(now, marks)
			messageCount++
		}
		if !subscriber.IsMarked(now.Add(duration), "east") || subscriber.IsMarked(now, "west") {
			t.Fatalf("after %v the subscriber's mark of east ends within %v, or it has one of west", elapsed, duration)
		}
	}
	if messageCount != 20 {
		t.Errorf("10s of refusals caused %d messages, expected 20", messageCount)
	}
	expiredAt := startedAt.Add(10*time.Second + duration + extensionStep)
	if marks, _ := subscriber.ListMarks(expiredAt); len(marks) != 0 {
		t.Errorf("marks after the last refusal = %v, expected none", marks)
	}
	if actual := source.MarkRegion(expiredAt, "east", duration); actual != PropagationTime {
		t.Errorf("MarkRegion() after an interruption = %v, expected %v", actual, PropagationTime)
	}
}
