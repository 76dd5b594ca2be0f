# The lag metric ignored HLS players and viewers of parts

**Found by** an independent, model-run test of the operator's tools. 11 streamed responses and 12 HLS segments gave no sample, so `BitlarkDeliveryLagging` could not fire for such viewers.

**Cause.** Only a whole live body was observed.

**Fix.** A streamed response adds a sample at its last part. An HLS segment or part adds the time from its save or its request, whichever is later: the time from the save alone would count each join and rewind as lag. So a player's own backlog is not in the metric.

**Cost.** One closure for each HLS body, and one observation for each of those bodies. Not measured.

**Tests.** `TestLagIncludesStreamedResponses`, `TestLagOfANamedSegmentStartsAtItsRequest`.
