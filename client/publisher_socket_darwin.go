package client

import "golang.org/x/sys/unix"

// readSendCounter returns a value that changes when the peer of a TCP socket acknowledges data.
func readSendCounter(descriptor uintptr) int {
	bufferedBytes, _ := unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_NWRITE) // An error is no progress.
	return bufferedBytes
}
