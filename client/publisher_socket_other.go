//go:build !linux && !darwin

package client

// readSendCounter is constant on this system, where only reads of the body count as progress.
func readSendCounter(uintptr) int { return 0 }
