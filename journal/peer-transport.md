# Connections between nodes

## Problem

Ingest, replication, moves and directory reports all connect nodes. Each needs authentication,
reconnection and bounded queues. A cold inter-region connection costs a handshake and about seven
slow-start rounds for 1.5 MB, over a second at a 150 ms round trip, so connections must stay warm
and add no round trips of their own.

## Options

These were compared by reasoning, not by measurement.

| Option | For | Against |
|---|---|---|
| HTTP/1.1 requests for segments | Standard | Concurrent copies to one peer each take a connection, and each new one starts cold |
| gRPC for everything | One mechanism | Segment bodies are copied through protobuf and 16 KiB frames, and HTTP/2 flow control adds a second window to warm up |
| **gRPC for calls, framed messages for bytes** | Bodies are written verbatim from the shared buffer; one warm connection for a pair; one-way messages suit a deterministic ownership core | About 400 lines of our own |

One port carries all protocols. The dialer's first message names the protocol and is signed with
the cluster secret. It has no reply, so it costs no round trip. A challenge would prevent replay,
but someone who can record a plaintext handshake can also take over the connection, so the
protection belongs to TLS.

## Encryption by default

Forwarded uploads carry stream keys between regions, so plaintext is a wrong default. Requiring a
certificate authority would defeat a five-minute trial. Instead each node derives one Ed25519
certificate from the cluster secret. Ed25519 signatures are deterministic, so all nodes derive the
same bytes and trust exactly those. The embedded etcd uses the same identity, which closes its
otherwise open client port. The cost is that the certificate names the cluster, not the node: any
holder of the secret can act as any node, which was already true of the handshake.

`--peer-plaintext` turns encryption off. The lab sets it, because its link emulator has to see
segment bodies to charge them at full size. Lab figures therefore omit one round trip on each new
internal connection, and the CPU cost of encrypting copies.

Wrong guess: setting `tls.Config.ServerName` was expected to be enough for the etcd client. gRPC
overwrites it with the dial authority, so every handshake failed against `127.0.0.1`.
`grpc.WithAuthority` fixes it.

## Dead connections

After a partition of length T, TCP's retransmission backoff can leave a connection silent for up
to another T. A session therefore sends a heartbeat every 4 s when quiet and ends after 15 s of
silence. 15 s is above the 10 s pause that a node should survive with its windows warm. Services
that need faster detection have their own timers.
