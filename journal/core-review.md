# The core beside etcd's raft and mediamtx

## Problem

A model that had written none of the code read `ownership`, `replica`, `delivery` and `metadata`, and compared them with an account of
raft and mediamtx. It had ten findings. The fixes were to change no behavior, stored format, wire format or speed.

## Findings and fixes

| Finding | Fix | Left |
|---|---|---|
| 1. `SegmentRecord` was a segment, an entry, a section and a header of sections | `Section`, and `EntryHeader`, which embeds one | A plain broadcast is still a second path; see below |
| 2. `chooseNext` had 95 lines and returned through fields | It has 17, and returns a `decision`. `decideIdleAction` is pure | `body` and `choice` stay fields, because the kernel's measurement reads them later |
| 3. One word had several meanings | The renames below | *Lease* and *gap* are public in both meanings; the glossary has them |
| 4. A replica key was a `string` named `stream` | `cluster.ReplicaKey` in the hub, the window, delivery and HLS | The planner, the messages and `StreamLocation.Stream` keep a string |
| 5. `Request` was five requests | `RequestKind` and `Upload`; validation, retries and changes of the broadcast have their own files | The checks remain methods; see below |
| 6. `Replica` had 108 methods under one lock | `segmentCache`, `sourceSelector` (time in, action out) and `subscriberSet` | Fetches and queries are still methods of `Replica` |
| 7. `StreamRecord` carried call arguments | `SwapOptions`, `StoreState` and `VoterConfiguration` | No `ReadResult`; see below |
| 8. The core knew HLS and ffmpeg | `ClientPolicy` from package `hls`; package `api` words the refusals of a run | `delivery` is also the live endpoint, and imports `net/http` |
| 9. The package documents were lists of figures | Model, one request's path, numbered invariants; names of constants instead of values | The keys in etcd stay in `metadata/doc.go`, since only a maintainer needs them |
| 10. Dense statements | No assignment or call in the header of an `if` unless it declares the operand or gives its error; `lll` at 140 | Only the eight core trees in `.golangci.yml`, without their tests |

| Was | Is |
|---|---|
| jump, ceiling, number floor | forced failover, reserved limit, minimum number |
| receipt, witness | commit marker (or a revocation's acknowledgement), unreported holder |
| section of ffmpeg, record of a segment, index of a rendition | `InitSection`, `header`, `renditionIndex` |
| loan, debt, rival | burst, deficit, competitor |

The event reason `jump`, the JSON names and the key `cold-start-floor` are public or stored, and stay. Older entries use the old words.

## Options that were not taken

- **One path for plain broadcasts and renditions** (`Entry{Sections}`). It needs a migration of every stored entry and record, and a
  multiplexed entry has no observers, so plain broadcasts would lose the retry after a forced failover. The types were divided instead, with the same JSON and protobuf.
- **A wholly pure `decideResponse`.** The choice of a body fetches a successor, and waits for credit and for link time, and each result changes
  the next question. A pure function would need those three as further actions and a state to resume from, which is the old loop again.
- **Validation as functions of (record, tail, request).** `checkUpload` also reads the repair's missing positions, the unresolved ranges, the
  rate limits, the activity and the window. A struct of those would be `stream`.
- **`ReadResult` beside the record.** A holder drops a record that is older than its own, and must drop what that read found with it.
  One field, `Store`, keeps them together.
- **Sentinel errors for ffmpeg.** The owner's answer crosses the network as a problem, so a sentinel needs a new wire code.
- **`ReplicaKey` in the planner.** The planner does not know renditions, so every one of its streams would be a key, and the type would separate nothing.
- **A struct of timings.** No caller varies them, and a struct would be a mutable global or an argument of every function. Ownership and replication
  have one `timing.go` of constants, and delivery has package `timeouts`. Nine packages now test their inequalities; one did. All held at the first run.
- **One fault injector.** All three test systems now start their nodes through `host/subprocess`. The end-to-end tests and the independent check
  both run `bitlark dev`, and signal nodes through that package. The schedules stay apart: the lab's come from a workload and act on simulated links on several hosts,
  the independent check draws its own so that it shares no assumption with the lab, and an end-to-end test has no schedule.

The reader's smaller remarks on speed (the usage meter's lock, one etcd read for each waiting client of the event feed, the copy in `listSections`) were
not measured or changed here.

## Checks

- One live delivery in `handleLive`, without sockets, before and after the division of `chooseNext`, alternately, on a loaded machine:
  medians of 6.3, 6.0 and 6.0 µs of CPU time before, and 7.6, 4.9 and 5.5 µs after. Both have 10 allocations.
- The golden encodings of records and entries are unchanged.
- The models and 3,000 schedules of each kind pass at d67abaa8, and all 64 mutations are detected at cb1df716.
- Fourteen end-to-end tests of faults, parts, renditions, takedowns and the data of all releases pass at f5dca72b.

## What went wrong

- A named string type is no protection in a `sync.Map`. The raids' map of prefetches would have compiled with a `ReplicaKey` stored and a `string`
  looked up, and would never have found an unavailable target. A search of every such map found it.
- The rename of *jump* by pattern also changed a comment about a jump of media sequence numbers, and that of *record* hid a parameter named `header`.
- The mutation tests name source text and select their scenarios by test name, so each rename and move had to follow there.

## Two late answers

The independent check found both while this work went on. Each has a test that fails without its fix.

- A request without a lease was held for 2.1 s, and then waited up to 0.9 s for the lease, so its 503 missed the 2.5 s of the API. The wait now ends with the hold.
- After a takedown and without etcd, nothing proves that no broadcast has followed. The hold then ended in a 204. It now ends as on a stale replica.
