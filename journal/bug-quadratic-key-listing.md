# A listing of stream keys cost etcd quadratic time

**Found by** an independent, model-run test of the operator's tools. With 50,000 keys, a backup cost the metadata node 0.8 CPU s, and with 400,000 keys 30 to 59 s. So did each start of a directory node or new server.

**Cause.** etcd counts all remaining keys of a range for each page, and a page had 2,000 keys.

**Fix.** A page has at least a sixteenth of the keys, so etcd visits each key at most ten times. Narrower ranges would keep pages small, but need the unknown distribution of the names. The same case then cost 7.7 CPU s for a backup and 7.9 for a start with 400,000 keys, and 0.7 with 50,000 (one run).

**Cost.** Above 32,000 keys, a response grows with the key count, and must still arrive within 10 s.

**Test.** `TestListingVisitsEachKeyABoundedNumberOfTimes`.
