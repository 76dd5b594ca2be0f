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

**Also open.** Of two encoders that start within 50 ms, each pair of files is ambiguous, so nothing is saved while both run: 14 of 14 real streams. That is a cost of this fix; before it, gaps from 10 ms lost nothing.
Without any gap, 3 of 4 streams also got wrong sections, as before it. Exchanging the encoders' later files moves no request by more than its jitter, so only rejecting the survivor for good would be safe. That was not built.
`TestUnnamedEncodersThatStartTogetherKeepTheirSections` is the expected failure.

**Tests.** `TestFasterSecondEncoderDoesNotTakeOverAnUnnamedRun`, and `TestEncoderThatOutlastsAnOverlapIsSaved`, which no longer excludes the slow encoder.

## With names

**Symptom.** A lower name took the stream between the files of a higher one, if those lasted 6 to 10 s.

**Cause.** It resumed when the higher run's next file was 1 s overdue by the latest durations, and after 8 s in any case.

**Fix.** The higher run must have ended, or been silent for twice its longest file in the window, at most 30 s, plus 1 s.

**Cost.** After a kill of the higher run, the lower one resumes later by one such file.

**Test.** `TestLowerNameDoesNotInterruptARunWithLongFiles`.
