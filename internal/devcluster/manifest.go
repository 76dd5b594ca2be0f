// Package devcluster runs a whole cluster on loopback, with one process for each node.
package devcluster

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/config"
)

const manifestName = "cluster.json"

// Manifest is the content of cluster.json.
type Manifest struct {
	AdminToken    string   `json:"admin_token"`
	DirectoryURLs []string `json:"directory_urls"`
	Nodes         []Node   `json:"nodes"`
	// PlaybackSecretFile signs playback URLs. It is "" unless the cluster has created the secret.
	PlaybackSecretFile string `json:"playback_secret_file,omitempty"`
	// CAFile is the PEM authority of the nodes' certificate, or "" without Options.TLS.
	CAFile string `json:"ca_file,omitempty"`
	// RTMPURLs, SRTURLs and, with Options.TLS, RTMPSURLs have the ingress of each region.
	RTMPURLs  []string `json:"rtmp_urls,omitempty"`
	RTMPSURLs []string `json:"rtmps_urls,omitempty"`
	SRTURLs   []string `json:"srt_urls,omitempty"`
	// SRTPassphrase is optional for callers.
	SRTPassphrase string `json:"srt_passphrase,omitempty"`

	etcdAccess config.EtcdAccess
}

// Node describes one node process.
type Node struct {
	ID      string       `json:"id"`
	Role    cluster.Role `json:"role"`
	Region  string       `json:"region"`
	URL     string       `json:"url"`
	PID     int          `json:"pid"`
	DataDir string       `json:"data_dir"`
	// Argv starts the node again.
	Argv []string `json:"argv"`
}

// ReadManifest returns the manifest of the cluster that is running in dataDirectory.
func ReadManifest(dataDirectory string) (Manifest, error) {
	var manifest Manifest
	path := filepath.Join(dataDirectory, manifestName)
	content, err := os.ReadFile(path)
	if err != nil {
		return manifest, err
	}
	if err := json.Unmarshal(content, &manifest); err != nil {
		return manifest, fmt.Errorf("parse %q: %w", path, err)
	}
	return manifest, nil
}

// ListRegions returns the names of the regions in the order of their numbers.
func (m Manifest) ListRegions() []string {
	var regions []string
	for _, node := range m.Nodes {
		if !slices.Contains(regions, node.Region) {
			regions = append(regions, node.Region)
		}
	}
	return regions
}

// GetAdminTokenPath returns the file that holds the admin token.
func GetAdminTokenPath(dataDirectory string) string {
	return filepath.Join(dataDirectory, "admin-token")
}

// GetLogPath returns the file that receives the output of node id.
func GetLogPath(dataDirectory, id string) string {
	return filepath.Join(dataDirectory, "logs", id+".log")
}

// writeManifest publishes manifest atomically, so a reader never sees a partial file.
func writeManifest(dataDirectory string, manifest Manifest) error {
	content, err := json.MarshalIndent(manifest, "", "  ")
	if err != nil {
		return err
	}
	path := filepath.Join(dataDirectory, manifestName)
	if err := os.WriteFile(path+".tmp", content, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}

// GetReadTokenPath returns the file that holds the read token.
func GetReadTokenPath(dataDirectory string) string {
	return filepath.Join(dataDirectory, "read-token")
}
