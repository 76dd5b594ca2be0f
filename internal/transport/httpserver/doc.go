// Package httpserver runs the HTTP/1.1 servers of a node. It admits TLS handshakes, answers simple
// requests on shared workers, and passes any other connection to net/http.
//
// Unlike net/http it reuses a Request and its Header once the handler has returned, and a request's
// context may last as long as its connection.
//
// # Shared workers
//
// A GET, DELETE or OPTIONS without a body, which arrives in one read of at most 2 KiB, is answered by a shared worker.
// Its connection has no goroutine while it is idle or its live poll is held. Any other request passes its connection
// to net/http permanently. The handlers are the same, but each request then costs more. Performance (docs/performance.md)
// describes the write paths and their cost.
//
// # Restarts
//
// A server that had HTTPS viewers before its restart listens before it has registered, so that their handshakes
// overlap with its start. Until then it holds a resume for up to 2.1 s, and answers any other request with 503.
//
// docs/design/delivery.md describes the listen backlog and the connection limit.
package httpserver
