package linksim

import "syscall"

// tuneSocket removes work of the real TCP stack that has no part in the model: pacing, and the
// bare acknowledgements at the start of a connection. Accepted sockets inherit both settings from
// their listener. A failure only costs CPU time.
func tuneSocket(descriptor uintptr) {
	_ = syscall.SetsockoptString(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_CONGESTION, "reno")
	_ = syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_QUICKACK, 0)
}
