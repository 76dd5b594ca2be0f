package httpserver

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/testkit/testwait"
)

func sendRequest(server *testServer, transport *http.Transport) error {
	response, err := (&http.Client{Transport: transport}).Get(server.url)
	if err != nil {
		return err
	}
	return response.Body.Close()
}

func TestConnectionAboveTheLimitIsClosed(t *testing.T) {
	server := startLimitedServer(t, "http", &ConnectionTable{maxCount: 1, minIdleTime: time.Hour}, func(http.ResponseWriter, *http.Request) {})
	first, second := &http.Transport{}, &http.Transport{}
	if err := sendRequest(server, first); err != nil {
		t.Fatal(err)
	}
	if sendRequest(server, second) == nil {
		t.Error("the second connection was served, expected it to be closed")
	}
	if err := sendRequest(server, first); err != nil {
		t.Errorf("the first connection was disturbed: %v", err)
	}
	first.CloseIdleConnections()
	testwait.WaitUntil(t, 10*time.Second, func() error { return sendRequest(server, second) })
}

func TestIdleConnectionsDoNotBlockNewOnes(t *testing.T) {
	server := startLimitedServer(t, "http", &ConnectionTable{maxCount: 2}, func(http.ResponseWriter, *http.Request) {})
	for range 6 {
		testwait.WaitUntil(t, 10*time.Second, func() error { return sendRequest(server, &http.Transport{}) })
	}
}

func TestTableReplacesUnusedConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := &ConnectionTable{maxCount: 3, minIdleTime: time.Second}
		active, idle, silent := new(connection), new(connection), new(connection)
		for _, added := range []*connection{active, idle, silent} {
			if table.IsFull() || table.addConnection(added) != nil {
				t.Fatal("the table is full below its limit")
			}
		}
		table.setState(active, stateActive)
		table.setState(idle, stateIdle)
		if !table.IsFull() || table.addConnection(new(connection)) != silent {
			t.Error("before minIdleTime, expected a full table that replaces the connection without a request")
		}
		time.Sleep(time.Second)
		if table.IsFull() || table.addConnection(new(connection)) != idle {
			t.Error("after minIdleTime, expected the idle connection to be replaced")
		}
	})
}
