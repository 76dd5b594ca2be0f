# Standbys that can take a whole region

## Problem

In `peak-region-lost`, Frankfurt is killed while the fleet is 61% full, and 158,861 admitted viewers were refused. Two causes were known:

- Every viewer's first standby outside its region was in the nearest region. London has room for about 120,000 of Frankfurt's 360,000.
- The server was chosen by the viewer's ID, and hosts whatever resumes there. A stream of 30 viewers got up to 30 replicas, whose copies took the viewers' capacity.

Figures are simulated with seed 1 unless they say otherwise, and times are in milliseconds. "Copies" and "replicas" are the copy bytes and the busiest
server's replicas 30 s after the fault, over those before.

## The simulator's correction

The simulator lacked two things that the product does: a replica leaves a source whose copy is 1.5 s late, and a server whose copies have grown moves viewers
away. Adding them changed no policy, so it is no gain. Full scale, initial window 32:

| | Refused | Resume p99 | Save to viewer p99 | Background join p99.9 | Moved | Copies | Replicas |
|---|---|---|---|---|---|---|---|
| Before | 158,861 | 3,000 | 6,323 | 3,638 | 157,973 | | 2.3 |
| Corrected, `b4031123` | 153,132 | 3,315 | 1,797 | 4,192 | 527,955 | 1.08 | 2.11 |

Most of the reported lag was the simulator's, and the refusals were real. The product paid for the lag with 370,000 more moves.

## Design

- **Groups.** The viewers of one replica form 1, 2, 4 or more groups of about 64 at most, and a group shares its standbys. The server needs only its own viewer count, so there is
  no message for each stream. One standby for each stream fails for a raid, which may have 16 viewers on each of 144 servers.
- **Gateways.** The first group of a region's first replica goes to the surviving origin or its gateway, where another region's first replica is.
- **Shares.** Directory nodes divide their region's viewers among the nearest regions, up to half of each one's free capacity, and send that map in the heartbeat.
- **No way back.** A viewer that a full standby turns away is not sent to its own region.

Each rule left out in turn, at scale 0.25 and `4429010b`. All rows but the first have the last rule:

| | Refused | Resume p50; p99 | Save to viewer p99 | Background join p99.9 | Refused joins | Moved | Copies | Peak replicas of a server |
|---|---|---|---|---|---|---|---|---|
| None of the four (`b4031123`, window 32) | 33,283 | 1,448; 2,853 | 1,486 | 4,054 | 0.22% | 99,907 | 1.03 | 1,722 |
| Neither groups nor shares | 0 | 1,167; 2,163 | 1,746 | 4,442 | 0.28% | 81,748 | 1.02 | 1,643 |
| No groups | 0 | 982; 1,548 | 918 | 4,330 | 0.33% | 102,723 | 1.06 | 881 |
| No shares | 0 | 857; 1,970 | 1,154 | 4,486 | 0.29% | 58,030 | 1.01 | 903 |
| No gateways | 0 | 1,078; 1,617 | 835 | 642 | 0.007% | 64,037 | 1.00 | 683 |
| **All** | 0 | 1,093; 1,666 | 853 | 694 | 0.015% | 37,498 | 1.00 | 663 |
| All, with three quarters of the free capacity | 10 | 926; 1,485 | 943 | 3,446 | 0.22% | 37,067 | 1.02 | 680 |

The first row also lacks the spill rules. Shares cost the median resume 240 ms, because most of Frankfurt's viewers now leave Europe.
Gateways gain no time, and save two fifths of the moves.

**A wrong guess.** Groups and shares were expected to end the refusals, and left 85 at full scale. A trace showed a third cause. For 1.5 s the failed region's last summary is valid, so a full standby
redirected the viewer to a dead server. After a redirect that fails, a viewer asks not to be redirected, and its next full standby could only refuse it. The second row suggests that this caused most of the original refusals, and
that overfull standbys only exposed it. Groups and shares are what keeps lag, replicas and other viewers' joins in bounds.

## Preparing the standby

`bitlark-lab sim --standby-preparation` has both candidates. Scale 0.25:

| | Killed: resume p50; p99 | Paused: resume p50; p99 | Copy bytes for each delivered byte | Peak replicas of a server | Other cost |
|---|---|---|---|---|---|
| **Nothing** | 1,093; 1,666 | 2,830; 4,112 | 0.105 | 663 | |
| A replica at each group's standby | 1,123; 1,628 | 2,917; 4,080 | 0.180 | 1,800 | |
| A spare connection from each viewer | 881; 1,336 | 2,682; 3,853 | 0.105 | 670 | Twice the connections and handshakes; about 75 MB for each server (estimated) |

Replicas gain 2% for 71% more copies, which breaks the guard of 0.11: the resume waits for the long path to the viewer, and not for the copy. Spare connections gain 260 to 330 ms, and would
bring the paused region under 4 s. They would double every server's handshakes for a rare failure, change again with each new standby, and help no HLS player. So the product prepares nothing.

## The overflow of a full standby

It went to the next farther region, which was filling with its own share. With 3.75 million viewers, where the surviving fleet ends 86% full, at scale 0.25:

| Target of the overflow | Refused, of 112,500 | Resume p99 |
|---|---|---|
| The next farther region | 1,059 | 2,606 |
| Spread over several regions | 941 | 2,914 |
| **First a server of the same region with 10% free, then spread** | 201 | 2,422 |

All of them resumed after a retry. With 3.4 million viewers none is refused. On servers of mixed capacities, an even hash of displaced viewers refused 3, and a hash weighted by capacity none.

## The region's return

Each displaced viewer's server asks every 15 s to move it home, so all moves came within two rounds. A directory node now allows 0.25% of the returning region's capacity each second. In `peak-region-returns` at
scale 0.25, the peak of new connections above the steady 2,050 a second falls from 6,400 to 3,750. The failure itself causes 91,000. Copy bytes stay within 1.06 times those before.

## Real processes

`peak-region-lost-small`: 24 servers in 6 regions, 7,200 viewers, on 6 cores of a busy machine, one valid run each, without an unexcused violation. The old code has a window of 32.

| | Old, simulated | Old, measured | New, simulated | New, measured |
|---|---|---|---|---|
| Admitted viewers refused | 87 | 0 | 0 | 0 |
| Resume p50; p99 | 1,195; 2,802 | 2,608; 4,086 | 1,166; 1,805 | 1,987; 3,590 |
| Refused joins, of 585 | 1 | 31 | 0 | 3 |
| Copies | 1.05 | 1.05 | 0.89 | 0.90 |
| Peak replicas of a server; mean of the fleet | 119; 1,268 | 114; 1,277 | 79; 1,152 | 79; 1,159 |

Placement agrees. Times do not: a simulated resume ends with the standby's newest segment, and a real one waits for the stream's next, up to 2 s later. The lab also counts no refusal that a fault
excuses as a dropped viewer, so its 0 for the old code proves little.

A second run of the new code, at `5710dcda`, had the same placement (0.90; 81; 1,164) and a resume p99 of 3,405, but refused 24 joins in the 6 s after the fault. The cause was not traced. The duration suggests an admission hold,
or the capacity that real servers reserve for repair; the simulator has neither.

## What remains

For about a second after the fault, servers keep three times their recent displaced viewers free, which closes most standbys to new viewers. Some of those use up their redirects and retry after 1 to 4 s. That is 0.015% of
joins with equal servers, but 0.2% with mixed ones, whose background join p99.9 is then 3.4 s.

With the same region cut off for 15 s instead, one valid run on real processes had no unexcused violation. The fault excused 289 skipped segments, and 2.9% of the joins were refused. A paused region was only simulated.
