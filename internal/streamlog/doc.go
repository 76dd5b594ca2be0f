// Package streamlog saves uploaded segments and parts on two servers, numbers them, and serves the window.
//
// Package ownership makes every decision, and package segmentlog stores. This package does their I/O: Service implements
// ingest.Publisher by forwarding each upload to the stream's owner (forward.go), answers for its own state (holder.go), and
// reads from whichever server stores a segment (read.go). A read reports absence only with proof from both holders or the record.
//
// The node runs one event at a time, by priority (eventqueue.go). A server without spare time starts no broadcast (overload.go),
// nor does one whose viewers need the link (linkbudget.go). The former passes ffmpeg's start to another server (delegation.go).
package streamlog
