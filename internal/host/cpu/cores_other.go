//go:build !linux

package cpu

func readCoreTimes() coreTimes { return coreTimes{} }
