# Final answers rested on a cache, or on a pair that may be superseded

**Found by** independent, model-run tests of renditions and of the site's API. **Fixed.**

| How it showed | Cause | Fix |
|---|---|---|
| With an outdated directory node, a rendition's viewers got immediate 204s without end | Its replica started from the directory's location, although the default one had a newer | Both get the newest location that the server has. A request that finds other renditions moves its slot itself |
| 404 `rendition-unknown` for a live rendition | The replica's cached location decided | It needs a proof from after the request (`GetProvenSnapshot`) |
| A partitioned pair answered 409 for an acknowledged predecessor, and 410 inside the window | The partner's confirmation does not exclude a forced failover | `mayDenyFinally` also requires a trusted pair |
| A `"complete"` listing and a clip lacked acknowledged segments | The first holder's answer counted, for 3 s after its last contact. The backup exposes a segment before the owner | The evidence of a 404: both trusted holders, or one and a read of the record. An owner with a closing entry in flight is not enough |
| With one holder, listings and clips got 503 | A holder counted only with its partner | Any holder lists. Without evidence the listing is incomplete |
| A rendition without a whole segment was "offline" in its listing | An empty listing meant no window | It is an empty listing while the broadcast runs |

**What remains.** With one holder and no etcd, nothing shows that no later broadcast exists. A clip that ends within the listed segments gets 200, and one without an `end` gets 503.

**Cost.** A listing waits for the farther holder, or 0.4 s and a read of etcd if that is silent. HLS playlists still take the first answer. An unknown rendition waits for the next proof, up to 0.5 s.

**Tests.** `finalanswer_test.go` in `internal/streamlog`; `TestViewerGetsARenditionThatTheDirectoryLacks` and `TestUnknownRenditionNeedsAProofFromAfterTheRequest`.
