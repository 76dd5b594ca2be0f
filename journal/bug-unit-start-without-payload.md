# GStreamer's constant-bitrate MPEG-TS had false losses

**Found by** an independent, model-run test of clients and connectors. With `mpegtsmux bitrate=1000000`, `bitlark publish` gave 7 of 11 segments a discontinuity and a start without a keyframe.

**Cause.** GStreamer 1.22 sets `payload_unit_start_indicator` in some packets that have only a clock reference. The cutter took each for the start of a PES packet, and found the current one too short.

**Fix.** A packet without a payload starts no unit, in the cutter and in the demultiplexer.

**Test.** `TestCutterIgnoresAUnitStartWithoutAPayload`. In the reproduction, 0 of 10 segments have a discontinuity.
