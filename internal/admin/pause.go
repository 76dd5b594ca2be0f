package admin

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/timing"
)

const (
	// minPause is below the time after which a client gives up a call, which may take commandTimeout.
	minPause = commandTimeout / 2
	// backlogTime is what a node needs to read the requests that have arrived during a pause.
	backlogTime = time.Second
)

var errAfterPause = errors.New("the node was paused, so this request may be one that its client has given up; repeat it, or send " + api.HeaderIfVersion)

// PauseGuard refuses the admin calls without a version that may have waited for a paused node. A proxy can
// keep their connections open after their clients have left. It is safe for concurrent use.
type PauseGuard struct {
	mu sync.Mutex // Guards the fields below. They use the wall clock, which also counts a suspension.
	// runningAt is zero before Run.
	runningAt, resumedAt time.Time
}

// Run detects pauses until ctx ends.
func (g *PauseGuard) Run(ctx context.Context) error {
	for ok := true; ok; ok = timing.WaitForTick(ctx, backlogTime/4) {
		g.isAfterPause()
	}
	return nil
}

func (g *PauseGuard) isAfterPause() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := time.Now().Round(0)
	if !g.runningAt.IsZero() && now.Sub(g.runningAt) > minPause {
		g.resumedAt = now
	}
	g.runningAt = now
	return now.Sub(g.resumedAt).Abs() < backlogTime
}

// WrapHandler returns a handler that passes all other requests to next.
func (g *PauseGuard) WrapHandler(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		isChange := request.Method == http.MethodPost || request.Method == http.MethodDelete
		if isChange && strings.HasPrefix(request.URL.Path, "/v1/admin/") && request.Header.Get(api.HeaderIfVersion) == "" && g.isAfterPause() {
			api.WriteError(writer, errAfterPause)
			return
		}
		next.ServeHTTP(writer, request)
	})
}
