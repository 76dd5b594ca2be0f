# A small upload exhausted a server's memory or a core

Found by an independent, model-run review of the code.

## Symptom

A 176-byte fMP4 file with a `trun` box of 2^32 samples under `moov/udta` made a server allocate until it crashed. A 16 MB MPEG-TS file
whose program table never ends took a core for over three minutes.

## Cause

Both files went whole to libraries that decode everything. mediacommon builds an entry for each declared sample of any box that it meets.
go-astits copies and parses an incomplete table again after each packet. The first mistake had been fixed for `moof` and left for `moov`.

## Fix

No library sees an upload any longer. `MeasureMP4` reads three fields of the initialization section, and `MeasureMPEGTS` reads PES headers
with the cutter's own code. Both are one pass.

The cutter of `bitlark publish` had the same kind of mistake. The list of a frame's parameter set types grew with each set and was searched for each,
a table's packets were joined again after each packet, and neither the programs of one PID nor the parameter sets that are copied into each keyframe had a limit.

Cost: the cutter remembers at most 8 KiB of parameter sets of each type, and the tracks of 253 programs for each PID. It still keeps all packets.

## Tests

`TestMP4CostDoesNotDependOnDeclaredCounts` and `TestMPEGTSCostIsLinear` limit allocation and CPU time. `FuzzMP4` and `FuzzMPEGTS` apply the same limits, with these inputs as seeds.
