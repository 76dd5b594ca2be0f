# An fMP4 run that started during a fence saved nothing after the restore

**Found by** an independent, model-run test of backup and restore.

**How it showed.** ffmpeg started while etcd was fenced, and a restore followed 8 s later. Every later file got 400 for lack of `init.mp4`, until ffmpeg was restarted (5 of 5).

**Cause.** A restore starts each node again within its process. The request that held the section stayed with the stopped instance, and repeated its calls there for 2 minutes.
A server that had not cached the key had not read the body yet, and the restore closed the connection.

**Fix.** The instances of one process share a pointer to the latest. A directory node forwards each round through it. A server checks the key there, and moves a waiting section to it.
A server that must wait for etcd to check the key of an `.mp4` file first reads the body, [if it can be a section](bug-ffmpeg-section-displaced-by-unverified-uploads.md). With real ffmpeg the stream went live after the restore, through a directory node and at a server (one run each).

**Limits.** Segment files that wait at a server during the restore are lost, and so is a section whose body is incomplete then, as at any restart of that node.
That breaks no promise, because the fault excuses dropped uploads. `TestRunThatStartsDuringAFenceLosesOnlyTheFilesBeforeTheRestore` shows that none of them is acknowledged, and that the run saves every later file.

**Test.** `TestInitializationSectionWaitsAcrossARestore`, which fails without any one of the three parts.
