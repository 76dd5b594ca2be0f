// Package ingress publishes the frames of encoders' connections to the cluster. Its subpackages implement the protocols.
//
// An ingress is an ordinary publisher: it has no disk, no cluster secret and no knowledge of stream keys. Each connection
// is one broadcast, whose reader parses and cuts. One goroutine for each rendition saves, and another sends heartbeats.
// The invariants are:
//
//   - No media is read before the cluster has accepted the key.
//   - The reader never waits for the cluster, so a failover does not reach the encoder.
//   - The uploader skips only the rest of a segment that the cluster has closed or abandoned. If a part is unsaved for
//     client.DefaultMaxBacklog, the connection closes.
//   - Heartbeats carry the cause of dropped input, and of a close for invalid input, to the stream's health.
//   - Only the encoder's clean stop ends the broadcast. After any other end, viewers wait for its next connection.
//   - The broadcast is active only while frames arrive, so the cluster can replace that of a half-open connection.
//
// The declared bitrate is 110% of that in the encoder's metadata, or else of the measured one, and rises with the
// average over 6 s. Input that is faster than real time is paced after its first 6 s; SRT has no backpressure, so its
// callers must pace a file themselves. An immediate reconnect saves its first segment after about 2.5 s and one
// keyframe interval.
package ingress
