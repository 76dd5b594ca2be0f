//go:build !linux

package linksim

func tuneSocket(uintptr) {}
