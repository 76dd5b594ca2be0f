// Package traffic runs broadcasters, viewers, HLS players and window fetches, and records their exchanges.
// Half are stock clients, written from the API documentation; the others use the client package.
//
// # Clients
//
// The report counts the two kinds separately:
//
//   - Go client: The client package (docs/integrate/go-client.md) with its defaults, over the recording transport.
//   - Stock client: Written here from the first release's API. It ignores Bitlark-Body-Timeout, Bitlark-Standby, the
//     Link of a 503 or of an incomplete body, and broadcast-interrupted. A viewer resumes after 2.9 s of silence, and
//     asks its entry server and then the directory nodes one by one.
//
// # Load
//
//   - Broadcasters: Seven streams of random bytes at 400 kbit/s, with segments of 1, 2 and 4 s. One restarts, one ends
//     and one is abandoned. They hedge, lose, repeat and contradict uploads, and start competing broadcasts. Stock
//     ones also race two uploads of one index. The parity of the seed selects each stream's kind.
//   - Viewers: 150, a third of them on links of 0.1 to 2 times the bitrate. The kernel shapes each such link, and its
//     viewer reads promptly. Three viewers in four join from an entry list that is up to 30 s old. Raids of 400 more
//     overload the cluster.
//   - Channel switches: 12 more viewers change the stream with their slot, after one delivery in five.
//   - HLS players: One for each stream and region.
//   - Window fetches: Each segment at once, 299 s later and at the end of the run, and random ones in between. At the
//     end also the first number of each jump, which may be saved but unacknowledged.
//   - Retries: At the end, each stream's last 60 acknowledged uploads again. A stock publisher's upload that got 409
//     broadcast-ended, 60 s later, when the response shows whether it was saved.
//
// --upload-stall 12s and --upload-rate-ratio 1.35 make the raided stream's broadcaster use the limits of the API.
//
// --parts adds three streams in parts, with segments of 2 and 8 s, and aims the faults at their servers. One has three
// renditions, of which one lags by 3 s and one stops for 12 s in every 30 s. Each stream has 12 viewers, and some
// switch renditions. renditions/* checks that a number has one index in all renditions, and that no save takes over 2
// s. The checks parts/* apply the promises for parts (docs/promises.md) to what their applications get, and to a fetch
// of every part at the end. They check those viewers' freshness and skips only outside the faults of servers.
//
// --ingress adds streams over RTMP, SRT and ffmpeg's HLS muxer, and aims the faults at their servers too. ffmpeg sends
// H.264 whose frames all differ, with AAC. It is killed every one to three minutes, and reconnects at the next ingress. Six Go
// viewers watch each stream, and each segment that a listing or a clip of the window has is fetched twice.
// --multitrack-ffmpeg adds an RTMP stream with two video tracks, of which the second is checked.
//
// --access runs three streams at a time, in parts and two renditions, whose admin calls overlap the faults. Each becomes
// private and public, and then gets a new key or is taken down. Until the end of the run, probes request its playback
// routes, and the URLs in their responses, at random nodes: with a valid, an expired, a foreign or no signature.
// Others upload with the revoked key. One client follows the event feed.
//
// # Adversaries
//
// --adversaries adds these kinds of viewers to the raided stream:
//
//   - slow, very-slow: Links of 0.5 to 1.2, and of 0.15 to 0.3 times the bitrate.
//   - visiting: Every 2 s, new viewers at 0.95 times the bitrate, which leave after 5 s.
//   - pausing: Fast viewers that wait 5.5 or 6 s after each segment.
//   - stalled: They join and read nothing.
//   - lying: They poll with too high an after, or report a link at the bitrate.
//
// --control-stream replaces the load with two streams that have the same encoder schedule. isolation/behind-control
// then fails if an acknowledgement or a fast viewer's delivery trails the stream without adversaries by over 1 s:
//
//	bin/blackbox local --output-directory bin/run-2 --faults '' --control-stream --viewers 2 --duration 36s --upload-stall 12s \
//	  --bitrate-bps 6000000 --server-capacity-mbps 2000 --adversaries slow,very-slow,visiting,pausing,stalled,lying
package traffic
