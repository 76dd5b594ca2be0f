// Package deployment describes a cluster under test, and controls the processes of a local one.
package deployment

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"bitlark.example/bitlark/test/blackbox/history"
)

// The roles of cluster.json.
const (
	RoleServer    = "server"
	RoleDirectory = "directory"
	RoleMetadata  = "metadata"
)

// Node is an entry of cluster.json. PID, DataDirectory and Argv are needed only for local faults.
type Node struct {
	ID            string   `json:"id"`
	Role          string   `json:"role"`
	Region        string   `json:"region"`
	URL           string   `json:"url"`
	PID           int      `json:"pid"`
	DataDirectory string   `json:"data_dir"`
	Argv          []string `json:"argv"`
}

// Cluster is the content of cluster.json.
type Cluster struct {
	AdminToken string `json:"admin_token"`
	Nodes      []Node `json:"nodes"`
	// CAFile holds the authority of the nodes' certificates. Without it, the system's authorities apply.
	CAFile string `json:"ca_file"`
	// Ingresses are not in Nodes. RTMPURLs and SRTURLs have their order.
	Ingresses []Node   `json:"-"`
	RTMPURLs  []string `json:"rtmp_urls"`
	SRTURLs   []string `json:"srt_urls"`
	// PlaybackSecret is the first line of PlaybackSecretFile.
	PlaybackSecretFile string `json:"playback_secret_file"`
	PlaybackSecret     string `json:"-"`

	authorities *x509.CertPool
}

// ReadCluster reads a file in the format of cluster.json.
func ReadCluster(path string) (*Cluster, error) {
	var cluster Cluster
	if err := history.ReadJSON(path, &cluster); err != nil {
		return nil, err
	}
	// An ingress is a client of the API that this package checks.
	cluster.Ingresses = cluster.ListNodes("ingress")
	cluster.Nodes = cluster.ListOtherNodes(cluster.Ingresses)
	if len(cluster.ListNodes(RoleDirectory)) == 0 {
		return nil, fmt.Errorf("%s has no node with role %q", path, RoleDirectory)
	}
	if cluster.PlaybackSecretFile != "" {
		content, err := os.ReadFile(cluster.PlaybackSecretFile)
		if err != nil {
			return nil, err
		}
		cluster.PlaybackSecret, _, _ = strings.Cut(string(content), "\n")
	}
	if cluster.CAFile != "" {
		content, err := os.ReadFile(cluster.CAFile)
		if err != nil {
			return nil, err
		}
		if cluster.authorities = x509.NewCertPool(); !cluster.authorities.AppendCertsFromPEM(content) {
			return nil, fmt.Errorf("ca_file %s has no PEM certificate", cluster.CAFile)
		}
	}
	return &cluster, nil
}

// NewTransport returns a transport with its own connections, which trusts the cluster's certificates.
func (c *Cluster) NewTransport() *http.Transport {
	return &http.Transport{MaxIdleConnsPerHost: 8, TLSClientConfig: &tls.Config{RootCAs: c.authorities}}
}

func (c *Cluster) newSingleUseClient(timeout time.Duration) *http.Client {
	transport := c.NewTransport()
	transport.DisableKeepAlives = true
	return &http.Client{Timeout: timeout, Transport: transport}
}

// FilterNodes returns the nodes for which isSelected is true.
func (c *Cluster) FilterNodes(isSelected func(Node) bool) []Node {
	var nodes []Node
	for _, node := range c.Nodes {
		if isSelected(node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// ListNodes returns the nodes with the role.
func (c *Cluster) ListNodes(role string) []Node {
	return c.FilterNodes(func(node Node) bool { return node.Role == role })
}

// ListOtherNodes returns the nodes of the cluster that are not in nodes.
func (c *Cluster) ListOtherNodes(nodes []Node) []Node {
	return c.FilterNodes(func(node Node) bool {
		return !slices.ContainsFunc(nodes, func(excluded Node) bool { return excluded.ID == node.ID })
	})
}

// FindNodeID returns the ID of the node that serves url, or "" if the URL is outside the cluster.
func (c *Cluster) FindNodeID(url string) string { return c.FindNode(url).ID }

// FindNode returns the node that serves url, or the zero value.
func (c *Cluster) FindNode(url string) Node {
	for _, node := range c.Nodes {
		if strings.HasPrefix(url+"/", node.URL+"/") {
			return node
		}
	}
	return Node{}
}

// IsServer reports whether the node with this ID is a server.
func (c *Cluster) IsServer(id string) bool {
	return slices.ContainsFunc(c.Nodes, func(node Node) bool { return node.ID == id && node.Role == RoleServer })
}

// RotateKey creates a key for the stream.
func (c *Cluster) RotateKey(ctx context.Context, stream string) (string, error) {
	var reply struct{ Key string }
	err := c.callAdmin(ctx, http.MethodPost, "/v1/admin/streams/"+stream+"/key", &reply)
	return reply.Key, err
}

// ErrNotFound is an admin call's status 404.
var ErrNotFound = errors.New("status 404")

// GetStreamStatus returns the holders and replicas of the stream.
func (c *Cluster) GetStreamStatus(ctx context.Context, stream string) (history.Placement, error) {
	var status history.Placement
	err := c.callAdmin(ctx, http.MethodGet, "/v1/admin/streams/"+stream, &status)
	return status, err
}

// TakeDownStream ends the stream's broadcast and withdraws its window.
func (c *Cluster) TakeDownStream(ctx context.Context, stream string) error {
	return c.callAdmin(ctx, http.MethodDelete, "/v1/admin/streams/"+stream, nil)
}

func (c *Cluster) callAdmin(ctx context.Context, method, path string, reply any) error {
	request, err := http.NewRequestWithContext(ctx, method, c.ListNodes(RoleDirectory)[0].URL+path, nil)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+c.AdminToken)
	response, err := c.newSingleUseClient(10 * time.Second).Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusNotFound {
		return fmt.Errorf("%s %s: %w", method, path, ErrNotFound)
	}
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("%s %s: status %d", method, path, response.StatusCode)
	}
	if reply == nil {
		return nil
	}
	return json.NewDecoder(response.Body).Decode(reply)
}
