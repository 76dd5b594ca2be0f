# The age of a pushed freshness proof

## Problem

A replica needs an upper bound on the age of each proof, without clocks that agree. With polling that is simple: the answer is
newer than the request. But a poll for each proof doubles the messages and adds up to a poll interval at each hop. A pushed proof has no
request, and can wait in a socket for the whole length of a pause or a partition.

## Options

Only the last was built.

| Option | Result |
|---|---|
| Wall-clock timestamps | Wrong when a clock is stepped |
| Age at sending, counted on from arrival | Wrong: a proof that waited 30 s in a socket looks fresh |
| A request time for each subscription | Right, but needs renewals for each stream to bound drift |
| **One clock anchor for each pair of servers** | Chosen |

Every control message carries its sender's monotonic reading. The source keeps the reading that gives the highest lower bound on the
subscriber's clock, and expresses proof and save times on that clock. The subscription itself is the first reading, so a cold start
needs no extra round trip. After that a subscriber sends one reading every 2 s to each source, whatever the number of streams.

Three details matter:

- Keeping the newest reading instead of the best would be safe but harmful. One that waited out a 10 s pause of the source would
  make all of its proofs look 10 s old.
- The first reading waits for the connection to open, so the subscriber sends another as soon as the source answers.
- A reading belongs to one process. Messages name the clock by a random ID, so a restarted server ignores times meant for its predecessor.

## Cost

Each hop counts its one-way delay twice: once in transit and once as anchor error. Simulated with 100 ms round trips and a proof every
500 ms, the worst age at the third hop is 0.84 s, against a true age of about 0.68 s.

Routine proofs wait up to 10 ms, and in the test one round of 380 streams between two servers is one message. Proofs from different
origins arrive at different times and share fewer messages. In a measured 12-server lab run (scale 0.01, three faults), the hub's
periodic scan took 0.7% of the servers' CPU time and its handling of control messages 0.4%, so no longer delay was tried.

## A test problem

The tests crashed inside the race detector in two of four runs. In Go 1.26 all timers of a `synctest` bubble share one race context,
which two threads corrupt when both run an overdue timer. The first suspect, a `time.After(0)` in the test network, was not the only trigger: the
stack trace showed `bufconn`'s `AfterFunc(0)` during concurrent dials. The tests now set `GOMAXPROCS` to 1, and eight runs passed.
