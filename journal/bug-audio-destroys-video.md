# Valid audio destroyed the video

Found by an independent, model-run test of formats and encoders.

## Symptom

With MP3 at 11,025 Hz, 5 of 240 pictures arrived. AAC Main and audio that starts inside a frame had the same effect. ADTS over RTMP lost all audio, and an SCTE-35 track was refused as audio.

## Cause

Each header that the library rejected counted as packet loss, and each loss discarded the video up to its next keyframe. The parser never searched for the next header.

## Fix

A loss names its track, and costs no frame of another. The parser skips to the next header, and knows MPEG 2.5, layer 1, and AAC Main, SSR and LTP. It keeps ADTS headers,
also over RTMP. Audio without any frame in 64 KiB closes the connection with its cause. An unsupported track is refused only once it has a PES packet. See [the ingress's media model](ingress-media-model.md).

Cost: none measured.

## Tests

`TestViewersGetThePicturesSoundAndTimingOfTheInput`, `TestAudioResynchronizesAfterOtherBytes` and `TestIrregularTrackCostsNoFrameOfTheOther`.
