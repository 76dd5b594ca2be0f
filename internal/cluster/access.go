package cluster

// AccessVersion orders the admin calls that have made one stream private or public, and is odd after a call that has
// made it private. Two copies therefore merge by their maximum. It is 0 before the first call.
type AccessVersion uint64

// IsPrivate reports whether the call of v has made the stream private.
func (v AccessVersion) IsPrivate() bool { return v&1 == 1 }
