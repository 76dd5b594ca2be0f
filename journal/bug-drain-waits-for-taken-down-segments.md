# Taken-down segments blocked a drain while a restore awaited any server

**Found by** an independent, model-run test of restores and drains.

**How it showed.** Streams were taken down, and etcd was restored while one server was stopped. The drain of a former holder handed over every stream, and then waited until its timeout.

**Cause.** The restart at a restore finds deleted entries in the log again. Their record is provisional, so nothing deleted them, and a drain waits for the entries of a stream without a known record.
It ignored removed segments only if no record had them.

**Fix.** A drain treats a stream whose entries a takedown has all removed as one without entries. The reproduction's drain now ends.

**Cost.** None: the server already answers 410 for those numbers.

**Test.** `TestTakenDownSegmentsBlockNoDrainWhileServersAreAwaited` fails without the fix.
