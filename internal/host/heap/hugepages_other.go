//go:build !linux

package heap

// RequestHugePages does nothing.
func RequestHugePages([]byte) {}
