# Ambiguous framing kept its connection, and cookies cost a goroutine

**Framing.** RFC 9112, section 6.1, requires a close after a request with both `Transfer-Encoding` and `Content-Length`, or with the former in HTTP/1.0.
net/http deletes the field that it ignores, so a handler cannot tell.

| Option | Result |
|---|---|
| Close after every chunked request | Three lines, but a publisher that streams its bodies pays a handshake and slow start for each segment |
| Keep the bytes of each request's head | Pipelining and net/http's read-ahead hide where a head starts |
| **Scan the starts of all lines of the connection** | Chosen. It misses no field, and a false match only closes a connection |

**Cookies.** The shared workers took only a request of up to 2 KiB that arrived in one read. A larger buffer is not enough: a 2 KiB request is two packets, and
may be two TLS records. An incomplete request now waits in its connection, under the header timeout. The 16 KiB buffer belongs to the worker, so an idle viewer
needs none. `bitlark_http_fallback_connections_total` counts the connections that still leave.
