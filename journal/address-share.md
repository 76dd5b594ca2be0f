# The share of one client address

## Problem

The limit of 256 slots for each address exceeds a small server. One address that polled playlists held all 394
slots of the guide's cluster. A campus behind one address sends the same requests, and must still be served.

## Options

| Option | Verdict |
|---|---|
| A lower count | No count suits both 900 Mbit/s and 25 Gbit/s |
| A fixed share of the capacity | Half fills a server that is half busy; a tenth refuses a campus on an idle one |
| Reclaim slots that fetch no segments | A client with bandwidth passes it, and it closes admitted viewers |
| **An address may hold as much as remains free** | Built. It needs no size and no shared state |

Measured on three servers with 51 slots in all: at 1924d69 one address took 50, and the next address was refused.
The test now requires a third to two thirds for that address, and 12 joins from others.

The rule counts reserved bit/s, because a viewer can switch to a higher bitrate. Displaced viewers were exempt, so
collected tokens lifted the limit. They now get twice the share, which is about what the loss of one of three servers
needs. A client with many addresses can still fill a cluster: k addresses get k/(k+1) of it.
