//go:build !linux

package segmentlog

import "errors"

func (*osFile) evictPages(int64) {}

// ring exists only on Linux.
type ring struct{}

func openRing() *ring { return nil }

func (*ring) writeAndSync(int, [][]byte, int64) error { return errors.ErrUnsupported }

func (*ring) Close() {}
