# A server accepted a removed playback secret after a restore

**Found by** an independent, model-run test of the site's API. A server was stopped while the secret was replaced. After a loss of etcd's data it started before the directory node, and accepted the old signatures.

**Cause.** A server passed the newest secrets on only if `private-streams` had a pattern. That rule preceded the admin call that makes a stream private.

**Fix.** Each node's summary always has the newest secrets.

**Cost.** In a cluster without patterns, each node now registers again when the playback secrets change, as it does with patterns.

**Test.** `TestServerThatMissedARotationLearnsItWithoutAPattern`.
