// Package ports picks free loopback ports for child processes.
package ports

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
)

// Ports come from below Linux's ephemeral range, so no outgoing connection takes the port of a
// child that is restarting.
const (
	firstPort  = 16384
	blockSize  = 32
	blockCount = 512
)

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
	for _, block := range rand.Perm(blockCount) {
		lockPort := firstPort + block*blockSize
		if listener, err := net.Listen("tcp", FormatLoopbackAddress(lockPort)); err == nil {
			a.blockLocks = append(a.blockLocks, listener)
			for offset := 1; offset < blockSize; offset++ {
				a.freePorts = append(a.freePorts, lockPort+offset)
			}
			return nil
		}
	}
	return fmt.Errorf("no free loopback port from %d to %d", firstPort, firstPort+blockCount*blockSize-1)
}
