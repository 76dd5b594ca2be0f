package config

import "errors"

// Metadata holds the settings of an embedded etcd member. With https URLs, the member admits
// only holders of the cluster secret.
type Metadata struct {
	Common `embed:""`

	DataDir         string `help:"Directory of the etcd data." type:"path"`
	ClientListenURL string `help:"URL on which etcd accepts nodes." default:"https://0.0.0.0:2379"`
	ClientURL       string `help:"URL at which nodes reach this member."`
	PeerListenURL   string `help:"URL on which etcd accepts other members." default:"https://0.0.0.0:2380"`
	PeerURL         string `help:"URL at which other members reach this member."`
	InitialCluster  string `help:"All members as id=peer-url, separated by commas. The default is this member alone."`
	JoinExisting    bool   `help:"Join a running cluster to which this member has been added."`
}

// CheckSettings reports every invalid setting by its key.
func (m Metadata) CheckSettings() error {
	return errors.Join(
		checkName("id", m.ID),
		checkRequired("data-dir", m.DataDir),
		checkBaseURL("client-listen-url", m.ClientListenURL),
		checkBaseURL("client-url", m.ClientURL),
		checkBaseURL("peer-listen-url", m.PeerListenURL),
		checkBaseURL("peer-url", m.PeerURL),
	)
}
