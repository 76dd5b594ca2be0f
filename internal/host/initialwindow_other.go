//go:build !linux

package host

// ReadInitialWindow returns 0, because only Linux has this setting.
func ReadInitialWindow() int { return 0 }
