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
//   - The number floor of a generation is above every segment number and epoch of all earlier ones.
//   - Members of etcd that have different histories take no restore (divergence.go).
package recovery
