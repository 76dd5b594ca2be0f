package media

import (
	"fmt"
	"log/slog"
	"runtime/debug"
	"time"

	"golang.org/x/time/rate"
)

// panicLog bounds the log lines, because each later segment of a stream may cause the same panic.
var panicLog = rate.Sometimes{Interval: time.Minute}

// recoverParser must be deferred by each function with which servers inspect uploads. Both holders inspect the same bytes,
// so a panic would end both. The function then has the result of a body that it cannot parse. err may be nil.
func recoverParser(err *error) {
	value := recover()
	if value == nil {
		return
	}
	panicLog.Do(func() {
		slog.Error("a media parser has panicked", "value", fmt.Sprint(value), "stack", string(debug.Stack()))
	})
	if err != nil {
		*err = fmt.Errorf("media parser has panicked: %v", value)
	}
}
