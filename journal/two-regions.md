# Two regions

## Problem

The guide left all of etcd in the first region. When the link failed, the second region refused its own broadcasts.

## What was tried

`test/deployment/run.sh` executes the guide's shell blocks in network namespaces. It disproved two first drafts.

| Attempt | Result |
|---|---|
| Add three members in a row, and then stop an old one | etcd lost its quorum. `add-member` gave every unstarted member the new member's name, so two never started. It now admits one at a time |
| Two members in each region, and one at a third site | Both regions kept etcd, but **both** running broadcasts stopped for the whole cut. Owner and backup raced to replace each other, and the backups won, on the far side from the broadcasters |
| A longer silence timeout for every backup | Not built: it slows each takeover |
| **A backup waits 2.5 s if it finds a new partner only in its own region** | Built. Each stream stays with its owner |

The wait covers the owner's search through six silent partners, and the phase of the pings. It applies only when no other
region answers, so its cost is a later takeover when one of exactly two regions goes silent.

No layout lets a region that has lost every link keep saving: the other side cannot tell that from its failure.
