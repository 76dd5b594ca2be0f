// Package memfs is an in-memory segmentlog.FS that simulates power loss and disk errors.
package memfs
