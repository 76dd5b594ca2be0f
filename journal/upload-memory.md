# Upload memory

## Problem

Only uploads with an unverified key had a budget. 300 stalled uploads of 16 MiB with one valid key held 4.9 GB on a node.

## Options

| Option | Verdict |
|---|---|
| A semaphore for each stream and node | A broadcaster whose connections stall locks out its own retry for the 30 s read timeout |
| Abort uploads that have been idle for a fixed time | One byte a second defeats it, and it needs another constant |
| **At a limit, abort the incomplete upload of the largest stream whose last byte is the oldest** | Built. Nothing is aborted below the limits, so a slow uplink is unaffected |

The stream's limit is 64 requests and not fewer, because a paused server finds all of ffmpeg's files of that pause in its accept
queue, and ffmpeg never retries. The HLS sequencer's 24 tickets counted incomplete bodies and would have been a second lock-out.

net/http reads up to 256 KiB of an unread body before it responds, so a refusal also expires the read deadline.
An upload that another server forwards is charged only once gRPC has received it. Until then the sender's budget bounds it.

Measured once, with 300 concurrent uploads that stall before their last byte: peak resident memory was 220 MB on a server, 229 MB on a
directory node, and 495 MB with chunked bodies, whose buffers double. A retry was saved each time, within 0.9 s.

## Uploads aborted each other on a full node

An independent, model-run test suspected it. A chunked upload begins with 64 KiB, so it was always smaller than one near its end, and aborted that.
In virtual time, with room for 200 uploads in 20 s, 168 completed at three times that load, and 20 at ten times.

An upload that has received an eighth of its buffer in the last second now yields only to an earlier upload that must grow, or if its stream is larger even without it.
200 complete at both loads: `TestFullNodeKeepsCompletingUploads`. A fixed least rate was rejected, because 64 keys could then keep the whole pool with a trickle.
An upload that needs over 8 s is aborted as before.
