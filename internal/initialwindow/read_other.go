//go:build !linux

package initialwindow

// ReadPackets returns 0, because only Linux has this setting.
func ReadPackets() int { return 0 }
