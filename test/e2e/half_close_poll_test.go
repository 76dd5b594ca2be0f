package e2e

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/testkit/testcluster"
)

func TestHeldPollIsAnsweredAfterHalfClose(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Regions: 1, ServersPerRegion: 2, DirectoriesPerRegion: 1})
	startBroadcast(t, c, "chess", broadcastOptions{}).waitForCount(t, 1)
	link, _, _ := strings.Cut(strings.TrimPrefix(joinAt(t, c.Nodes[len(c.Nodes)-1].URL).Header.Get("Link"), "<"), ">")
	next, err := url.Parse(link)
	if err != nil {
		t.Fatal(err)
	}
	socket, err := net.Dial("tcp", next.Host)
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	// No segment follows this number, so the server holds the request until its 204.
	fmt.Fprintf(socket, "GET %s?after=1000000&token=%s HTTP/1.1\r\nHost: a\r\n\r\n", next.Path, next.Query().Get("token"))
	if err := socket.(*net.TCPConn).CloseWrite(); err != nil {
		t.Fatal(err)
	}
	_ = socket.SetDeadline(time.Now().Add(30 * time.Second)) // A failure appears in the read.
	response, err := http.ReadResponse(bufio.NewReader(socket), nil)
	if err != nil {
		t.Fatalf("the poll ended with %v, expected 204", err)
	}
	if response.Body.Close(); response.StatusCode != http.StatusNoContent {
		t.Errorf("the poll got status %d, expected 204", response.StatusCode)
	}
}
