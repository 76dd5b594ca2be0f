# The documents contradicted the product

**Found by** an independent, model-run comparison of the documents with each other and with the product, at 074a7c2.

| The documents said | The product did | Fix |
|---|---|---|
| Headers above 16 KiB get 431 | It accepted 20,000 bytes, because `net/http` adds 4 KiB to its limit and may have buffered 4 KiB more | The server measures the parsed request: `TestHeaderLimitIsExact` |
| Headers must arrive within 10 s | It accepted 18 s. `net/http` started its own 10 s when it took over a connection | The first request keeps the deadline of its connection: `TestLateFirstByteDoesNotExtendTheHeaderTimeout` |
| The Go client depends on no other module | It imports `golang.org/x/sys` for a socket call | The document was corrected |
| At `hops=3` a server does not redirect | A planned move did | [The request is served](bug-switch-gives-up-slot.md) |
| The second copy is in another region; an upload continues while its bytes move; a fetch gets 410 after 5 minutes | It uses the same region if no other has a server, ends an upload after 30 s, and keeps a segment for at least 315 s. Other pages said so | The documents were corrected |

Keeping a connection in the state "new" until its headers are complete would have needed no timer. It was rejected, because a stopping node closes such
connections, and so would lose an upload that has just arrived. The cost is one timer for each connection that starts with an upload or a long request.
