// Package knownissue marks the tests of docs/known-issues.md as expected failures.
package knownissue

import (
	"fmt"
	"runtime"
	"strings"
	"sync"
	"testing"
)

// ExpectFailure runs assertPromise and fails t unless assertPromise reports a failure through its
// own parameter. The set-up belongs before the call, so that a failed set-up fails t. The fix of
// the issue replaces the call with the body of assertPromise.
func ExpectFailure(t testing.TB, assertPromise func(t testing.TB)) {
	t.Helper()
	recorder := &failureRecorder{TB: t}
	var goroutine sync.WaitGroup
	goroutine.Go(func() { assertPromise(recorder) })
	goroutine.Wait()
	if !recorder.Failed() {
		t.Errorf("%s is marked as a known issue, but its promise held: remove the mark and its line in docs/known-issues.md", t.Name())
		return
	}
	t.Logf("known issue, failed as expected: %s", strings.Join(recorder.failures, "; "))
}

// failureRecorder collects failures instead of passing them to the embedded test.
type failureRecorder struct {
	testing.TB

	mu       sync.Mutex // Guards failures.
	failures []string
}

func (r *failureRecorder) Error(values ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.failures = append(r.failures, fmt.Sprint(values...))
}

func (r *failureRecorder) Failed() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.failures) > 0
}

func (r *failureRecorder) Errorf(format string, values ...any) {
	r.Error(fmt.Sprintf(format, values...))
}
func (r *failureRecorder) Fatalf(format string, values ...any) {
	r.Fatal(fmt.Sprintf(format, values...))
}
func (r *failureRecorder) Fail()    { r.Error("Fail was called") }
func (r *failureRecorder) FailNow() { r.Fatal("FailNow was called") }

func (r *failureRecorder) Fatal(values ...any) {
	r.Error(values...)
	runtime.Goexit()
}
