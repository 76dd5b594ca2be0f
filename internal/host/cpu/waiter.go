package cpu

import (
	"cmp"
	"fmt"
	"os"
	"syscall"
)

// Waiter is used by one goroutine at a time.
type Waiter struct {
	reader, writer       *os.File
	rawReader, rawWriter syscall.RawConn
}

// NewWaiter returns a Waiter that the caller must close.
func NewWaiter() (*Waiter, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, fmt.Errorf("open a pipe: %w", err)
	}
	rawReader, _ := reader.SyscallConn() // It fails only for a nil file.
	rawWriter, _ := writer.SyscallConn()
	return &Waiter{reader, writer, rawReader, rawWriter}, nil
}

// WaitForProcessor returns after the scheduler's next poll of the network.
func (w *Waiter) WaitForProcessor() error {
	var writeErr error
	isSignaled := false
	// The pipe becomes readable only after the poller has been armed, so the goroutine always parks.
	err := w.rawReader.Read(func(descriptor uintptr) (isDone bool) {
		if isSignaled {
			return readByte(descriptor)
		}
		isSignaled, writeErr = true, w.rawWriter.Write(writeByte)
		return writeErr != nil
	})
	return cmp.Or(err, writeErr)
}

// Close ends a running WaitForProcessor with an error.
func (w *Waiter) Close() {
	w.reader.Close()
	w.writer.Close()
}
