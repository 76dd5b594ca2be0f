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
