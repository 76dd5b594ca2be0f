package rawsocket

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestHasEventReportsOnlyRequestedEventsAndHangUps(t *testing.T) {
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(sockets[0])
	expectEvent := func(state string, events int16, expected bool) {
		if actual := HasEvent(uintptr(sockets[0]), events); actual != expected {
			t.Errorf("HasEvent(%#x) of the %s socket = %t, expected %t", events, state, actual, expected)
		}
	}
	defer unix.Close(sockets[1])
	expectEvent("open", unix.POLLRDHUP, false)
	if err := unix.Shutdown(sockets[1], unix.SHUT_WR); err != nil {
		t.Fatal(err)
	}
	expectEvent("half-closed", unix.POLLRDHUP, true)
	expectEvent("half-closed", 0, false)
	if err := unix.Shutdown(sockets[1], unix.SHUT_RD); err != nil {
		t.Fatal(err)
	}
	expectEvent("closed", 0, true)
}
