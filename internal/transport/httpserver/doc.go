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
// to net/http permanently. The handlers are the same, but each request then costs more.
//
// # Restarts
//
// A server that had HTTPS viewers before its restart listens before it has registered, so that their handshakes
// overlap with its start. Until then it holds a resume for up to 2.1 s, and answers any other request with 503.
//
// # Limits
//
// TLS handshakes wait in the kernel's listen backlog, in order of arrival and without a timeout, so one that its client
// has closed costs no cryptography. The backlog holds 512 for each processor, up to net.core.somaxconn. The priority
// listener has its own backlog, and no limit on handshakes. It may use 1/16 of the open files, and half of those that
// the public listener does not need. When that is full, each of its new connections recalls one, unless all are in use.
//
// At 7/8 of the limit of open files, a new connection replaces the one that has been idle for longest, which on a
// server must be 10 s. Otherwise it replaces one of the client that exceeds its allowance by most (package fairshare), even
// in a request. An address has a second allowance for connections that have sent no request. If there are over twice as many of those
// as connections above allowances, the oldest is replaced instead. Either may be itself. The connections of admitted viewers and of trusted
// proxies count against no client, and those of uploads against their stream. A server gets no redirects while under 1/32 of its
// connections are free or replaceable.
//
// The write of a live body may take 15 s, and that of a window body 60 s. At shutdown, running requests get 3 s.
package httpserver
