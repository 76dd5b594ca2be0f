# The repair of long segments discarded what arrived, and asked again

**Found by** an independent, model-run test of the repair fixes. With 10 s segments of 11.9 MB and paths of 80 Mbit/s, the source sent over four times the
window. A second disk loss after 62 s then lost 6 and 3 of 22 acknowledged segments in two runs, although the copy needed 26 s.

**Cause.** A fetch failed after 3 s without a complete answer, and after 15 s in any case, even while bytes were arriving. It was then requested again, and
the first answer was discarded.

**Fix.** The transport reports the progress of a message, and a fetch times out only if its source has delivered no byte for 3 s. Any answer with a missing
segment is stored, however late. The same mistake, a timeout that ignores the size, was in two more places:

- An append was sent again after 4 s. It now also gets its segment's duration.
- A message had 15 s to be written. Each MiB now has.

**Cost.** A lost fetch is repeated only when its source has finished the others.

**Tests.** `internal/ingest/slowpath_test.go`. Before the fix, its repair sent 90 segments for a window of 24, and had stored 17 after 55 s.
