# A rolling restart concentrates streams on one server (open)

**Found by** an independent, model-run test of stream ownership. Twelve servers in two regions held 240 streams, and restarted one at a time. One server then held up to 111 streams, with a mean of 40, and another none. Without restarts, the maximum was 48. The disk rule allows twice the mean. Bytes were not measured.

**Cause**, from the code. `rankBackups` rotates a fixed list and ignores load, so all streams that skip a server choose its successor. Nothing moves streams to an empty server.

**Next step.** Order the partners by a hash of stream and server, and measure again. No fix has been tried.

**Test.** `TestRollingRestartLeavesNoServerAboveTwiceTheMeanStreamCount`, an expected failure. It applies the real ranking to a model of the restarts.
