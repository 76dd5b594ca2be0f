# A metadata node sometimes exited with 1 after SIGTERM

**Found by** a model-run test, once. A loop that stopped three members at random times then showed it in 1 of 1,250 stops.

**How it showed.** The node printed "serve HTTP: use of closed network connection". etcd had shut down cleanly.

**Cause.** The stop closes the listener of `/healthz` and cancels the context of its HTTP server, in either order. If the accept failed in between, the server took that for a failure.
The check of members before raft messages had been suspected, and is unrelated.

**Fix.** An error that follows the stop is ignored, as servers and directory nodes already did.

**Cost.** None.

**Test.** `TestMetadataNodeReportsItsClosedListenerOnlyWithoutAStop`.
