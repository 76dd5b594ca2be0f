# An unnamed restart got a killed run's section

**Found by** an independent, model-run test of the connectors.

**How it showed.** Run A plays an input. Run B plays another, and is killed after its first file. Run C repeats A's input within seconds, faster than real time. C lost its first files, and the others were saved with B's
initialization section. No node failed. Named runs were not affected. A seeded test then showed the same for a C with a new input.

**Cause.** A file that followed both B's newest file and C's previous one was decided at its arrival, and B won if the file was on B's pace. C's first files also had no claim if they equalled A's, because they can be repeated requests.

**Fix.** Such a file waits (`restart.go`). If both processes run, a second file with its index arrives, and their series decide. Otherwise one has stopped, and the pace of the file and of its successor shows which.
A listed first file with its own section counts as a process, whether or not it is a copy. A second file that follows it in a burst belongs to it, as a live input starts with its buffer.

| | Before | Now |
|---|---|---|
| Real streams with wrong sections. C starts 0.2 to 2.5 s after B, at 1.5 times real time or more | 17 of 40 | 0 of 40, with every file saved |
| Seeds with wrong sections, of 300 with A's input and 300 with a new one | 77 and 23 | 0 and 0 |

**Failed attempts.**

- A listed copy claimed a successor that was a copy too, or early. That left 15 of 600 seeds and 2 of 24 real streams, in which only C's first file was a copy.
- The rule above alone left 2 of 40 real streams: a directory node forwards a burst in any order, so C's second file was decided before its first had arrived. Each unnamed fragment now waits 0.1 s,
  or 0.8 s after another section or an earlier file of another run.
- That wait only for a run's first three fragments left 4 of 1,000 seeds. Now 0 of 2,000 fail.

**Cost.** An unnamed fMP4 file is saved 0.1 s later, and one that follows two runs by up to its own duration and 1 s. A second encoder that sends a single file from a buffer, before the first one's second file,
and is then killed, now passes for a restart. [It sends the same requests](bug-ffmpeg-two-encoders.md#open-an-encoder-that-stops-at-the-others-index), and one process for each key is the supported use.

**Not changed.** A run that is killed after its first file, and restarted with an equal one, continues as one broadcast. That file is saved once, and every later one follows it with the right section.
In 800 seeds of restarts on one input, no other file was lost.

**Tests.** `TestRestartOnARecentInputDoesNotGetTheSectionOfAKilledRun`, `TestRestartAtAnyPaceDoesNotContinueAKilledRun` and `TestSecondEncoderThatIsKilledAfterItsFirstFileDoesNotPassForARestart`.
