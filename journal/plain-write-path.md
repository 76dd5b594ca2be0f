# Plain write path

## Problem

Earlier measurements with minimal programs had `net/http` with a shared buffer tie nginx, and `sendfile` gain
nothing. The real server reached 19 to 24 Gbit/s on a core against 35 for nginx 1.31. Its profile had 15% in
copying into socket pages and zeroing them, which nginx does not pay.

## Options

`bitlark-lab bench plain`, Gbit/s on one core, median and range of three alternating runs of 2 s.

| Variant | Gbit/s |
|---|---|
| Copy from the heap | 28.0 (25.0-29.0) |
| Copy, raw system calls | 15.3 (14.5-30.0) |
| Copy, raw system calls, `TCP_NOTSENT_LOWAT` | 25.0 (20.7-32.1) |
| `sendfile` from a memory file with 4 KiB pages, raw system calls | 26.0 (24.7-28.4) |
| `sendfile` from an unlinked file on ext4, raw system calls | 28.0 (27.0-33.8) |
| `sendfile` from a memory file on huge pages, raw system calls | 33.5 (29.9-37.8) |
| **`sendfile` from a memory file on huge pages** | **34.9 (32.0-35.1)** |
| nginx 1.31 | 39.2 (36.8-40.4) |

My first version used 4 KiB pages and gained nothing: the time moved to looking up and releasing 366 pages for
each send. With one huge page that cost is gone. I also believed in raw system calls after one batch showed
25.3 against 18.8; the next batch did not repeat it.

`net/http` writes the headers by themselves, which costs a packet. With runs of 4 s:

| Variant | Gbit/s |
|---|---|
| `baseline` tag (copy) | 24.4 (20.6-24.5) |
| Huge pages | 28.3 (27.5-29.4) |
| **Huge pages, and `TCP_CORK` around headers and body** | **31.5 (30.2-33.4)** |
| nginx 1.31 | 37.4 (37.4-38.5) |

Removing the cork sent the end of the body as a packet of its own, so ee3c20c sends the headers with `MSG_MORE` instead.

## At the real cadence

At 7d0e157 a delivery took 520 µs against nginx's 385, on a Zen 3 virtual machine. Both made the same `sendfile`, so that was the floor, and the request, the scheduler and the replica came on top.
A third of the time was interrupts between processors, about one for each packet of 64 KiB and for each acknowledgement. A tenth was the bookkeeping of 366 pipe buffers, one for each page:
`sendfile` goes through a pipe, which hands a socket 16 buffers at a time.

A pipe buffer can be larger than a page if it comes from a socket. So the body is written to a Unix socket in pieces of 32 KiB and spliced into a pipe, once. Each send duplicates that pipe
with `tee`, and splices the duplicate into the viewer's socket. What the socket does not take goes to `/dev/null`, so a blocked viewer holds no pipe.

Gbit/s per core, prototypes, median and range of four or eight alternating runs. Compare within a column.

| Variant | `plain-cadence`, on af1ea3a | `plain-cadence`, on 75c9bdd | `plain-cadence-hls`, on 75c9bdd |
|---|---|---|---|
| `sendfile` from huge pages | 23.7 (22.4-24.7) | 24.4 (22.5-27.9) | 21.0 (17.3-23.3) |
| The same with `GOMAXPROCS=1` | 25.9 (24.6-27.4) | 24.7 (21.9-26.7) | |
| `MSG_ZEROCOPY` from an anonymous huge page | 24.8 (23.2-25.9) | | |
| `tee`, and `splice` of 64 KiB at a time | | 24.1 (23.4-24.3) | 20.8 (20.1-21.9) |
| **`tee`, and one `splice`** (3738967) | | **32.3 (25.6-36.0)** | **24.3 (19.3-25.2)** |
| nginx 1.31 | 31.3 (26.7-33.6) | 30.1 (27.3-33.6) | 29.3 (27.9-31.0) |

My guess was that fewer buffers would gain a tenth. They gain nothing by themselves: the gain needs sends of 512 KiB. Probably their packets leave closely enough to share interrupts, as
[lookups](public-lookups.md) do. A viewer whose socket takes less at a time gains less, and each of its wake-ups costs three more system calls. With a send buffer of 256 KiB
that is a tie: 3,000 profile samples (2,400-3,800) against 3,600 (3,200-3,600), in three runs on a busy Zen 5. Neither a network card nor a long round trip was measured.

On that Zen 5, b25510f measured only 11.3 Gbit/s (11.0-24.7) against nginx's 23.8 (19.2-26.9), and in three more runs 14.5 (13.8-17.1) against 26.5 (17.6-30.0). Profiles of the latter showed unrelated
processes on the server's cores, which the benchmark counts. The servers' own samples were 1,410 (1,383-1,457) against 2,013 (1,673-2,203).

`MSG_ZEROCOPY` is copied anyway on veth and loopback. Its completions also raise `EPOLLERR`, and the prototype lost connections until its reads bypassed Go's poller after that.

HLS stays behind, because each of its two requests arrives alone and finds cold caches. Their profile is flat: tokens 2.4%, `ServeMux` 2.5%, the playlist 3%, Go's scheduler 6%.

## Rejected without a run

- `vmsplice` or `MSG_ZEROCOPY` from the Go heap. The kernel may refer to the pages after the collector has reused
  them, which would send other memory to a viewer.
- An HTTP server of our own. `net/http` is about a quarter of a lookup's time here and the kernel 65%, so it could
  not close the gap to 40,000 a second on this link. That was [wrong](delivery-cost.md#the-product).

## Cost

The pipes are a second copy of the segment, so they are filled only at the 12th send. That threshold is an estimate and was not swept.
They live 3 s and are limited to 128; beyond that, or after any error, bodies are copied. The 32 KiB buffers are a detail of Linux: with smaller ones a body takes more pipes and stays correct.
