package client

import "golang.org/x/sys/unix"

// readSendCounter returns a value that changes when the peer of a TCP socket acknowledges data.
// It counts selective acknowledgements too, so it also changes during the recovery from a loss.
func readSendCounter(descriptor uintptr) int {
	info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	return int(info.Delivered)
}
