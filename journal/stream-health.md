# The stream list and upload health

**Problem.** A site had no list of its live channels, and nothing named a channel whose uploads all failed.

- **Where.** A rejection such as 401 or 413 never reaches the owner, and a channel that has never saved has no owner. So the node that
  answers records it. Metrics with a stream label would be 60,000 series for each field, and fields in the load reports would cost while nobody looks.
  The admin API instead polls all nodes on demand, through one directory node in each region.
- **Drops** are the step of the index minus the step of the number between two saves. The record's tail carries that across a failover.
- **A resource of its own.** Tools read `GET /v1/admin/streams/{stream}` during faults, and any paused node would add 0.7 s to it.
- **A wrong first rule:** "the newest known save is late" is true of a former owner whenever the current one misses a poll. The report now names the server.

`go test ./internal/admin -run - -bench FullScale -benchtime 4x`, measured once on 8 cores at 338db45: 60,000 streams and 1,214 nodes
in one process, with the real handlers and encoding, a fake directory state and no network.

| Request, without a cached result | Time | Body |
|---|---|---|
| First page | 468 ms | 185 kB |
| All 60 pages, decoded by the client | 1,344 ms | |
| Status | 242 ms | 317 kB |
| One stream's health | 33 ms | |

Polling for each page would take about 60 times the first page, so later pages reuse its result. Each page sorts all names again, within its 15 ms.
