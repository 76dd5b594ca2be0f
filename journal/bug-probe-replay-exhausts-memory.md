# 8 MB from one broadcaster crashed the ingress

Found by an independent, model-run test of unusual input.

## Symptom

1,000 keyframes of alternating formats and one frame of 8 MB made the ingress allocate over 2 GiB.

## Cause

A period starts by writing the frames that its probe has collected. A change of format among them started another probe, which cloned the rest and
started a period in turn. Each of up to 1,023 levels of recursion kept its own clone.

## Fix

A further period among the probe's frames starts without a probe, so each frame is cloned once and written once. The same input now raises the resident memory from 35 to 68 MiB.

Cost: such a period keeps the audio format of its predecessor until the audio changes.

## Tests

`TestProbeCopiesEachFrameOnce`. It allocated 223 MB before.
