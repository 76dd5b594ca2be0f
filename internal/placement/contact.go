package placement

// Contact is what a server knows about the messages of its region's directory nodes.
type Contact uint8

// States of a Contact.
const (
	ContactIntact Contact = iota
	// ContactNoHeartbeats means that the directory nodes are down, or that the server is cut off.
	ContactNoHeartbeats
	// ContactNoReports means that the directory nodes run, and do not hear the server.
	ContactNoReports
	// ContactNoSummaries means that they hear none of two or more other regions.
	ContactNoSummaries
)
