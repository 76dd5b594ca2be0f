# One loss disconnected an encoder with a long keyframe interval

**Found by** an independent, model-run test of clients and connectors. ffmpeg sent 12 pictures/s with x264's default interval of 250 over SRT, and the link lost 2 s.
The ingress closed the connection 15 s later, although it was saving the audio.

**Cause.** No frame reset the 15 s timeout while the segmenter discarded pictures up to the next keyframe.

**Fix.** Any frame resets it for a minute after the latest decodable frame or emitted part. Counting only parts would not help video without audio.
Counting every frame would let an encoder that sends no keyframe hold the stream for good. Before the first decodable frame the limit is still 15 s.

**Cost.** An encoder that sends no further keyframe is disconnected after 75 s instead of 15 s, and not at all while its audio is saved.

**Test.** `TestConnectionWaitsForTheKeyframeAfterALoss`. In the reproduction, ffmpeg sent all 46 s and exited with 0.
