package testcluster

import (
	"debug/elf"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"slices"
	"syscall"
	"time"
)

// SuspendNode stops node id as a suspension of its machine does, until resume is called: its wall
// clock advances, and its monotonic clock does not. For that, resume moves the origin from which
// package time counts monotonic readings in the stopped process.
func (c *Cluster) SuspendNode(id string) (resume func()) {
	c.t.Helper()
	node := c.GetNode(id)
	executable, err := elf.Open(node.Argv[0])
	c.checkError(err)
	defer executable.Close()
	symbols, err := executable.Symbols()
	c.checkError(err)
	index := slices.IndexFunc(symbols, func(symbol elf.Symbol) bool { return symbol.Name == "time.startNano" })
	if index < 0 {
		c.t.Fatalf("%s has no symbol time.startNano", node.Argv[0])
	}
	c.SignalNode(id, syscall.SIGSTOP)
	address, suspendedAt := int64(symbols[index].Value), time.Now()
	return func() {
		memory, err := os.OpenFile(fmt.Sprintf("/proc/%d/mem", node.PID), os.O_RDWR, 0)
		c.checkError(err)
		defer memory.Close()
		var origin time.Duration
		c.checkError(binary.Read(io.NewSectionReader(memory, address, int64(binary.Size(origin))), binary.NativeEndian, &origin))
		c.checkError(binary.Write(io.NewOffsetWriter(memory, address), binary.NativeEndian, origin+time.Since(suspendedAt)))
		c.SignalNode(id, syscall.SIGCONT)
	}
}
