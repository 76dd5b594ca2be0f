// Package congestion selects TCP's congestion control, on Linux.
//
// CUBIC takes each lost packet for congestion, so on a long path with random loss it is slower than playback. BBR is not,
// but every 10 s it nearly stops for 200 ms to measure the round trip. So viewers always get BBR, and
// other senders only on a long path (journal/congestion-control.md).
package congestion

// DefaultAlgorithm is the kernel's name of BBR.
const DefaultAlgorithm = "bbr"
