package httpserver

import (
	"slices"
	"testing"
)

func TestSecondaryTableBorrowsUnusedFilesAndReturnsThem(t *testing.T) {
	const maxCount, ownCount = 140, 10
	primary := &ConnectionTable{maxCount: maxCount}
	secondary := primary.NewSecondaryTable()
	fillTable := func(table *ConnectionTable) (added []*connection) {
		for {
			c := &connection{}
			if table.addConnection(c) != nil {
				return added
			}
			table.setState(c, stateActive)
			added = append(added, c)
		}
	}
	borrowers := fillTable(secondary)
	if expected := ownCount + maxCount/2; len(borrowers) != expected {
		t.Fatalf("%d secondary connections beside an empty table, expected %d", len(borrowers), expected)
	}
	if actual := len(fillTable(primary)); actual != maxCount/2 || !primary.IsFull() {
		t.Fatalf("%d primary connections during the loan, expected a full table of %d", actual, maxCount/2)
	}
	for index, c := range borrowers {
		if !secondary.setState(c, stateIdle) {
			t.Fatalf("secondary connection %d is closed after its response, although no newcomer needs its file", index)
		}
	}
	for range maxCount / 2 {
		added := &connection{}
		if evicted := primary.addConnection(added); !slices.Contains(borrowers, evicted) {
			t.Fatal("a primary connection has replaced no idle secondary one")
		}
		primary.setState(added, stateActive)
	}
	fillTable(primary)
	if primary.countConnections() != maxCount || secondary.countConnections() != ownCount {
		t.Errorf("%d primary and %d secondary connections, expected %d and %d",
			primary.countConnections(), secondary.countConnections(), maxCount, ownCount)
	}
}

func TestOneAddressAtSecondaryTableKeepsNoFileThatPrimaryNeeds(t *testing.T) {
	for _, state := range []connectionState{stateNew, stateIdle, stateActive} {
		public := newShareTestServer()
		public.Connections.maxCount = 280
		priority := &server{Options: Options{Connections: public.Connections.NewSecondaryTable()}}
		upload, _ := priority.addTestConnection(otherAddress, stateActive)
		for range public.Connections.maxCount {
			priority.addTestConnection(busyAddress, state)
		}
		for index := range public.Connections.maxCount {
			if index < public.Connections.maxCount*9/10 && public.Connections.IsFull() {
				t.Fatalf("state %d: the primary table is full with %d connections", state, index)
			}
			if _, evicted := public.addTestConnection(proxyAddress, stateActive); evicted != nil && evicted.server == public {
				t.Fatalf("state %d: primary connection %d has replaced another of its table", state, index)
			}
			priority.addTestConnection(busyAddress, state)
		}
		if actual, expected := priority.Connections.countConnections(), priority.Connections.maxCount; actual != expected {
			t.Errorf("state %d: %d secondary connections, expected %d", state, actual, expected)
		}
		if upload.entry.state == stateClosed {
			t.Errorf("state %d: the request of another address was closed", state)
		}
	}
}
