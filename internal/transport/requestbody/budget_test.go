package requestbody

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"
)

// pipeUpload is an upload whose body the test writes.
type pipeUpload struct {
	*httptest.ResponseRecorder
	sender, receiver net.Conn
	result           chan error
}

func (p *pipeUpload) SetReadDeadline(deadline time.Time) error {
	return p.receiver.SetReadDeadline(deadline)
}

func startPipeUpload(t *testing.T, upload *Upload, contentLength int64) *pipeUpload {
	p := &pipeUpload{ResponseRecorder: httptest.NewRecorder(), result: make(chan error, 1)}
	p.sender, p.receiver = net.Pipe()
	t.Cleanup(func() { p.sender.Close() })
	go func() {
		defer upload.Close()
		_, err := upload.ReadBody(p, &http.Request{Body: p.receiver, ContentLength: contentLength}, minBodyLimitBytes)
		p.result <- err
	}()
	time.Sleep(time.Millisecond)
	return p
}

func countRunning(uploads []*pipeUpload) (runningCount int) {
	for _, upload := range uploads {
		runningCount += 1 - len(upload.result)
	}
	return runningCount
}

func TestStalledUploadsYieldToOneThatProgresses(t *testing.T) {
	for contentLength, expected := range map[int64]int{minBodyLimitBytes: streamBodyCount, 1000: maxStreamUploadCount, -1: maxStreamUploadCount} {
		synctest.Test(t, func(t *testing.T) {
			budget := NewBudget(minBodyLimitBytes)
			uploads := []*pipeUpload{startPipeUpload(t, budget.BeginUpload("show", "key"), contentLength)}
			for range expected + 3 {
				if _, err := io.WriteString(uploads[0].sender, "x"); err != nil {
					t.Fatal(err)
				}
				time.Sleep(time.Millisecond)
				uploads = append(uploads, startPipeUpload(t, budget.BeginUpload("show", "key"), contentLength))
			}
			if actual := countRunning(uploads); actual != expected || countRunning([]*pipeUpload{uploads[0], uploads[len(uploads)-1]}) != 2 {
				t.Errorf("%d uploads of length %d run, expected %d that include the progressing and the newest one", actual, contentLength, expected)
			}
			time.Sleep(readTimeout)
			synctest.Wait()
			if len(budget.verified.accounts) != 0 || budget.verified.usedBytes != 0 {
				t.Errorf("pool after the read timeout = %+v, expected it empty", budget.verified)
			}
		})
	}
}

func TestFullNodeAbortsAnUploadOfTheLargestStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bodyBytes, fittingCount = 1 << 20, 4
		budget := NewBudget(minBodyLimitBytes)
		budget.verified.limitBytes = fittingCount * (bodyBytes + 1 + requestOverheadBytes)
		var stalled []*pipeUpload
		for index := range 2 * fittingCount {
			stalled = append(stalled, startPipeUpload(t, budget.BeginUpload(fmt.Sprint(index), "key"), bodyBytes))
		}
		startPipeUpload(t, budget.newUpload(&budget.unverified, "0", "other"), 1000)
		if actual := countRunning(stalled); actual != fittingCount {
			t.Errorf("%d uploads run, expected %d", actual, fittingCount)
		}
		small := startPipeUpload(t, budget.BeginUpload("small", "key"), 1000)
		if actual := countRunning(stalled); actual != fittingCount-1 || len(small.result) != 0 {
			t.Errorf("%d stalled uploads run, expected %d and the small upload", actual, fittingCount-1)
		}
	})
}
