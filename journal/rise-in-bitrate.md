# Admitted viewers when a bitrate rises

On four servers of 20 Mbit/s, a stream rose from 1.1 to 5.2 Mbit/s, and 25 of its 30 viewers were refused. Each slot was admitted again at the declared peak, within 97% of the link,
while the refused slots still held their reservations.

| Option | Result |
|---|---|
| Admit again at the declared bitrate | 5 viewers stay, measured once. A declaration alone drops viewers |
| Keep every viewer | Not built: the other streams' viewers would be late |
| **Keep each slot, and shed the measured excess over the whole link** | 9 stay, measured once. That is three transfers of 5.1 Mbit/s for each server, less three copies |

A slot reserves the new bitrate if that fits, and otherwise the measured one. The shortfall starts planned moves. The measured rate is the mean of the recent segments without the largest,
or the rate that their deadlines need. Copies count in the proportion of the viewers' measured and declared rates, which is an estimate. A shed viewer needs room for the declared bitrate to return.
The rule adds about 100 lines.

## Limit: the bytes exceed the link

Let n viewers be admitted at rate r on links of total capacity C, and let the stream then send R > C / n. After t seconds they are owed nRt bits, and at most Ct have been sent.
The lag grows without bound, so at least n - C / R viewers must be refused or skip. Only a reservation of the maximum for each viewer, or a refusal of the broadcaster's media, prevents that state.
The first refuses the same viewers earlier, also if no rise comes. The second loses media for every viewer.

`TestRiseInBitrateRefusesOnlyViewersThatExceedTheLink` asserts exactly that count, and that every other viewer gets each segment within 6 s.
`TestReservationFollowsBitrateOfNewBroadcast` now expects a planned move instead of an immediate redirect.
