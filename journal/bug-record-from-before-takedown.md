# Directory nodes routed viewers by a record from before a takedown

**Found by** a model-run reading of the directory, and then a test.

**How it showed.** An old copy of etcd has a stream's live record, and the servers write its takedown back. The stream list omitted that stream, but joins got a redirect, and servers got its location and
a target for their viewers. The servers know the takedown themselves, so the test shows a wrong route and no delivery.

**Cause.** Only the function behind the stream list compared the record with the takedown. A directory node also replaced a takedown by an earlier one that another server had written back.

**Fix.** The directory keeps no record from before its stream's takedown, whichever of the two arrives first, and keeps the latest takedown. A check in the common lookup would have missed the placement policy, which has its own copy of each location.

**Cost.** None. In a fenced etcd such a join gets 503, as for each stream without a record.

**Test.** `TestRecordFromBeforeATakedownRoutesNoViewer`.
