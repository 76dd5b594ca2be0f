# The ingress's protocols and its place in the cluster

## RTMP

gortmplib's reader allocated 584 MiB for one 10 MiB `connect`, withholds 2 s of media, and rejects chunk streams above 63, AMF3 commands,
dates, aggregates, empty messages, `ModEx`, `ManyTracks` and older librtmp's type 3 chunks. These failures are inside its chunk and message readers, so
no wrapper avoids them. The ingress keeps the library's handshake, AMF0 and writer, and reads chunks and tags itself. It decodes only a
command's name, and the arguments of `publish`. A test holds that `connect` under 256 KiB.

## SRT

gosrt loses media in two silent ways. Its queue drops packets, so the reader compares sequence numbers; continuity counters alone miss a multiple of 16.
It also discards its latency buffer at a shutdown: the first test saved 99 of 100 frames. Its only call at that point is to its logger, so the logger
waits for the latency. The frame counts of the end-to-end tests fail if a new version renames that topic. A receiver of our own was the alternative, and was not built.
A panic in one of gosrt's own goroutines would still end the process.

`bitlark publish` has no sequence numbers. It trusts a track's counter, and a table's or a restarted counter only together with a late frame, because concatenated files have those too.

## Membership

In the roster, an ingress would need the cluster secret and an etcd lease, in the one process that parses untrusted media protocols.
It is a plain client instead. The cost is two lists in the settings: `directory-urls`, and `ingress-urls` for the status.

## Reconnects

With a keyframe every 8.3 s, uploads alone show silence only after 17 s. Heartbeats that follow the frames show it after 2 s. Only a clean stop ends the
broadcast, because an ended playlist stops players. The unfinished segment of a connection that has been silent for 1.5 s is discarded, since it could follow its successor's segments.

At first a connection sent no heartbeat before its first frame. Two SRT encoders with 3 s of latency then replaced each other 14 times in 35 s, and saved nothing.
A connection is now active for up to 10 s before that frame. The cost: one that goes half open in that time holds the key for as long.
