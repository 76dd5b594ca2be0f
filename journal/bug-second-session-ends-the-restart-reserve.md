# A second report session ended the reserve of a server with an empty disk

**Found by** CI: `TestServerWithAnEmptyDiskAdmitsNewViewersOnlyIfADirectoryNodeRemembersIt` failed there once, after passing in every earlier run. Three processes of it on four shared cores failed 12 of 60 runs.

**How it showed.** A server restarted with an empty disk, together with its directory node. It should [keep its capacity](bug-restart-gives-slots-to-new-viewers.md#a-server-that-nobody-remembers) for its former viewers, but offered all of it to new ones.

**Cause.** The server's roster still had the directory node's former process, whose address the new one answered. When the roster changed, the server replaced that report session.
The directory node recognized a restart by a falling count of admissions, and the same process by a count above 0. With two counts of 0 it took the first session for the predecessor's, and announced that this had no viewer.
With added logs, all 11 failures of 30 runs had the announcement directly after a second session.

**Wrong guess.** The test reads its gauge once, so it seemed to be early. That race existed too: the reserve was set by a goroutine that the node's readiness did not wait for, and one first start logged its readiness 5 ms before it. It caused none of the 11.

**Fix.** A complete report has its process's boot ID, and only a session of another process counts as the predecessor's. The reserve is set before the node is ready. The test is unchanged, and passed 120 of 120 runs under the same load.

**Cost.** 9 bytes for each session. If an announcement is lost with its session, the next one does not repeat it, so a server with an empty disk keeps its whole capacity for 10 s or more.

**Test.** `TestDirectoryNodeTakesNoEarlierSessionOfAProcessForItsPredecessor`. `TestServerWithAnEmptyDiskKeepsCapacityForItsFormerViewers` now restarts the server's agent with another boot ID, instead of resetting its count.
