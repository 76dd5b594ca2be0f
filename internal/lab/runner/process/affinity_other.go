//go:build !linux

package process

func moveToOwnCores(int) {}
