# Displaced viewers outrank new ones on a full fleet

## Problem

The reserve for displaced viewers, at least 4% of each server, was expected to keep this promise by itself. It does
only while the displaced viewers fit in it. The black-box test (nine servers of 20 Mbit/s, a raid beyond their
capacity, both holders of the raid's stream killed) found 154 viewers that were refused for over 6 s while new viewers
were admitted. Its history showed four causes:

1. A viewer that is refused for a stale replica keeps its slot, but no directory node sent it back to its token's
   server. Its own slot helped to make the fleet full.
2. When capacity appeared, a new viewer that asked first got it. Displaced viewers were waiting out `Retry-After`.
3. When every replica of a stream was stale, servers redirected its viewers to each other, and each first redirect
   dropped a slot. New viewers took those.
4. A repeated lookup of one token adds no pending load, to resist replays. So all waiting viewers went to any server
   that reported one free slot.

## Options

Measured with `blackbox local` on a loaded machine. The cells count 6 s streaks of refusals.

| Rules | Runs | Streaks | With a new viewer admitted |
|---|---|---|---|
| A directory node that refuses a displaced viewer refuses new ones for 3 s. A viewer returns to its server as a last resort | 2 of 100 s | 46 | 7 |
| **Also: a stale redirect keeps the slot, a return counts as a refusal, half of the repeated lookups in a full region return first, and servers refuse new viewers for 3 s too** | 3 of 100 s, 3 of 160 s | 461 | 6 |

The six were in one run with two restarts of the cluster. The four that were examined had last been served over 36 s
earlier, so their tokens had expired and they ranked as new. The rules of the second row were not measured separately.
Two runs of the old code with the first row's seeds had no streak at all, so a single run proves little.

Wrong guess: that the rule in the directory nodes would be enough. A last resort is rarely reached while reports show
a free slot somewhere, and a refusal at a server's hop limit never reaches a directory node.

A retest found one more case. A server that restarted within 0.1 s filled with new viewers in 0.2 s, before any of its
former viewers had been refused by a directory node, and eight of those then waited for over 6 s. A directory node now
recognizes the restart by the server's admission count, and offers it to no new viewer until 3 s after its previous
report.

Not built:

- Sharing the refusal among directory nodes. A waiting viewer asks the nodes in turn, so each sees a refusal when many
  wait, and the reserve takes them when few do. A few viewers of a stream whose bitrate exceeds a server's reserve can
  still lose to new viewers of smaller streams.
- Holding back only as much capacity as the waiting viewers need. It needs a count of distinct viewers across nodes.

## Cost

New viewers wait up to 3 s after the last displaced viewer was refused. Simulated at scale 0.05, seed 1, the share of
refused joins is unchanged: 0.034% in `faults`, 0.37% in `faults/partition-region` and 61.5% in `overload`.
