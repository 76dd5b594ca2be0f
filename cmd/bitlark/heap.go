package main

import "runtime"

// directoryBallastBytes is the least allocation between two garbage collections of a directory node. With a heap of
// 4 MB, a hot stream caused two a second, and they set the p99 of its lookups (journal/public-lookups.md).
const directoryBallastBytes = 32 << 20

// allocateBallast raises the live heap by size until release is called. Its pages are never touched.
func allocateBallast(size int) (release func()) {
	ballast := make([]byte, size)
	return func() { runtime.KeepAlive(ballast) }
}
