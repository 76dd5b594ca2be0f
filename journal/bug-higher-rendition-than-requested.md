# A viewer got a higher rendition than it had asked for

**Found by** an [independent, model-run test of renditions](independent-test-of-renditions-and-site-api.md): four times after a new broadcast, with a server down.

**Cause.** A slot has the default rendition after a broadcast that lacked its name. If the move to the requested one failed, the slot kept that, which in the next broadcast is the highest. It could fail in two ways:

- The directory did not answer in time, the [first suspect](bug-untraced-observations.md#the-default-rendition-after-a-new-broadcast). A replica now starts from the location that the server has (`TestViewerGetsARenditionThatTheDirectoryLacks`).
- The requested bitrate exceeded the slot's reservation from the earlier broadcast, and the server was full. So it denied a "rise", and sent even more. That was reproduced in virtual time. The original runs were not repeated.

**Fix.** A request for a lower bitrate than that of the slot's rendition is never denied. The reservation follows as after any rise of the declared bitrate. Without a replica the viewer is redirected or refused.

**Test.** `TestViewerOfAFullServerGetsNoHigherRenditionThanItAsksFor`.
