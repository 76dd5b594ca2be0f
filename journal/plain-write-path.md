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

## Rejected without a run

- `vmsplice` or `MSG_ZEROCOPY` from the Go heap. The kernel may refer to the pages after the collector has reused
  them, which would send other memory to a viewer.
- An HTTP server of our own. `net/http` is about a quarter of a lookup's time here and the kernel 65%, so it could
  not close the gap to 40,000 a second on this link. That was [wrong](delivery-cost.md#the-product).

## Cost

A file is a second copy of the segment, rounded up to 2 MiB, so it is made only at the 12th send. That threshold is
an estimate and was not swept. Files live 3 s and are limited to 128 huge pages; beyond that, bodies are copied.
