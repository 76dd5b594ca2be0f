// Package directory is the service of a directory node. It feeds a placement.Policy with the reports of its region's
// servers and the summaries of other regions, redirects viewers, forwards uploads, and serves the admin API. All of
// its state is soft.
//
// # Forwarded requests
//
// A directory node forwards uploads, window fetches and DELETE .../live to the owner if it is in the region, or else
// to a reporting server by the stream's hash. It checks the stream key, buffers the body (docs/reference/limits.md),
// and tries up to three servers with one Bitlark-Request-Id, so the client gets 201 whichever saved it. Beyond 4,096
// uploads or 4,096 playback requests at once, or after 1.5 s without hearing a server or a region, it answers 503.
package directory
