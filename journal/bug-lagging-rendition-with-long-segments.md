# A lagging rendition with segments above 6 s counts as silent

**Found by** an independent, model-run test of the core. The release 03ac1ae5 has it too.

**How it showed.** Two renditions had whole segments of 8 s. Once the lag of one had grown to 9 s, each of its uploads got 409 `index-passed`, although the manual allows 20 s while a rendition saves.
With segments of 2 s and the same lag, 36 of 36 were saved.

**Cause.** `isRenditionOverdue` took a rendition for silent 6 s after its last save, whatever its segments' duration. After the first gap, its empty tail kept it silent.

**Fix.** A rendition without an open segment may be 4 s late with its next save, whatever the duration of that number: the timeout is 6 s up to segments of 2 s, and 12 s for those of 8 s.
The lag must still reach 6 s, and the limit of 20 s is unchanged.

| Timeout since the last save, for a duration d | Result |
|---|---|
| 6 s + d | The gap of a silent rendition came one save later with segments of 2, 3 and 6 s, in virtual time |
| d + `saveJitter` | By reading, too short for the test's saves, which are 11 s apart |
| **6 s + max(d - 2 s, 0)** | Built. By reading, a rendition that stops with a lag of at most 2 s gets its gap at the same save as before |

On real processes, one run each: with segments of 8 s and a lag of 9 s, 6 of 9 were saved before and 9 of 9 after. With segments of 10 s and a lag of 12 s, 7 of 7 were saved.

**Cost.** A rendition with longer segments that stops with a greater lag gets its first gap up to d - 2 s later, rounded up to a save of the others.
As with segments of 2 s, one that has saved nothing yet, or has just had a gap, must come within 6 s of the others.

Tests: `TestLaggingRenditionWithLongSegmentsLosesNothing` and `TestSilentRenditionGetsAGapAtTheFirstSaveAfterSixSeconds`.
