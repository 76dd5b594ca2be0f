# Takedown

**Problem.** The only way to remove a stream was to rotate its key. It then stayed live for 90 s, and could be rewound for 305 s.
A takedown must hold across restarts and failovers, and a later broadcast under the same name must not bring the window back.

Only the last option was built. The others lost on paper.

| Option | Why not |
|---|---|
| Ask the owner to end the broadcast and expire the window | It needs a working pair of holders, and a replica that is cut off keeps its newest segment |
| A list of blocked names, checked before the routes | A second route match on every request. A new key must lift the block, which exposes the old window again |
| Retire the record at its ceiling, and publish that number | Chosen |

The reserved ceiling bounds every number that the old holders can assign, so the directory node needs no seal and no answer from them.
A bound on numbers never has to be lifted. A replica that loses all its segments takes the state of an ended broadcast, from which the
existing code gives 404 and 410, so delivery did not change. The price is a jump of the numbers, and a key in etcd for each stream that was ever taken down.

Three races were found by reading the code, and each has a test:

- An upload that passed its key check just before the transaction could start a new broadcast after it. The retired record has `needs_key`.
- A source that cannot reach etcd keeps sending. Replicas refuse its segments and proofs.
- A restarted holder answers from its disk without reading the record. Servers hold requests until they have listed the takedowns.

The first version also let `etcd restore` add the revoked key again, because it adds keys to streams that have none.

The second kept takedowns only in etcd. With a takedown, a rollback of etcd and a restore, all 15 nodes of a development cluster served the removed
window again: the restore restarts the servers, and the segment log does not record deletions. Servers now write their takedowns back to a fenced
etcd, as they do with records, and backups have them. Writing one back deletes the key, which must be older. Omitting the backup's key for every
stream with a takedown would lose the keys of reinstated streams, so a restore adds the key if the backup has the same takedown.
