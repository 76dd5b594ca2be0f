package rawsocket

import (
	"cmp"
	"fmt"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Epoll is an edge-triggered epoll instance. One goroutine at a time may receive its events.
type Epoll struct {
	file   *os.File
	raw    syscall.RawConn
	events [256]unix.EpollEvent
}

// NewEpoll returns an instance for WatchEvents if isWatched is true. Otherwise its events wake no
// thread, and wait for DrainEvents.
func NewEpoll(isWatched bool) (*Epoll, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create an epoll instance: %w", err)
	}
	_ = unix.SetNonblock(descriptor, isWatched) // It fails only for an invalid descriptor.
	file := os.NewFile(uintptr(descriptor), "epoll")
	raw, _ := file.SyscallConn() // It fails only for a nil file.
	return &Epoll{file: file, raw: raw}, nil
}

// SetEvents applies the epoll_ctl operation to descriptor. Its events have id in their Fd field.
func (e *Epoll) SetEvents(operation int, descriptor uintptr, events uint32, id int32) (err error) {
	closedErr := e.raw.Control(func(epoll uintptr) {
		err = unix.EpollCtl(int(epoll), operation, int(descriptor), &unix.EpollEvent{Events: events | unix.EPOLLET, Fd: id})
	})
	return cmp.Or(closedErr, os.NewSyscallError("epoll_ctl", err))
}

// WatchEvents passes all events to handle, until Close.
func (e *Epoll) WatchEvents(handle func([]unix.EpollEvent)) {
	_ = e.raw.Read(func(epoll uintptr) (isDone bool) { // It fails only after Close.
		e.readEvents(epoll, handle)
		return false
	})
}

// DrainEvents passes the pending events to handle. After Close there are none.
func (e *Epoll) DrainEvents(handle func([]unix.EpollEvent)) {
	_ = e.raw.Control(func(epoll uintptr) { e.readEvents(epoll, handle) })
}

func (e *Epoll) readEvents(epoll uintptr, handle func([]unix.EpollEvent)) {
	for {
		eventCount, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, epoll, uintptr(unsafe.Pointer(&e.events[0])), uintptr(len(e.events)), 0, 0, 0)
		handle(e.events[:max(int(eventCount), 0)])
		if int(eventCount) < len(e.events) && errno != unix.EINTR {
			return
		}
	}
}

// Close releases the instance. It may be called repeatedly.
func (e *Epoll) Close() { e.file.Close() }
