# Two ffmpeg processes with one key took each other's place

Found by independent, model-run tests of the connectors.

## Without names

**Symptom.** A second encoder at 1.5 to 5 times real time reached the first one's file numbers. 11 of 12 fMP4 streams then had wrong sections, most for good, which was partly a regression of ee271c1.
A slow encoder that a second one had displaced got 400 for the rest of its run.

**Cause.** Each file was compared with real time, and with a burst. The rejected files of the other encoder were forgotten, so its pace was unknown.

**Fix.** A server follows the series of all unnamed files that it receives, saved or not (`series.go`). A file continues the series whose last file directly precedes it, and of two, the one whose own pace it keeps.
Two series are rivals once they have different files with one index and have alternated. Only then does the series decide: a file never continues its rival's run, and a displaced run gets its section back at any pace.
Where the series meet and the times are too close, both files get 409.

| | Before | Now |
|---|---|---|
| Failing seeds of the overtaking test | 328 of 400 | 0 of 400 |
| Real streams with wrong sections | 11 of 12 | 0 of 12 |

**Wrong guesses.**

- "A series can skip a lost file." A single encoder then alternated between two series, became its own rival and was rejected.
- "A file with known bytes can be ignored." Restarts on one input lost their series, and their later files joined others.
- "The first of two files can be decided alone." A slow encoder's second file fitted the other series better. The pair now decides.

**Open.** If the encoders meet during a failover, the next server has seen neither series. Seeding its series from the recorded waiting files and the newest segment was built, and raised the wrong sections
from 83 to 178 in the 20 seeds of `TestUnnamedEncodersThatPassEachOtherDuringAFailoverKeepTheirSections`. Two encoders that exchange their paces where they meet send the same requests at the same times as two that do not.

Two rules that only reject were built too, for a server that has not received a fragment's whole series. One saved only the sole fragment on the run's pace, and left 99 wrong sections: the former server
takes the run for silent and starts its rival, which the run's files then continue. The other rejected a fragment on the pace of a displaced run, and left 29, in 5 seeds. Both were removed.

**Tests.** `TestFasterSecondEncoderDoesNotTakeOverAnUnnamedRun`, and `TestEncoderThatOutlastsAnOverlapIsSaved`, which no longer excludes the slow encoder.

## Encoders that start together

**Symptom.** Two unnamed encoders that started within 50 ms saved nothing while both ran, and the survivor could get the other's section. The first was a regression of the fix above (5ce84bb). Two with equal output lost files too.

| Cause | Fix |
|---|---|
| A pair of files was ambiguous within a fixed 0.1 s, and the first was rejected before the second arrived | It waits for the second. For encoders that start together, the pair is clear if its gap exceeds 10 ms and both deviations from their paces |
| A guess still named the survivor | If the first files, most pairs, or the survivor's first file alone are unclear, fragments get 409 for good, unless all sections are equal |
| Of two sections, the one that was nearer by any amount won | It must be nearer by 10 ms. Otherwise the file gets 400 |
| The body that was complete first counted as the original, and a file that equalled the other series' last one made them distinct | The earlier request is the original, and equal files prove nothing |
| Series became rivals only after two files each, and were assumed to start in real time | The request for `init.mp4` opens when ffmpeg starts. It shows the overlap, and a pace that is clearly faster |

| fMP4 with different sections | Before 5ce84bb | 5ce84bb | Now |
|---|---|---|---|
| 22 real pairs, launched 0 to 50 ms apart: streams with wrong sections | 7 | 3 | 0 |
| Streams that save most files while both run, some perhaps wrongly | 22 | 1 | 10 |
| Streams that stay rejected after one has stopped | 0 | 0 | 12 |
| 800 seeds with gaps of 0 to 200 ms and a jitter of 10 or 40 ms: seeds with wrong sections | 387 | 206 | 12 |
| 1,500 seeds with any paces and lengths, and gaps of up to 8 s: the same | Not measured | 213 | 105 |
| Equal output, 360 seeds with gaps of up to 30 ms, half of them MPEG-TS: seeds that lose files | Not measured | 69 | 0 |

5ce84bb was therefore not undone: without it, more segments are acknowledged that do not decode.

**Wrong guesses.**

- "First files within 0.1 s are from concurrent encoders." Runs without `-re` follow each other as fast. The earlier one must have sent no second file.
- "The section's request shows any pace." It was open for slightly less than a file's duration, which made the second files of most real pairs unclear. An encoder's latency also adds to it.

**Cost.** The streams that stay rejected need a restart of ffmpeg. Each file is logged with that advice. The survivor also loses the first file that it sends alone.

**Tests.** `TestUnnamedEncodersThatKeepTheirOrderAreToldApart`, `TestEncodersWithEqualOutputThatStartTogetherLoseNothing` and `TestRequestForTheSectionShowsTheStartAndPaceOfASecondEncoder`.

### Open: encoders within their jitter save nothing

Encoder A sends its first file 2 ms before B. In one history A stays 2 ms ahead, and in the other it falls 2 ms behind. Both give the same names and times, and the fragments have the same timestamps. A saved fragment
has the wrong section in one of them, unless the server decodes the video. `TestUnnamedEncodersThatStartTogetherKeepTheirSections` asserts that none is wrong, and is an expected failure for the lack of files.

### Open: an encoder that stops at the other's index

One file then follows both series, and only its time tells which. If the survivor is delayed by just their gap, or neither has shown its pace, it sends what the other would have sent. The seeds that remain above were not all traced. Those that were read
are of this kind, or have two unknown paces that cross. Rejecting every such file for good would also reject each restart of a run that was killed after its first file.
`TestUnnamedEncoderKeepsItsSectionWhenAnotherStopsAtItsIndex` is the expected failure.

## With names

**Symptom.** A lower name took the stream between the files of a higher one, if those lasted 6 to 10 s.

**Cause.** It resumed when the higher run's next file was 1 s overdue by the latest durations, and after 8 s in any case.

**Fix.** The higher run must have ended, or been silent for twice its longest file in the window, at most 30 s, plus 1 s.

**Cost.** After a kill of the higher run, the lower one resumes later by one such file.

**Test.** `TestLowerNameDoesNotInterruptARunWithLongFiles`.
