# Halving the costs

## Question for many machines

One machine has at most 8 servers at the density of [full size](full-size-time-table.md), so it cannot show what the changes gain with many peers, nor whether a tenth of the scale is now valid and clean.
The commits before and after them run `full-scale-host-lost` at scale 0.1 at the same time, on 40 hosts of 6 cores each, with polling and without the filter, like [run B](scale-after-the-redesign.md#a-control-run).
