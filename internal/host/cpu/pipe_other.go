//go:build !linux

package cpu

import "syscall"

func readByte(descriptor uintptr) bool {
	_, err := syscall.Read(int(descriptor), make([]byte, 1))
	return err == nil
}

func writeByte(descriptor uintptr) bool {
	_, err := syscall.Write(int(descriptor), []byte{0})
	return err == nil
}
