package delivery

// ClientPolicy describes how the clients of a playback protocol behave. The package of the protocol supplies it.
// The zero value describes a client of api.RouteLive, which sends one request at a time and follows the Link of each response.
type ClientPolicy struct {
	// KeepsToken is true if the client has one URL, and so one token, for a whole session. Its requests overlap, and it
	// may send each one to its first server.
	KeepsToken bool
	// NamesContent is true if each URL names its rendition and its segment. The server then substitutes no other rendition,
	// and the window of an ended broadcast is an answer.
	NamesContent bool
	// NeedsPredecessors is true if the client starts before the newest segment.
	NeedsPredecessors bool
}
