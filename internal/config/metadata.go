package config

import (
	"errors"
	"fmt"

	"go.etcd.io/etcd/client/pkg/v3/types"
)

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
		checkListenAddress("listen", m.Listen),
		m.PublicTLS.checkFiles("tls-"),
		checkRequired("data-dir", m.DataDir),
		checkEtcdURL("client-listen-url", m.ClientListenURL),
		checkEtcdURL("client-url", m.ClientURL),
		checkEtcdURL("peer-listen-url", m.PeerListenURL),
		checkEtcdURL("peer-url", m.PeerURL),
		m.checkInitialCluster(),
	)
}

func checkEtcdURL(key, value string) error {
	urls, err := types.NewURLs([]string{value})
	if err != nil {
		return fmt.Errorf("%s is %q, expected https://host:port: %w", key, value, err)
	}
	return checkPort(key, urls[0].Port(), 0)
}

func (m Metadata) checkInitialCluster() error {
	if m.InitialCluster == "" {
		return nil
	}
	if _, err := types.NewURLsMap(m.InitialCluster); err != nil {
		return fmt.Errorf("initial-cluster is %q, expected id=peer-url of each member: %w", m.InitialCluster, err)
	}
	return nil
}
