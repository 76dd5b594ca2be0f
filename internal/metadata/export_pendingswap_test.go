package metadata

// PendingSwap lets a test store one as a node that has stopped would have.
type PendingSwap = pendingSwap
