package cpu

import (
	"syscall"
	"unsafe"
)

func readByte(descriptor uintptr) bool  { return transferByte(syscall.SYS_READ, descriptor) }
func writeByte(descriptor uintptr) bool { return transferByte(syscall.SYS_WRITE, descriptor) }

// transferByte never blocks. Package rawsocket explains why it bypasses the scheduler.
func transferByte(call, descriptor uintptr) (isTransferred bool) {
	var signal byte
	_, _, errno := syscall.RawSyscall(call, descriptor, uintptr(unsafe.Pointer(&signal)), 1)
	return errno == 0
}
