# A Go viewer that joins during a broadcast's first segment reports timeouts

**Found by** an independent, model-run test of parts, as a lead. **Reproduced, and open.**

**How it showed.** On a healthy cluster of three servers, a broadcast had one saved part. Each of ten viewers, with or without `OnPart`, passed two or three `ErrStalled` to `OnRetry`
within 1.3 s, and asked other nodes. The eight whose segment became whole, after 1 to 8 s, got it by the time its last part was acknowledged. Viewers that had a segment reported nothing in a silence of 28 s.

**Cause, by reading.** A server holds a join until a segment is whole. The viewer gives a candidate's response 400 ms, because a paused node also accepts connections.

**Fix.** None was tried. A longer timeout would delay every join at a paused node.

**Test.** `TestViewerThatJoinsDuringTheFirstSegmentReportsNoTimeout` is an expected failure.
