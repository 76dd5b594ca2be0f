// Package testwait polls a condition in tests.
package testwait

import (
	"testing"
	"time"
)

const pollInterval = 20 * time.Millisecond

// WaitUntil calls checkCondition until it returns nil. After timeout it fails the test with the
// last error.
func WaitUntil(t testing.TB, timeout time.Duration, checkCondition func() error) {
	t.Helper()
	deadline := time.Now().Add(timeout)
	for {
		err := checkCondition()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("condition not met within %v: %v", timeout, err)
		}
		time.Sleep(pollInterval)
	}
}
