// Package congestion selects TCP's congestion control, on Linux.
//
// CUBIC takes each lost packet for congestion, so on a long path with random loss it is slower than playback. BBR is not,
// but every 10 s it nearly stops for 200 ms to measure the round trip, and it sets a timer for each burst, which doubles a
// server's CPU time on a short path. So only a long path gets BBR (journal/congestion-control.md, journal/pacing-cost.md).
package congestion

// DefaultAlgorithm is the kernel's name of BBR.
const DefaultAlgorithm = "bbr"
