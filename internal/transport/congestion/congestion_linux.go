package congestion

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// minLongRoundTrip separates paths between sites from those inside one. Below it, CUBIC carries 70 Mbit/s at 1% loss.
const minLongRoundTrip = 2 * time.Millisecond

// SetAlgorithm selects the algorithm of a TCP socket. It fails if the socket's route has a locked congctl attribute.
// After an error the socket keeps the host's default.
func SetAlgorithm(socket syscall.Conn, algorithm string) error {
	rawSocket, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := rawSocket.Control(func(descriptor uintptr) { err = setSocketOption(int(descriptor), algorithm) })
	return cmp.Or(controlErr, err)
}

// SetAlgorithmIfDistant is SetAlgorithm for a TCP connection whose round trip is at least minLongRoundTrip.
// Any other connection keeps its algorithm, as does one for which the kernel refuses this one.
// It returns a guard if the connection now has BBR, and otherwise nil.
func SetAlgorithmIfDistant(connection net.Conn, algorithm string) (guard *EstimateGuard) {
	socket, isSocket := connection.(syscall.Conn)
	if !isSocket || algorithm == "" {
		return nil
	}
	rawSocket, err := socket.SyscallConn()
	if err != nil {
		return nil
	}
	_ = rawSocket.Control(func(descriptor uintptr) { // The caller's next write reports a closed connection.
		info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		isDistant := err == nil && time.Duration(info.Min_rtt)*time.Microsecond >= minLongRoundTrip
		if isDistant && setSocketOption(int(descriptor), algorithm) == nil && algorithm == DefaultAlgorithm {
			guard = &EstimateGuard{socket: rawSocket}
		}
	})
	return guard
}

func (g *EstimateGuard) restartIfCollapsed(descriptor uintptr) {
	info, err := unix.GetsockoptTCPCCBBRInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CC_INFO)
	if err == nil && g.observeEstimate(uint64(info.Bw_hi)<<32|uint64(info.Bw_lo)) {
		// The kernel ignores a change to the current algorithm. Every kernel has Reno, and allows it.
		_ = setSocketOption(int(descriptor), "reno")
		_ = setSocketOption(int(descriptor), DefaultAlgorithm)
	}
}

// CheckAlgorithm returns the error that SetAlgorithm would.
func CheckAlgorithm(algorithm string) error {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("open a TCP socket: %w", err)
	}
	defer unix.Close(descriptor)
	return setSocketOption(descriptor, algorithm)
}

func setSocketOption(descriptor int, algorithm string) error {
	err := unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, algorithm)
	switch {
	case errors.Is(err, unix.ENOENT):
		err = fmt.Errorf("the kernel lacks it; run modprobe tcp_%s as root and restart the server", algorithm)
	case errors.Is(err, unix.EPERM):
		err = errors.New("it is restricted; add it to net.ipv4.tcp_allowed_congestion_control and restart the server")
	case err == nil:
		return nil
	}
	return fmt.Errorf("congestion-control %q is not in use, which slows viewers that lose packets: %w", algorithm, err)
}
