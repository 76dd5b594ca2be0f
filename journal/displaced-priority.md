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

## Tokens that expire while their viewers are refused

A token lasted 30 s from the last 200 or 204, so a longer run of refusals ended the viewer's rank: 121 cases in two runs.

| Option | Result |
|---|---|
| A longer lifetime | Every former viewer would outrank new ones for that long, and forwards would have to last as long |
| **A 503 has a `Link` with a renewed token** | Chosen. Only a valid token is renewed, with the same viewer ID, so nobody gains a rank. Alone it left 16 cases in 12 runs, all of clients that repeat their old token, as the contract allows |
| **Directory nodes remember who has asked with a valid token in the last 30 s** | Added for those. It costs a lock on lookups that have a token, and does not carry over to a node that the viewer has not asked |

A refusal for a slow link renews nothing. During an outage nobody refuses, so a node that has just started accepts tokens that
expired in the 5 minutes before. The cost: a copy of a token that is kept alive by refusals outlasts the 30 s forward at its old server,
and can then take a second slot.

## Acting before the first refusal

All rules above start when a displaced viewer is refused. A later check found 18 viewers outranked after one kill, and 11 after a power loss. In
each trace the new viewer had been admitted within 0.6 s of the first refusal, by a server that had refused nobody. A flag in the summaries
between regions would take about as long. Two local rules act earlier:

- A server that has just admitted several displaced viewers expects three times as many to follow, and lowers its limit for new viewers by that. One
  viewer alone does not count, and each departure is subtracted, so a token that moves back and forth blocks nobody.
- A server above 95% holds any capacity that appears for 3 s. Directory nodes send no viewer to a full server, so it would never see a refusal.

Three runs of 200 s with kills and restarts then had no outranked viewer in 171 streaks. The rules were not measured separately.

Neither rule sees a paused server's viewers, which ask only after their timeout of 2.9 s. In one run a raid began as a server was paused, and 153 new viewers filled the
cluster in 2.5 s; a Go viewer of that server was then refused for 4 s. A directory node knows of the silence after 0.7 s, so it now withholds that server's viewer rate from new
viewers. In a region of 85 servers that is about 1% of each, which the reserve for displaced viewers already covers. Only a unit test shows the effect: the coincidence was not reproduced.

## Four full servers in a row

The simulated `faults.yaml` refused 5 displaced viewers with half of the fleet free. All came from the region that is cut off. Its viewers filled a
neighbor's last free servers faster than those reported, so a viewer could use up its redirects in 225 ms. Spreading the evacuation over 1.75 s left one.
A spilled viewer that meets a full server now continues with the next farther region, which left none.

## Cost

New viewers wait up to 3 s after the last displaced viewer was refused. Simulated at scale 0.05, seed 1, the share of
refused joins is unchanged: 0.034% in `faults`, 0.37% in `faults/partition-region` and 61.5% in `overload`.

## Marks on every node

All rules above are local: a node acts on the displaced viewers that it has seen itself. A run on nine hosts lost two regions for 10 s.
The third region refused their viewers for all that time. When the others restarted, their directory nodes had refused nobody, and sent
the first new viewers to servers that had seen no displaced one. Six displaced viewers were still without a slot 2 to 5 s later.

The promise is about the cluster: after a displaced viewer's first refusal, no node may admit a new viewer of its region. A viewer of one region can be
refused and admitted anywhere, so no local rule implies it.

| Option | Verdict |
|---|---|
| A starting server admits no new viewer for 3 s | Covers this trace only. Capacity also appears when a pause ends or directory nodes return, and every start would delay joins |
| New viewers get only capacity that has been on offer for 3 s | Covers viewers that have waited for 2 s. It misses the start of a flood, in which one node refuses while another still admits |
| A flag in the summaries | Up to 0.5 s late, sent by one node of each region only, and not at all by a node without servers |
| One flag for the cluster | A node that hears nobody, or one viewer of a very large stream, would stop all joins |
| **A mark for each region, pushed to every node, and a refusal that waits for it** | Chosen |

[docs/capacity.md](../docs/design/capacity.md#admission) has the rules. The argument:

1. A node refuses a displaced viewer for capacity only when the mark of its region is 250 ms old, so every connected node has it.
2. The viewer retries each second, and each refusal extends the mark to at least 3 s. So the mark lasts as long as the streak.
3. A directory node that starts meanwhile reads the marks before its first lookup, and a server before its first report.
4. No node admits a new viewer of a marked region.

It assumes that a mark arrives within 250 ms, which fails across a partition, and that the viewer can wait that long. A server's refusal at
the hop limit sets no mark while most of its region has room; the viewer's next lookup then finds that room. Without that condition, one token and one
full server would stop the joins of any region.

A healthy cluster has no mark, so a lookup costs one more atomic load and the subscriptions are silent. The local rules stay: they
give displaced viewers the capacity before any is refused, and also against new viewers of other regions.

Measured with a variant of `blackbox local` whose raid never ends, and which repeatedly kills the servers of one or two regions, or two whole
regions, for 3 to 12 s. Each run lasted 200 s.

| Version | Seeds | Checks of a 6 s streak | With a new viewer admitted |
|---|---|---|---|
| Local rules | 1 | 138 | 1 |
| Marks | 1, 2 | 425 | 0 |

The violation is too rare for these runs to prove its absence; the argument and the tests of each step have to. Simulated at scale 0.05,
`raid-click`, `overload` and `faults` are unchanged, but the simulator has only the local rules.

A first version marked the region by which the viewer was routed. On a viewer's last attempt that is the directory node's region, not its own.
