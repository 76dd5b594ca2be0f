# fMP4 segments were saved with another run's initialization section

Found by an independent, model-run test of the connectors.

## Symptom

After a crash between `init.mp4` and the first file, a whole broadcast was acknowledged with the previous broadcast's section and did not decode. Without a previous one,
or after an etcd outage at the start, the loss of both holders, a silence of 330 s or a first segment of 32 s, every file got 400. A section whose upload
had begun before a key's replacement entered the next broadcaster's segments, and such a file made the next encoder lose 30 s.

## Cause

The section was acknowledged from one server's memory, and its only other source was the newest segment of any broadcast. That memory belonged to the stream
and not to the key, which was checked only before the body.

## Fix

The section is in etcd before its 204, among the latest eight that no run has claimed. The swap that [starts a run](bug-ffmpeg-runs.md) moves one into that run. Each ffmpeg process numbers its fragments from 1
in `mfhd`, whatever its file numbers and timestamps, which identifies a run's first file. A named run takes the section with its name. Otherwise the section whose body has ended nearest to the start of that file is taken. One that is over 1 s away must have
arrived after the previous run stopped and while the new one was sending. A run without a section is recorded too: its files would otherwise continue the previous run
once their numbers had caught up.

A server's state is for one key, and the key is checked again after the body.

## Wrong guesses

- "Files can wait for a section that is missing." The waiting files of a dead run then claimed the next run's.
- "A wrong restart costs only a discontinuity." It left the displaced run without a section for good. Such a run now gets its section back from the window.
- "The record can forget the runs of a revoked key." Their segments were still the newest in the window, so they passed for an unrecorded current run.
- "A section that equals the stored one is no news." With `-hls_fmp4_init_resend` the stored one looked old and the next run was rejected, as an independent test found. Each arrival now counts.
- "A file that a run has sent before is a repetition." One that was rejected for lack of a section then got 409 when it returned with it. `TestFragmentsGetTheInitializationOfTheirRun` showed this,
  and its first file was wrongly changed to make it pass. An independent review of the changed tests found that; the workload is restored, and `TestRejectedFileIsSavedWhenItReturnsWithItsSection` covers later files too.
- "Eight seconds are enough for a section." After an etcd outage of 21 s, the waiting files got their turn before it and were rejected, as an independent test found. A server now also uses the sections that it has not stored yet.
- "One unclaimed section is enough." Runs without `-re` send the next one before their first file is saved.

## Cost

One more key for each stream in etcd, of about 3 KB with usual sections. A server limits each key's writes to 8 KiB/s after 2 MiB. A request for a `.mp4` file may be open
for 2 minutes instead of 30 s. A new unnamed run whose section has not arrived within 1 s of its first file waits 2 s, or 8 s if the section equals a known run's.

## Tests

`TestFragmentsGetOnlyTheSectionOfTheirRun`, `TestRunsSurviveRandomFaults`, `TestRequestWithRevokedKeyChangesNothing` and `TestSectionsOfOneKeyCauseFewWritesToEtcd`.
