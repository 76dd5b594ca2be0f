package node

import (
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

// etcdContactWarningAge is several times the interval at which a node renews its lease.
const etcdContactWarningAge = 10 * time.Second

const recoveryWarning = "no playback until every former server has sent its takedowns after a loss of etcd's data; start the stopped servers, or remove them after the restore"

// ListWarnings implements admin.Node. It adds the state of etcd to the warnings of the keyring.
func (m *member) ListWarnings() []string {
	warnings := m.keyring.ListWarnings()
	if m.isRecovering() {
		warnings = append(warnings, recoveryWarning)
	}
	if m.metadata.IsHistoryLost() {
		return append(warnings, "etcd has lost its history; new broadcasts fail until `bitlark etcd restore`")
	}
	if time.Since(m.metadata.GetLastContact()) > etcdContactWarningAge {
		return append(warnings, "no contact with etcd, which new broadcasts and ingest failovers need")
	}
	if err := m.metadata.CheckStreamsComplete(); err != nil && m.self.Role == cluster.RoleDirectory { // Only these watch the streams.
		return append(warnings, "the counts of live streams may be incomplete: "+err.Error())
	}
	return warnings
}
