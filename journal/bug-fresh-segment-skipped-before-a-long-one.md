# A fresh segment was skipped if a long one followed it

**Found by** an independent, model-run test of delivery under random load. **Fixed.** The release 03ac1ae5 has the bug too.

**How it showed.** A publisher uploaded a backlog of two segments of 6 s. A viewer that lacked both resumed at a server without a replica, and got a gap marker for the first one,
10 to 50 ms after its save, in 3 of 3 trials. A skip in a drain led to that script, but probably has [another cause](bug-parts-overtake-their-predecessor.md).

**Cause.** A new replica has only the newest segment, and fetches the viewer's next one only if that may be in time. Its age was estimated as the newest one's age plus duration.
With a duration above 5 s, it was never fetched. But a backlog is saved faster than its media time.

**Fix.** The estimate counts at most the nominal 2 s of the duration, so nothing changes for segments of up to 2 s. The script then had no skip in 3 trials.
Omitting the duration was considered and not tried: it would add a useless fetch before the marker of a viewer that is behind on an ordinary stream.

**Cost,** by reading. With longer segments, a viewer whose next segment is too old and is not in the replica can wait up to 0.4 s for such a fetch.

**Limit,** by reading. If a backlog of segments of at least 2 s is 3 to 3.6 s old, a resume skips a segment that it would get if the replica had it.

**Open.** An independent, model-run test of the fix saw 2 of 8 resumes at a server without a replica skip a segment of 1.2 s of age, with 100 ms each way between regions, and none with 35 ms. By reading, `findSuccessor` ends its fetch after 0.4 s.
No fix was tried. `TestResumeWaitsForAFreshSuccessorOnALongPath` is the expected failure.

**Test.** `TestResumeFetchesAFreshSuccessorBeforeALongSegment`.
