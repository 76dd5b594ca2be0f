package httpserver

import "testing"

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
	for range maxCount {
		for _, c := range borrowers {
			if !secondary.setState(c, stateIdle) {
				secondary.setState(c, stateClosed)
			}
		}
		fillTable(primary)
	}
	if primary.countConnections() != maxCount || secondary.countConnections() != ownCount {
		t.Errorf("%d primary and %d secondary connections, expected %d and %d",
			primary.countConnections(), secondary.countConnections(), maxCount, ownCount)
	}
}
