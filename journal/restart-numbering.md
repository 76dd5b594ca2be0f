# Numbering after both holders restart

## Problem

After a power loss or a restart of the whole cluster, no process remembers the last assigned number. The starting design says:
read both disks, take the longer tail, and continue without a gap. That is right if at most one disk was rolled back. Two
rolled-back disks, for example two machines restored from last night's snapshots, look exactly like two intact ones.

## Options

| Option | Two intact disks | Two rolled-back or empty disks |
|---|---|---|
| Continue after the longer tail | No gap | Numbers are reused with other bytes. The simulation shows it with seed 3, and the model after 192,800 states |
| Write a marker for each epoch, and jump if it is missing | No gap | Detects empty disks, but not a rollback within the epoch |
| Write every number to etcd | No gap | Safe, but puts 30,000 writes a second and etcd's availability on the path of a segment |
| Jump above the ceiling and end the broadcast | A gap, and a new broadcast ID | Safe |
| **Keep the longer tail, jump above the ceiling, and continue the broadcast** | A gap with a marker; retries keep their numbers | No number is reused. A retry of a lost segment gets a new number |

The last option costs one gap marker after an outage that viewers notice anyway. A stock HLS player sees its media sequence
number jump. A reused number would poison caches and break a promise, so the gap is the better price.

## A wrong guess in the checker

The lab's checker assumed that a broadcast that uses more numbers than indexes has saved an upload twice, and reported 240
violations after a restart. No upload had two numbers. It now counts only numbers that some client received.

## Holders that come back late

A machine usually needs more than the 10 s after which another server jumps without any tail. At first the skipped range then
stayed unresolved: former holders served what they knew as saved, but nothing restored two copies. Now a former holder reports its
newest saved number, and the owner closes the range up to it in one more epoch, after which ordinary repair applies. One case
remains: if the backup's disk is lost and the owner has restarted, the owner cannot tell whether its last entry was saved. After a
jump by a third server, that one number answers 503.
