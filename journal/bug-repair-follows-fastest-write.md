# A repair slowed to one segment for each commit

**Found by** an independent, model-run test of the pacing of repair writes, which caused it. The receiver's sync time rose from 2 to 200 ms during a repair, and 544 of 780 segments still had one copy after 45 s. `03ac1ae5` needed under 10 s.

**Cause.** A write counted as late against the shortest write of the whole repair, so the limit stayed at its least value.

**Fix.** A write that has started within the least limit measures the base time again. In the same case, all segments then had two copies within 15 s.

**Test.** `TestOnlyASlowWriteAtTheLeastLimitRaisesTheBaseTime`.
