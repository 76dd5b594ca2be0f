// Package access decides who may use each public route, and whether a server may send a stream's bytes.
//
// # Routes
//
// A node serves its public routes from one [Mux], and [Mux.Handle] requires a [Class] for each. No list
// of guarded routes exists, so a new route cannot be public by omission.
//
// # Leases
//
// The access [Policy] of a stream is its latest takedown and whether it is private, by a setting or by an admin call. A server may have missed a
// change of that policy, so a successful response of [ClassViewer] needs a [Lease]: a statement that the server's
// policy included every change that had been confirmed at Lease.IssuedAt. It lasts [LeaseDuration]. It has three sources:
//
//   - etcd, for all streams. The server reads the version of the policy, and renews once it has applied that version.
//   - A majority of the stream's metadata.LeaseGroup, for a holder of the stream. Each answer has the member's policy.
//   - Any server that has a lease. It passes the lease on with each replica status and window read, without
//     extending it, so a server without etcd opens no connection for it.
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
package access
