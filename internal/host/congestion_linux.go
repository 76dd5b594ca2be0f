package host

import (
	"cmp"
	"errors"
	"fmt"
	"syscall"

	"golang.org/x/sys/unix"
)

// SetCongestionControl selects the algorithm of a TCP socket. The connections of a listener inherit it, unless
// their route has a congctl attribute. After an error the socket keeps the host's default.
func SetCongestionControl(socket syscall.Conn, algorithm string) error {
	rawSocket, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := rawSocket.Control(func(descriptor uintptr) { err = setAlgorithm(int(descriptor), algorithm) })
	return cmp.Or(controlErr, err)
}

// CheckCongestionControl returns the error that SetCongestionControl would.
func CheckCongestionControl(algorithm string) error {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("open a TCP socket: %w", err)
	}
	defer unix.Close(descriptor)
	return setAlgorithm(descriptor, algorithm)
}

func setAlgorithm(descriptor int, algorithm string) error {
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
