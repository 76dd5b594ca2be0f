# Late parts multiplied the publishers' handshakes

An independent, model-run [test of overload](limits-of-one-core.md#parts) found that 800 broadcasts with parts collapse on one core.

## Symptom

It needs no excess of broadcasts. 450 used 65% of the servers' core, got half of that for 20 s, and then kept the core full for the remaining 25 s of the run.
TLS handshakes took 30% of the servers' time.

## Causes

1. Each part in flight needs a connection, so late parts raise a publisher's to eight. The priority listener had 1/16 of the open files, here 1,250, although the public one used few.
   Beyond that, each new connection closed an idle one that was needed 400 ms later.
2. A dropped segment canceled all eight requests, which closes their connections. At the end of the backlog that happened for each segment, and parts were sent behind expired ones.

## Fix

The priority listener borrows up to half of the files that the public one does not use. The publisher sends nothing behind an expired part. A timeout halves its window, and each acknowledgement adds one.
[Starts are refused earlier](cpu-capacity.md) too.

Simulated: the canceled requests of 1,000 parts, five runs each. The dropped parts hardly differ.

| Mean delay of an answer | 3 s | 4 s |
|---|---|---|
| Before | 140 to 176 | 533 to 585 |
| Nothing behind an expired part | 60 to 78 | 440 to 505 |
| The window halves | 157 to 201 | 235 to 268 |
| **Both** | 71 to 80 | 191 to 232 |
| Also keeping the requests when a late hedge names the same owner | 65 to 72 | 191 to 221 |

A window of 1 after each drop was rejected: in an earlier form of that simulation it dropped over three times the parts at 3 s.

Measured: 360 broadcasts get 35% of their CPU time for 20 s. All runs are invalid, because the load generator filled its two cores for 8 s after the shortage.

| Build | The core before | Its use is normal after | Handshakes | Dropped uploads |
|---|---|---|---|---|
| 29b35bf1 | 47% | Not in 25 s | 32% | 145 |
| Both fixes; two runs | 52%; 70% | About 20 s | 23%; 22% | 239; 100 |

**The target of 10 s is still missed.** The first opening of each window remains, and so does the upload of a backlog of 15 s.

## Regression: the loan was not returned

Another independent, model-run test opened 100 connections a second from one address at the priority listener, and sent nothing. With a limit of 1,024 files, only 470 of 800 viewers were served.
The priority listener returned a file only by closing a connection that had just finished a request. So it kept the unused ones, and closed those of working publishers after each response.

That rule is deleted. A full public table now recalls one file for each new connection, and the priority table selects the victim as at its own limit. Files that can be recalled
count as free when a server decides whether it is full. Running requests within their allowances are not recalled, so they can still keep the loan until they end.
Borrowing is unchanged, and the measurement above was not repeated. In one run each, 800 of 800 viewers are served, and a working connection stays open beside 400 idle ones.

## Tests

`TestSecondaryTableBorrowsUnusedFilesAndReturnsThem`, `TestOneAddressAtSecondaryTableKeepsNoFileThatPrimaryNeeds` and `TestLatePartsKeepTheirConnections`.
