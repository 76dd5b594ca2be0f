//go:build !linux

package load

func requestHugePages([]byte) {}
