package httpserver

import (
	"fmt"
	"io"
	"net/http"
	"strconv"
	"testing"
	"time"
)

type measuredTransfer struct {
	receivedBytes int
	transferTime  time.Duration
	isIncomplete  bool
}

type transferRecorder chan measuredTransfer

func (r transferRecorder) RecordTransfer(receivedBytes int, transferTime time.Duration, isIncomplete bool) {
	r <- measuredTransfer{receivedBytes, transferTime, isIncomplete}
}

// requestWatchedBody returns a response whose body exceeds a receive buffer, and fits a send buffer.
// The channel is closed when the server has ended the connection.
func requestWatchedBody(t *testing.T, scheme string, closesConnection bool, timeout time.Duration) (*http.Response, transferRecorder, <-chan struct{}) {
	body, transfers := make([]byte, 400_000), make(transferRecorder, 2)
	ended := make(chan (<-chan struct{}), 1)
	server := startServer(t, scheme, func(writer http.ResponseWriter, request *http.Request) {
		ended <- getConnection(request.Context()).ctx.Done()
		WatchBody(request.Context(), len(body), time.Now().Add(timeout), transfers)
		writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
		_, _ = writer.Write(body)
	})
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, server.url, nil)
	request.Close = closesConnection
	response, err := server.client.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { response.Body.Close() })
	return response, transfers, <-ended
}

func TestOnlyAnUnacknowledgedBodyIsResetAtItsDeadline(t *testing.T) {
	const timeout = 2 * time.Second
	for _, scheme := range []string{"http", "https"} {
		for _, closesConnection := range []bool{false, true} {
			t.Run(fmt.Sprint(scheme, ", close ", closesConnection), func(t *testing.T) {
				t.Parallel()
				stalled, stalledTransfers, stalledEnded := requestWatchedBody(t, scheme, closesConnection, timeout)
				prompt, promptTransfers, _ := requestWatchedBody(t, scheme, closesConnection, timeout)
				size, err := io.Copy(io.Discard, prompt.Body)
				if actual := <-promptTransfers; err != nil || actual.isIncomplete || actual.receivedBytes != int(size) || actual.transferTime >= timeout {
					t.Errorf("prompt reader: %+v, %v; expected the whole body, and a time without the idle part", actual, err)
				}
				if early := <-stalledTransfers; !early.isIncomplete || early.transferTime >= timeout {
					t.Errorf("stalled reader: first measurement %+v, expected an incomplete body before the deadline", early)
				}
				actual := <-stalledTransfers
				<-stalledEnded // The measurement precedes the reset, and a read between the two would get the whole body.
				if _, err = io.Copy(io.Discard, stalled.Body); err == nil || !actual.isIncomplete || actual.receivedBytes >= int(size) || actual.transferTime < timeout/2 {
					t.Errorf("stalled reader: %+v, %v; expected a reset after a part of the body", actual, err)
				}
			})
		}
	}
}
