// Package ports picks free loopback ports for child processes.
package ports

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
)

const (
	blockSize = 32
	// minBlockCount leaves room for the largest development cluster.
	minBlockCount = 128
	lastPort      = 65535
	// Ports from fallbackFirstPort are used only if the ephemeral range leaves too few from firstPort.
	firstPort         = 16384
	fallbackFirstPort = 8192

	ephemeralRangePath = "/proc/sys/net/ipv4/ip_local_port_range"
)

// portRange includes both of its ends.
type portRange struct{ first, last int }

// Allocator hands out ports in blocks. It listens on the first port of each of its blocks until
// Close, which keeps the Allocators of other processes out. The zero value is ready for use.
type Allocator struct {
	blockLocks []net.Listener
	freePorts  []int
}

// AllocateAddress returns a free address on 127.0.0.1.
func (a *Allocator) AllocateAddress() (string, error) {
	for {
		if len(a.freePorts) == 0 {
			if err := a.lockBlock(); err != nil {
				return "", err
			}
		}
		address := FormatLoopbackAddress(a.freePorts[0])
		a.freePorts = a.freePorts[1:]
		if listener, err := net.Listen("tcp", address); err == nil {
			return address, listener.Close()
		}
	}
}

// Close releases the blocks.
func (a *Allocator) Close() {
	for _, listener := range a.blockLocks {
		listener.Close()
	}
}

// FormatLoopbackAddress returns the address of port on 127.0.0.1.
func FormatLoopbackAddress(port int) string {
	return net.JoinHostPort("127.0.0.1", strconv.Itoa(port))
}

func (a *Allocator) lockBlock() error {
	lockPorts := listLockPorts(readEphemeralRange())
	for _, index := range rand.Perm(len(lockPorts)) {
		lockPort := lockPorts[index]
		if listener, err := net.Listen("tcp", FormatLoopbackAddress(lockPort)); err == nil {
			a.blockLocks = append(a.blockLocks, listener)
			for offset := 1; offset < blockSize; offset++ {
				a.freePorts = append(a.freePorts, lockPort+offset)
			}
			return nil
		}
	}
	return fmt.Errorf("no free loopback port from %d to %d", lockPorts[0], lockPorts[len(lockPorts)-1]+blockSize-1)
}

// listLockPorts returns the first port of each block outside the ephemeral range, so that no
// outgoing connection takes the port of a child that is restarting. If the range leaves too few,
// it returns all blocks.
func listLockPorts(ephemeral portRange) []int {
	listOutside := func(first int, excluded portRange) (lockPorts []int) {
		for port := first; port <= lastPort; port += blockSize {
			if port+blockSize <= excluded.first || port > excluded.last {
				lockPorts = append(lockPorts, port)
			}
		}
		return lockPorts
	}
	for _, first := range []int{firstPort, fallbackFirstPort} {
		if lockPorts := listOutside(first, ephemeral); len(lockPorts) >= minBlockCount {
			return lockPorts
		}
	}
	return listOutside(firstPort, portRange{})
}

// readEphemeralRange returns the ports that the kernel gives to outgoing connections. Without
// Linux's setting, it returns a range that covers the defaults of the common systems.
func readEphemeralRange() portRange {
	var ephemeral portRange
	text, _ := os.ReadFile(ephemeralRangePath) // After an error, text is empty.
	if _, err := fmt.Sscan(string(text), &ephemeral.first, &ephemeral.last); err != nil {
		return portRange{32768, lastPort}
	}
	return ephemeral
}
