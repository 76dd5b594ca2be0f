# An SRT caller that had given up blocked its own reconnect

**Found by** an independent, model-run test of the ingress. etcd paused for 5 s, and the caller exited after its connect timeout of 3 s. Its reconnect was refused as another encoder.

**Cause.** The ingress sent heartbeats until the first frame was due, without any packet from the caller. Unlike TCP, SRT does not report that exit.

**Fix.** Before the first frame, a heartbeat needs a datagram from the last second. A running caller answers an acknowledgement every 500 ms. That also covers a caller that exits after the handshake.

**Cost.** One small allocation for each 10 ms in which a connection receives datagrams.

**Tests.** `TestOnlyAResponsiveEncoderHoldsTheStreamBeforeItsFirstFrame`, `TestCallerWithoutMediaIsResponsiveWhileItAnswers`.
