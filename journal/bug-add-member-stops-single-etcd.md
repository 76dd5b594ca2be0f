# A mistyped `add-member` stopped an etcd of one member

**Found by** an independent, model-run test of the operator's tools. After `add-member` with a wrong host, `remove-member` and `backup` failed, also after a restart.

**Cause.** The new member had a vote before its start, so the quorum was two of two. etcd's own check of the started members exempts a cluster of one.

**Fix.** The second member joins as a learner, and promotes itself once it has caught up. The comparison of histories counts no other member without a vote.

**Cost.** The second member must be a metadata node of this release. A member of an external etcd needs `etcdctl member promote`.

**Test.** `TestSecondMemberVotesOnlyOnceItHasStarted`.
