# A stop or a restore lost ffmpeg's files

**Found by** an independent, model-run test of the operator's procedures.

**Symptoms.** The documented restart lost each file whose body was arriving at SIGTERM: the node read it, reached no server, and exited with status 0.
At the end of a restore, all nodes refused connections for over a second, so 7 of 8 runs behind nginx lost a file.

**Cause.** One context ended the listeners, the peer network and the services together. A node that ran again opened its port only after its registration.

**Fix.**

- A node closes its listeners, waits for its requests, and then stops its services. Uploads get up to 60 s, and other requests 3 s as before. A server also waits for the files that have outlasted their responses.
- The listeners belong to the process. During a restart within it, connections wait in the backlog, and running uploads keep their connections.
- A server's queues of ffmpeg's files belong to the process too, and use the newest services. The cached revisions are dropped, because those of a restored etcd can be lower.
- A node that listens before it is ready holds ffmpeg's files, which got 503. A directory node repeats a file for 15 s instead of 5 s, since the servers restart at the same time.

**Tests.** `TestNodeSavesTheFileThatIsArrivingAtSIGTERM`, `TestNodesKeepTheirListenersAndFilesAcrossARestore`, `TestFileContinuesWithTheServiceThatFollowsARestore` and `TestStartingNodeHoldsAFileOfFFmpeg`.

**Cost.** A slow upload delays an exit by up to 60 s. A directory node stays in the roster for that time, and refuses connections.
