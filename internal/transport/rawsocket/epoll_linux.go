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
		event := unix.EpollEvent{Events: events | unix.EPOLLET, Fd: id}
		if _, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_CTL, epoll, uintptr(operation), descriptor, uintptr(unsafe.Pointer(&event)), 0, 0); errno != 0 {
			err = errno
		}
	})
	return cmp.Or(closedErr, os.NewSyscallError("epoll_ctl", err))
}

// SetNestedEvents is SetEvents for another instance, which is readable while it has events.
func (e *Epoll) SetNestedEvents(operation int, nested *Epoll, events uint32) (err error) {
	closedErr := nested.raw.Control(func(descriptor uintptr) { err = e.SetEvents(operation, descriptor, events, 0) })
	return cmp.Or(closedErr, err)
}

// WatchUntil calls isDone after each batch of events, until that returns true. It returns false after Close.
func (e *Epoll) WatchUntil(isDone func() bool) bool {
	return e.raw.Read(func(epoll uintptr) bool {
		eventCount := 0
		e.readEvents(epoll, func(events []unix.EpollEvent) { eventCount += len(events) })
		return eventCount > 0 && isDone()
	}) == nil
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
