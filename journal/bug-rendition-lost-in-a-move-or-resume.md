# A move or a resume lost the slot's rendition

An independent, model-run test of the core found both. The release 03ac1ae5 has them too.

| Case | How it showed | Cause |
|---|---|---|
| Resume | On four full servers, a third of 351 viewers kept requesting a denied rise. After one restart 20 had it, and 33 admitted viewers got 503 for good | A resume was admitted at the requested rendition, from the reserve for failures |
| Move | A viewer rose between the reservation and the redirect. The full target sent it the lower rendition | The reservation kept the rendition of the move's start |

## Fix

A resume is admitted at the rendition of its token's latest body if that is lower than the requested one. The rise then takes the usual path, with the capacity of a new viewer.
The token is signed, whereas `after_rendition` is not, and the watch page updates the latter only after a whole segment. The page and redirects need no change.

A rise cancels a confirmed move, and the next reservation raises the target's slot or gets no reply. A reply names its rendition, and counts only if the slot still has that.
After three such cancellations the rise is denied during a move, so that no client blocks a drain. This applies to HLS players too.

Denying every rise during a move would be simpler. It was not built, because a viewer of another region requests a move every 15 s, and an HLS player would get 403 from an idle server.

Both scripts pass now. Tests: `TestResumeRisesOnlyWithTheCapacityOfANewViewer`, `TestMoveKeepsARenditionToWhichTheViewerHasRisenSinceTheReservation`.

## The fix lowered a resume after a new broadcast

The token has only an index. A later independent, model-run test removed the top rendition just before a resume at a full server, and a viewer of `high` got `low`.
Now the previous rendition is that of `after_rendition` in the present list, or that of the index if it is higher, as after an incomplete body. If the list lacks the name, the request is admitted as it is.

Signing the bitrate was proposed, and not built. It changes the token's format, and would lower a viewer whose rendition has a higher declared bitrate than at its last body.
That script passes now. Tests: `TestResumeAtAFullServerFindsItsRenditionInTheListOfANewBroadcast`, `TestResumeAtAFullServerKeepsTheRenditionOfAnIncompleteBody`.

## What remains

- An HLS player keeps its first token, so no server can tell whether its resume is a rise. Refusing every resume above the lowest rendition would lower admitted players instead. `TestPlayerResumeTakesNoReserveForARise` is an expected failure.
- The 10 s in which a viewer can return to a higher rendition do not move with it.
- A resume can take the reserve for its rise if it omits or falsifies `after` or `after_rendition`, or if a new broadcast has given its old index to a higher rendition.
