package placement

// ReplicaReason states why a replica was started. Its server keeps it, so it outlasts the directory node that has decided.
type ReplicaReason string

// Replica reasons.
const (
	ReasonOwner  ReplicaReason = "owner"
	ReasonBackup ReplicaReason = "backup"
	// ReasonFormerOrigin was the owner or the backup of an earlier epoch.
	ReasonFormerOrigin ReplicaReason = "former-origin"
	// ReasonGateway was started by a subscriber, to bring the stream into the region.
	ReasonGateway ReplicaReason = "gateway"
	// ReasonArrival was started by a viewer that no directory node had announced, such as a spilled one.
	ReasonArrival ReplicaReason = "arrival"
	// ReasonFirstViewer was the first replica of its region.
	ReasonFirstViewer ReplicaReason = "first-viewer"
	// ReasonFailover was started for viewers that had lost their server.
	ReasonFailover ReplicaReason = "failover"
	// ReasonSurge was started on an entry server while the audience was surging.
	ReasonSurge ReplicaReason = "surge"
	// ReasonAudience was started because the stream had fewer replicas than its replica target.
	ReasonAudience ReplicaReason = "audience"
	// ReasonEntry was started on an entry server, to spare one viewer a redirect.
	ReasonEntry ReplicaReason = "entry"
	// ReasonLoad was started because the servers of the other replicas had little free capacity.
	ReasonLoad ReplicaReason = "load"
)

// getReplicaReason returns the reason for a new replica on server.
func (l *lookup) getReplicaReason(server *serverState) ReplicaReason {
	replicas, isEntry := l.stream.listServingReplicas(), server.id == l.EntryServer
	switch {
	case l.Kind == ViewerDisplaced:
		return ReasonFailover
	case len(replicas) == 0:
		return ReasonFirstViewer
	case isEntry && l.stream.demand.surge.isSurging(&l.policy.settings, l.topology):
		return ReasonSurge
	case l.isBelowTarget(len(replicas), replicas[0]):
		return ReasonAudience
	case isEntry:
		return ReasonEntry
	}
	return ReasonLoad
}
