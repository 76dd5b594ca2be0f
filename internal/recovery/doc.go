// Package recovery is the state machine by which a cluster survives the loss or rollback of etcd's data.
// Its whole state is in etcd, so any process can continue a transition that another has begun.
//
//	From             To               Made by                                      File
//	empty            PhaseNormal      Operator.InitializeCluster                   initialization.go
//	PhaseNormal      PhaseFenced      a Participant that detects a loss            fence.go
//	any              PhaseCollecting  Operator.SubmitRequest, with a backup        request.go
//	PhaseCollecting  PhaseMerging     any process, once no server is missing       merge.go
//	PhaseMerging     PhaseNormal      the same process, in the next generation     merge.go
//
// In PhaseFenced and PhaseCollecting, each Participant writes its state back and reports (participant.go). The package
// does not know keys or stream records: a Node writes them back and merges them.
//
// Invariants:
//   - PhaseMerging starts only if every former server has reported in the current round or has been removed
//     (formerservers.go). No timeout replaces a report, so an etcd in PhaseNormal is complete.
//   - Every write-back and every write of a merge is conditional on the value of the generation key.
//   - A backup is read only within PhaseNormal of one generation (backup.go).
//   - No backup is merged whose cluster ID differs from that of every reporting node (clusterid.go).
//   - The minimum number of a generation is above every segment number and epoch of all earlier ones.
//   - Members of etcd that have different histories take no restore (divergence.go).
//
// # Detection
//
// Each write also modifies a key that belongs to the writing process. That process and revision are a checkpoint.
// Every node reads the newest one at least every 2 s. A server keeps it in etcd-position.json, and stores its record's
// checkpoint with every segment.
//
// Every access to records and keys requires the node's checkpoint, revision and generation. A node that finds them
// missing overwrites the generation with a fence. No node uses a result until its connection has answered for 1 s, so
// one node with evidence that reaches etcd in that time protects all. Only bitlark etcd init and a restore create a
// generation.
//
// # Reports and the merge
//
// Former servers are those that etcd, the backup or any node's roster names. A server keeps its roster and its last
// 1,024 ended broadcasts in retained-history.json. It reports after it has written back its roster, records, windows,
// keys, takedowns and ends.
//
// A report counts for one round. A restore request or a cold start of etcd begins another, because a fence returns
// with its volume, and a different volume may have run meanwhile. A server that starts in a fence is recovering. It
// serves once no server is missing, or after the restore if one is requested.
//
// The merge keeps each stream's highest epoch, unless etcd, the backup or a takedown shows that its window is gone. A
// record is on its holders' disks before the first segment of its epoch, and before a client is told of an end. A
// broadcast whose record was last current over 315 s ago, by the wall clock, returns as ended.
//
// # Cold starts
//
// An embedded member that starts with data and finds no running quorum cannot tell whether that data is an old copy.
// Before it serves, it stores the time in microseconds as the cold-start minimum. An epoch without a seal begins above
// it: that of a new or retired stream, of restarted holders, or of a forced failover. Running pairs keep their reserved numbers
// (package ownership has that rule), and a new cluster starts at 1.
// The epoch and numbers of a takedown, and the order of a key, also continue above it, so they
// outrank a lost history at a later restore. With an external etcd the nodes raise the minimum number, also after a mere
// election. At each new connection they read the expiry of a lease that nobody renews, which each new leader
// postpones.
package recovery
