# Cached pipes could take all files that the connection limit reserves

**Found by** a model's reading of the code; no failed write was observed. Connections leave an eighth of the open file limit to the disk, etcd and other nodes.
The cache of popular bodies held up to 128 pipes whatever that limit was, which is the whole reserve at a limit of 1,024.

**Fix.** The cache takes at most a quarter of the reserve.

**Cost.** Below a limit of 4,096 files, fewer bodies are sent without a copy.

**Test.** `TestPipesLeaveMostOfTheReservedFiles` in `internal/httpserver`.
