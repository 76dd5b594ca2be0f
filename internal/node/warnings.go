package node

import (
	"time"
)

// etcdContactWarningAge is several times the interval at which a node renews its lease.
const etcdContactWarningAge = 10 * time.Second

const recoveryWarning = "no playback until every former server has reported after a loss of etcd's data"

// ListWarnings implements admin.Node. It adds the state of TCP and of etcd to the warnings of the keyring.
func (m *member) ListWarnings() []string {
	warnings := m.keyring.ListWarnings()
	if m.tcp.congestionControlErr != nil {
		warnings = append(warnings, m.tcp.congestionControlErr.Error())
	}
	if m.isRecovering() {
		warnings = append(warnings, recoveryWarning)
	}
	if m.isEtcdFull.Load() {
		warnings = append(warnings, etcdFullWarning)
	}
	if err := m.metadata.CheckHistoryIntact(); err != nil {
		return append(warnings, err.Error())
	}
	if time.Since(m.metadata.GetLastContact()) > etcdContactWarningAge {
		return append(warnings, "no contact with etcd, which new broadcasts and ingest failovers need")
	}
	return warnings
}
