// Package notify provides the non-blocking operations on channels that carry no data.
package notify

// IsClosed reports whether channel, on which nothing is ever sent, has been closed.
func IsClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// SendSignal wakes the receiver of channel, which has capacity 1. Signals that are sent before
// the receiver wakes count as one.
func SendSignal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
