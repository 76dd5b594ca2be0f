# A canceled raid returned with an old copy of etcd

**Found by** an independent, model-run test of the operator's tools. 074a7c2 has it too.

**How it showed.** etcd returned from an image that was taken between an announcement and its cancellation. After the restore every server announced the raid, and viewers followed it.

**Cause.** Neither the fence nor the restore touched `raids/`. Running servers hid the raid only until they listed it again.

**Fix.** Both delete all raids, as a loss of all data does. Running servers keep theirs until the restore. Of the other keys, an old copy also revives removed nodes, which are then listed as `down` and awaited.

**Cost.** A restore cancels valid announcements too.

**Test.** `TestCanceledRaidDoesNotReturnWithAnOldEtcd`.
