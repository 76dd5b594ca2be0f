package node

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
)

func TestNodeThatRunsAgainAnswersPipelinedUploads(t *testing.T) {
	t.Parallel()
	checkPipelinedUploads(t, "User-Agent: Lavf")
	checkPipelinedUploads(t, "user-agent: Lavf")
	checkPipelinedUploads(t, "User-Agent: studio\r\nIcy-MetaData: 1")
}

func checkPipelinedUploads(t *testing.T, headers string) {
	t.Helper()
	frontend := NewFrontend()
	first := startTestRun(t, frontend, "first")
	connection, err := net.Dial("tcp", first.address)
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	requestStart := "PUT / HTTP/1.1\r\nHost: node\r\n" + headers + "\r\nContent-Length: 2\r\n"
	fmt.Fprint(connection, requestStart+"\r\na")
	<-first.hasRequest
	first.stopServices()
	if err := <-first.served; err != nil {
		t.Fatal(err)
	}
	first.requests.endRun(true)
	startTestRun(t, frontend, "second")
	fmt.Fprint(connection, "b"+requestStart+"Connection: close\r\n\r\ncd")
	responses, err := io.ReadAll(connection)
	if !strings.HasSuffix(string(responses), ":cd") {
		t.Errorf("responses = %q with error %v, expected one to the second request", responses, err)
	}
}
