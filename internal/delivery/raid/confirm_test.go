package raid

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/api"
)

func TestNoticeNeedsEtcdAndACurrentWatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service, enteredAt := New(nil), time.Now()
		raids := map[string]api.Raid{"a": {To: "b", SwitchAt: enteredAt.Add(time.Minute)}}
		var isOverdue, isCanceled atomic.Bool
		service.SetRaids(raids)
		go func() {
			_ = service.ConfirmRaids(t.Context(), isOverdue.Load, func(context.Context) (map[string]api.Raid, error) {
				if isCanceled.Load() {
					return map[string]api.Raid{}, nil
				}
				return raids, nil
			})
		}()
		for _, step := range []struct {
			isOverdue, isCanceled bool
			expected              string
		}{{false, false, "b"}, {true, false, ""}, {false, false, "b"}, {true, true, ""}, {false, true, ""}} {
			isCanceled.Store(step.isCanceled)
			isOverdue.Store(step.isOverdue)
			time.Sleep(confirmationLifetime + time.Millisecond)
			if actual := service.GetNotice("a", 1, enteredAt).To; actual != step.expected {
				t.Errorf("step %+v: target = %q", step, actual)
			}
		}
	})
}
