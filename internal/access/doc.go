// Package access decides who may use each public route, and whether a server may send a stream's bytes.
//
// # Routes
//
// A node serves its public routes from one [Mux], and [Mux.Handle] requires a [Class] for each. No list
// of guarded routes exists, so a new route cannot be public by omission.
//
// # Leases
//
// The access [Policy] of a stream is its latest takedown and whether it is private, by a setting or by an admin call.
// A server may have missed a change of that policy, so a successful response of [ClassViewer] needs a [Lease]: a statement that the
// server's policy included every change that had been confirmed at Lease.IssuedAt. It lasts [LeaseDuration]. It has three sources:
//
//   - etcd, for all streams. The server reads the version of the policy, and renews once it has applied that version.
//   - A majority of the stream's metadata.LeaseGroup, for a holder of the stream. Each answer has the member's policy.
//   - Any server that has a lease. It passes the lease on with each replica status and window read, without
//     extending it, so a server without etcd opens no connection for it.
//
// A 403 needs a lease too, because a restriction may have been lifted. For that a directory node has the one from etcd.
//
// A lease for one stream contains the policy itself instead of a version, so its receiver is never behind it.
//
// # Invariants
//
//  1. A server applies the policy of a lease before it stores the lease.
//  2. A lease is dated by the sending of its request, or earlier, on the monotonic clock.
//  3. A change is confirmed only after its commit in etcd, and after so many members of each lease group have
//     applied it that the others are no majority. See admin.Revoker.
//
// No request that arrives LeaseDuration after a confirmation is therefore served under the earlier policy.
//
// A further kind of change gets that guarantee by becoming a field of Policy and of the stream's record, advancing
// the version in etcd, and awaiting the same confirmation. A live request may be held for timeouts.HeaderDeadline after
// its check. A takedown leaves it no segment, but a change that leaves the broadcast running must also wait that long,
// as that of Policy.Access does.
//
// # Renewal
//
// Every 1.5 s a server reads the policy's version in etcd. A fenced etcd counts once every former server has reported
// or is removed. After 3 s without etcd, a holder asks its lease group twice a second, and needs a majority that
// includes itself. Only holders open connections for leases, and only to their voters.
//
// # Confirmation
//
// A directory node sends a committed change to the holders, directly and through each other. After 0.4 s it also asks
// the voters. Silence and refused connections prove nothing.
//
//   - Each change needs evidence that the pair cannot save with the old key: the owner's receipt, the backup's seal,
//     the removal of a holder, or the voters' proof.
//   - A takedown or a private stream also needs evidence that no lease can be renewed: in each lease group, receipts or
//     removals of both holders, or of at least half of the members.
//   - The record keeps the group of a former holder until its segments expire, because it may be partitioned together
//     with its voters.
//   - Each record has the stream's takedown and access, for a group whose members have all missed them.
//   - The call for a private stream then waits 2.5 s, for which a server may hold a live request.
//   - An acknowledgement of a restarted server counts, except in one failure domain, whose new processes may be duplicates.
//   - unconfirmed-takedowns/ in etcd names the servers until they have confirmed, so that a repeated call asks the
//     same ones.
package access
