# Pacing blocked the acknowledgements of SRT

Found by an independent, model-run test of the media fixes.

## Symptom

After a clean stop of ffmpeg at 1 fps, 11 of 11 broadcasts stayed live, and 8 lacked their last 2 s.

## Cause

ffmpeg flushes its lookahead at the stop. The pacer then slept in the goroutine that sends acknowledgements, so the shutdown looked like a broken link, or ffmpeg's linger expired.

## Fix

The protocol has its own goroutine, with a `recover`, and passes one batch of payloads each tick to the sink's. It blocks only with 4 MiB pending, and then discards the age of the caller's answer. 6 of 6 such broadcasts end complete.

Cost: one more goroutine for each connection, its wake-up each tick, and two buffers that grow while the sink blocks. The CPU time is not measured.

## Tests

`TestAcknowledgementsContinueWhileTheSinkBlocks`.
