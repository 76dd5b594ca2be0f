# The remaining losses of ffmpeg's files

## Variants without a playlist

**Problem.** Without a playlist, `v10.ts` of a second variant looked like the successor of `v00.ts` after nine lost files.

| Option, by reasoning | Result |
|---|---|
| Each gap needs a playlist | A proxy that alternates between two servers sends no playlist to one of them, so one lost file would stop the run |
| Refuse a skip of about ten | Refuses up to five valid files after a real loss |
| **A skip of five or more needs timestamps that have advanced by half of those files** | Chosen. Two variants have the same timestamps |

Names such as `cam19.ts` and `cam110.ts`, and those of `-strftime`, are recognized. **Cost:** one listing and one read for such a file, and a file that cannot be parsed needs its playlist after such a skip.

### Limit: a late file of another variant

Let the second variant's first file, `v10.ts`, be delayed until after `v09.ts`. Without a playlist, a single variant with two digits whose timestamps restart sends the same names and bodies, and that must be saved.
Up to four lost files before it change nothing; checking smaller skips too would refuse valid files that cannot be parsed, and is a choice. The file gets a discontinuity.

## A blocked file

A successor waited 10 s for a file that another server had listed as blocked. It now waits until 2 s before its own timeout, and a file that is blocked for 14 s is saved.

### Limit: a late file

In one run file n is lost. In another it is delayed for D on its way, or at a server that reaches nobody. All other servers see the same until D. If they wait for n without a bound, the first run saves nothing more.
If they save n+1 at any time T, then for D > T file n can only get a higher number than its successor, which breaks the order. So every design loses a file for some D.
Promise 6 acknowledges n+1 within 2 s, which bounds T, and so covers each delay above that. The safe answer is 409, a discontinuity and a warning.

**Changed test.** The two cases with a delay of 7 and 12 s before any server now assert that answer.

## Unchecked keys

256 waiting requests of any content displaced an `init.mp4`. Sections now have their own 128 MiB, which is about 4,000 of them, and other uploads take none of it.

### Limit: unchecked sections

Without etcd, a server cannot tell a section with a valid, uncached key from one with a wrong key. It must keep each that it may have to save, and its memory and disk are finite. So some number of them displaces the valid one.

## Still open: slow calls to etcd

In virtual time two runs are saved whole with swaps of up to 5 s, and not at all from 7 s. **Attempt:** with timeouts of 120 s for a file and its section, both are saved with swaps of 7 and 10 s.
It was dropped, as [before](bug-ffmpeg-distant-etcd.md): that test delays no call of the owner, whose uploads fail after 4 s, and each outage would hold eight times the bodies in memory.

## Slow calls to etcd: a timeout for each step

The earlier attempts raised one timeout for the whole start. The rule that they missed is that a start is a chain of calls, and that slow differs from down by its progress.
Each completed step (a stored section, a variant, the run's first save) now starts the 15 s of the waiting files again, for at most 2 minutes. An outage completes no step, so it holds no more bodies than before.
A file also gave up its section after 8 s while its own server was still storing it.

In virtual time both runs are saved whole with swaps of 4, 7 and 10 s. The owner's own calls are not delayed in that test.

Real processes show no gain in the simplest case. One fMP4 run of 45 s at a server behind a proxy that delays etcd, one run each:

| Round trip | Saved before | Saved now |
|---|---|---|
| 1.6, 2, 2.6 and 2.9 s | 22, none refused | 22, none refused |
| 3.5 and 4.5 s | 0 | 0 |

From 3 s the owner's own calls time out, so no publisher can start a broadcast. That timeout stays: with 2 s for an inspection, it must fit into the 6 s of a forwarded upload.
The rule can help only where the chain is longer, as with several variants or a run that follows another. Those were not measured on real processes.

**Found on the way.** A file read the record with a timeout of 1 s, so far from etcd it never saw a section that another server had stored. That read now gets 5 s once the section has been missed.

### Limit: an etcd that does not answer

**Withdrawn** after [a review](third-review-of-limits.md): the proof covers an outage that fills the disks, and neither 15 s nor 3 s. Both are known issues.

A new broadcast needs etcd, ffmpeg sends a file once, and files keep arriving. Let etcd answer its first call after D. Until D, the servers see the same as in an outage without an end, in which their finite
memory and disks force them to discard a file at some time T. So for D > T every design loses a file. T is a choice: 15 s without a step, the backlog that the cluster accepts from any publisher.
So is the 3 s after which an owner's call counts as unanswered.
The safe answer is 503, and the run starts with a later file.

## Wrong keys: a signature

A key now ends with 30 bits of an HMAC of its stream and its random part, under the cluster secret. The signature authorizes nothing, because a replaced key has one too. It selects a second set of memory limits,
at servers and directory nodes, which a client cannot reach without a key that was issued. One stream takes at most 32 waiting requests of that set, so its replaced keys cannot fill it.

| Option | Result |
|---|---|
| Copy every digest to every node | Not built. It covers old keys, but its size and its watch grow with all streams that were ever created |
| A share for each client address | Not built. Clients have many addresses, or share one |
| **A signature** | Chosen. Keys grow from 26 to 32 letters. A key of an earlier release, or of a removed secret, shares the old limit until it is replaced |

## A run that never recovered

An independent, model-run test started ffmpeg 22 s before another encoder of its stream stopped, and the run saved nothing afterwards. Its first file timed out. Each later one got its turn 2 s before its own deadline,
and spent them waiting for the file that had just failed. No request now waits for a predecessor in its last 2 s. That test then saved 23 segments in 30 s, in one run.

## The wait for a missing file

The successor of a lost file took 2.8 s at a server without its playlist, because it waited 0.8 s for that and then 2 s for the file. Both waits now overlap.

### Limit: a delay or a loss

**Withdrawn** after [a review](third-review-of-limits.md): a shorter wait acknowledges the successor of a lost file in time. It is a known issue again.

Promise 6 has two clauses: a save within 2 s, and no lost segment. Let file n be missing when n+1 arrives, and let it arrive D later. By [the order](#limit-a-late-file), n+1 is either saved after n, which takes D and a save,
or before it, and then n is lost. So once D and a save exceed 2 s, every design breaks one clause. The servers cannot know D before it has passed, so a design that keeps files for D also delays the successor of a lost file by D.

Which clause gives way is a choice. ffmpeg reads no acknowledgement, and a loss is final, so the delay does: 2 s and the save, and up to 13 s if a server has reported that it has the file.
