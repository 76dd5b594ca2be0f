package client

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"sync/atomic"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
)

// TestLongSegmentCrossesAShapedUplinkOnce runs itself in a network namespace whose loopback carries
// 8 Mbit/s. The send buffer takes the whole body at once, and needs 8 s to drain.
func TestLongSegmentCrossesAShapedUplinkOnce(t *testing.T) {
	const namespaceVariable = "BITLARK_TEST_SHAPED_LINK"
	if os.Getenv(namespaceVariable) == "" {
		t.Parallel()
		const shapeLink = "ip link set lo up mtu 1500 && tc qdisc add dev lo root tbf rate 8mbit burst 32k latency 1s" +
			" && echo 4096 8388608 16777216 >/proc/sys/net/ipv4/tcp_wmem"
		if output, err := exec.Command("unshare", "-rn", "sh", "-c", shapeLink).CombinedOutput(); err != nil {
			t.Skipf("cannot shape a network namespace: %v: %s", err, output)
		}
		command := exec.CommandContext(t.Context(), "unshare", "-rn", "sh", "-c", shapeLink+` && exec "$0" "$1"`, os.Args[0], "-test.run="+t.Name())
		command.Env = append(os.Environ(), namespaceVariable+"=1")
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, output)
		}
		return
	}
	var requestCount atomic.Int32
	handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		requestCount.Add(1)
		if _, err := io.Copy(io.Discard, request.Body); err == nil {
			api.WriteUploadResult(writer, api.UploadResult{Number: 1}, true)
		}
	})
	first, second := httptest.NewTLSServer(handler), httptest.NewTLSServer(handler)
	defer first.Close()
	defer second.Close()
	publisher, _ := NewPublisher(PublisherOptions{URLs: []string{first.URL, second.URL}, Stream: "a", Key: "k", Transport: first.Client().Transport})
	_, err := publisher.PublishSegment(t.Context(), Segment{Body: make([]byte, 7_500_000), Duration: 10 * time.Second})
	if err != nil || requestCount.Load() != 1 {
		t.Errorf("PublishSegment = %v after %d requests, expected success after 1", err, requestCount.Load())
	}
}
