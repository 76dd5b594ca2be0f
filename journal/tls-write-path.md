# TLS write path

## Problem

The target is twice nginx's TLS viewers per core. It was set against nginx 1.22 with OpenSSL 3.0. The newest
packaged nginx has OpenSSL 3.6 and is 40% faster. `crypto/tls` makes one system call for each 16 KiB record.

## Options

`bitlark-lab bench tls`, Gbit/s on one core, median and range of three alternating runs of 4 s.

| Server | Gbit/s | Against nginx 1.31 |
|---|---|---|
| nginx 1.22, OpenSSL 3.0 | 5.5 (4.7-5.6) | 0.7 |
| nginx 1.31, OpenSSL 3.6 | 7.7 (6.3-9.5) | 1 |
| `crypto/tls` as it is | 5.6 (5.2-7.2) | 0.7 |
| **`crypto/tls`, 16 records in one write** | **10.2 (8.7-13.4)** | **1.3** |
| The same batches from our own record layer (commit 3a30f35) | 15.2 (14.8-17.6) | 2.0 |

Batching costs memory, because a blocked writer holds its buffer: 365 MiB against 125 MiB with 1,000 of them.

## The fastest option lost

A profile of the batched path had 28% in AES-GCM and 12% in copies. Commit 3a30f35 took over the sending side
after the handshake. It got the traffic secret through `KeyLogWriter`, found the sequence number by decrypting
the last record, and sealed records straight from the shared segment with AVX-512 VAES assembly: 12.3 GB/s
against 2.9 GB/s. Its output equalled `crypto/cipher`'s for 2,000 keys, and it worked with OpenSSL's client,
key updates included (tests in bd835c1).

It gains 49% and reaches the target. Commit 5eea99e removed it: it would put unreviewed cryptography on every
public connection, and one record of `crypto/tls` reaching the wire after the takeover would repeat a nonce
without any visible failure. The link limits a server before its CPU does, since 25 Gbit/s needs about 3 cores
without it. Wider AES in Go's standard library would bring much of the gain with no change here.

## No gain

Three alternating runs of 2 s each, which are noisy. Compare within a row.

| Idea | With | Without |
|---|---|---|
| `TCP_NOTSENT_LOWAT` of 256 KiB, to keep pages in cache | 13.4 (10.0-14.3) | 13.0 (7.9-15.2) |
| Raw system calls, so the Go scheduler does not hand off the thread | 13.7 (11.7-14.2) | 13.0 (7.9-15.2) |
| Batches of 512 KiB (595 MiB instead of 344) | 13.2 (12.6-14.9) | 13.2 (13.0-13.6) |
| `TCP_CORK` around the body | 10.3 (8.7-11.5) | 11.3 (10.9-11.4) |
| `TCP_CORK` instead of batching | 5.4 (4.5-6.4) | 11.3 (10.9-11.4) |

The last was my wrong guess: I expected the gain of batching to come from fuller packets, which a cork gives for
free. It needs the fewer system calls.

## At the real cadence

One profile of `tls-cadence` at 34e3f67 has 48% in the kernel, 33% in AES-GCM and 9% in the two copies. Twice nginx would need about 30% less, which only wider AES could give.
d33a9f2 shortened a batch to 15 records, because 16 with their tags exceed four offloaded packets of 64 KiB. That is calculated; its gain was not measured by itself.

### Roofline

µs for one delivery of 1.5 MB, from one profile of each server at 7d0e157 on a busy Zen 5 virtual machine.

| Part | Bitlark | nginx |
|---|---|---|
| AES-GCM | 670 | 150 |
| Interrupts between processors: 26 packets against one for each of 92 records | 430 | 1,180 |
| Two copies in the process | 100 | 50 |
| Everything else: TCP, its copy and zeroed pages, system calls, the request | 440 | 1,200 |

Go's AES-GCM takes 330 µs at best there, and 500 on average beside other load. The ratio to nginx thus follows the machine: it rises with the cost of an interrupt, and falls where OpenSSL has AVX-512.

### Options at that cadence

Gbit/s per core in `tls-cadence` on a Zen 3 virtual machine, median and range of four to six alternating runs. Compare within a row.

| Idea | With | Without |
|---|---|---|
| `MSG_MORE` on each batch but the last | 8.4 (7.1-9.4) | 8.4 (7.3-9.1) |
| Batches of 31 records | 8.7 (7.3-9.0) | 8.4 (7.3-9.1) |
| OpenSSL's AES-GCM under `crypto/tls` (c94f8ac), with cgo | 6.8 (6.6-7.1) | 8.4 (7.8-8.5) |
| The same without cgo; with `golang-fips/openssl` | 7.2 (6.5-7.6); 7.1 (6.4-7.9) | 8.4 (7.8-8.5) |
| For nginx: `ssl_buffer_size` and `output_buffers` of **64 KiB** | 4.2 (4.0-4.4) | 3.9 (3.2-4.1) |
| The same with 256 KiB; with 1.5 MB, which took 1.6 GB and fell 4 s behind in one run | 4.0 (3.8-4.2); 4.5 (3.6-4.7) | 3.9 (3.2-4.1) |

c94f8ac writes no cryptography: it replaces only the cipher inside the suite of `crypto/tls`, through `go:linkname`. OpenSSL's wide code needs AVX-512, which Zen 3 lacks, and its
Go bindings make a context and several foreign calls for each record. On a busy Zen 5 the server needed 7,900 profile samples (7,000-8,800) against 9,600 (8,000-10,100), in three runs, and nginx 12,400.
I had calculated 30% less. That is not worth a dynamically linked executable that depends on unexported types, so f1ae7eb removes it.

Sending batches of 31 records through [a pipe with large buffers](plain-write-path.md#at-the-real-cadence) cut the interrupts from 23% of the profile to 15%, and gained nothing:
9,800 samples (9,300-10,100) against 8,700 (8,400-9,000), in three runs on that Zen 5.

`GOEXPERIMENT=boringcrypto` seals no faster than Go (315 µs against 328 at best), and Go 1.28rc1 has no VAES either. Kernel TLS has it, and would also save the copies, but no available kernel had `CONFIG_TLS`.

nginx saturates two cores in `tls-cadence` and then loses a tenth, which flattered earlier ratios on slow machines. Give it three with `--server-core-count`.
