//go:build !race

package rawsocket

import "testing"

func TestReadAndWriteAllocateNothing(t *testing.T) {
	dialed, accepted, stop, err := connectSockets()
	if err != nil {
		t.Fatal(err)
	}
	defer stop()
	buffer := make([]byte, 1)
	actual := testing.AllocsPerRun(100, func() {
		if _, err := dialed.Write(buffer); err != nil {
			t.Fatal(err)
		}
		if _, err := accepted.Read(buffer); err != nil {
			t.Fatal(err)
		}
	})
	if actual > 0 {
		t.Errorf("a write and a read have %v allocations, expected 0", actual)
	}
}
