// Package testcluster runs `bitlark dev` for end-to-end tests, and injects process faults.
package testcluster

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/devcluster"
	"bitlark.example/bitlark/internal/host/ports"
	"bitlark.example/bitlark/internal/host/subprocess"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

const (
	startTimeout = 2 * time.Minute
	stopTimeout  = 10 * time.Second
	logTailBytes = 3000
)

// Options describes a test cluster. Regions are named region-0, region-1 and so on.
type Options struct {
	// Regions and ServersPerRegion default to 2, and DirectoriesPerRegion to 1.
	Regions              int
	ServersPerRegion     int
	DirectoriesPerRegion int
	// ServerCapacityMbps defaults to 25,000.
	ServerCapacityMbps float64
	// ServerFlags and DirectoryFlags are extra arguments, each as --name=value.
	ServerFlags    []string
	DirectoryFlags []string
	// TLS serves HTTPS. http.DefaultTransport, its clones and NewCommand trust the certificate.
	TLS bool
	// Demo broadcasts real video as the stream "demo".
	Demo bool
	// Ingress starts an ingress in each region.
	Ingress bool
	// DataDirectory defaults to a temporary directory.
	DataDirectory string
	// BinaryPath is the bitlark command of all nodes. It defaults to that of the work tree.
	BinaryPath string
}

// Cluster is a running cluster. Its methods fail the test on an error.
type Cluster struct {
	devcluster.Manifest
	DataDirectory string
	Admin         *client.Admin

	t         testing.TB
	dev       *subprocess.Process
	allocator ports.Allocator

	mu        sync.Mutex // Guards restarted.
	restarted map[string]*subprocess.Process
}

// Start runs a cluster until the test ends. A data race or a panic in any node fails the test.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	c := &Cluster{t: t, DataDirectory: cmp.Or(options.DataDirectory, t.TempDir()), restarted: make(map[string]*subprocess.Process)}
	argv := []string{
		cmp.Or(options.BinaryPath, GetBinaryPath("bitlark")), "dev", "--port=0", "--data-dir=" + c.DataDirectory,
		fmt.Sprint("--regions=", cmp.Or(options.Regions, 2)),
		fmt.Sprint("--servers-per-region=", cmp.Or(options.ServersPerRegion, 2)),
		fmt.Sprint("--directories-per-region=", cmp.Or(options.DirectoriesPerRegion, 1)),
		fmt.Sprint("--server-capacity-mbps=", cmp.Or(options.ServerCapacityMbps, 25000)),
		fmt.Sprint("--no-demo=", !options.Demo),
		fmt.Sprint("--no-ingress=", !options.Ingress),
	}
	if options.TLS {
		argv = append(argv, "--tls")
		certificateDirectory := devcluster.GetCertificateDirectory(c.DataDirectory)
		c.checkError(os.RemoveAll(certificateDirectory))
		c.checkError(os.CopyFS(certificateDirectory, os.DirFS(devcluster.GetCertificateDirectory(os.Getenv(binaryDirectoryVariable)))))
	}
	for _, flag := range options.ServerFlags {
		argv = append(argv, "--server-flag="+flag)
	}
	for _, flag := range options.DirectoryFlags {
		argv = append(argv, "--directory-flag="+flag)
	}
	var err error
	c.dev, err = subprocess.StartProcess(argv, devcluster.GetLogPath(c.DataDirectory, "dev"))
	c.checkError(err)
	t.Cleanup(func() {
		c.StopCluster()
		c.allocator.Close()
		c.checkLogs()
	})
	testwait.WaitUntil(t, startTimeout, func() (err error) {
		select {
		case <-c.dev.Exited:
			c.checkError(errors.New("bitlark dev has exited"))
		default:
		}
		c.Manifest, err = devcluster.ReadManifest(c.DataDirectory)
		return err
	})
	c.Admin, err = client.NewAdmin(client.AdminOptions{DirectoryURLs: c.DirectoryURLs, Token: c.AdminToken})
	c.checkError(err)
	return c
}

// StopCluster stops every node and keeps the data.
func (c *Cluster) StopCluster() {
	c.mu.Lock()
	processes := []*subprocess.Process{c.dev}
	for _, process := range c.restarted {
		processes = append(processes, process)
	}
	c.mu.Unlock()
	subprocess.StopProcesses(stopTimeout, processes...)
}

// GetNode returns the node with id.
func (c *Cluster) GetNode(id string) devcluster.Node {
	c.t.Helper()
	index := slices.IndexFunc(c.Nodes, func(node devcluster.Node) bool { return node.ID == id })
	if index < 0 {
		c.t.Fatalf("cluster has no node %q", id)
	}
	node := c.Nodes[index]
	c.mu.Lock()
	defer c.mu.Unlock()
	if process := c.restarted[id]; process != nil {
		node.PID = process.Pid
	}
	return node
}

// ListNodes returns the nodes with role in region, which may be cluster.AllRegions.
func (c *Cluster) ListNodes(role cluster.Role, region string) []devcluster.Node {
	var nodes []devcluster.Node
	for _, node := range c.Nodes {
		if node.Role == role && (region == cluster.AllRegions || node.Region == region) {
			nodes = append(nodes, c.GetNode(node.ID))
		}
	}
	return nodes
}

// CreateKey returns a new key for stream.
func (c *Cluster) CreateKey(stream string) string {
	c.t.Helper()
	key, err := c.Admin.RotateKey(c.t.Context(), stream)
	c.checkError(err)
	return key
}

// GetStream returns the owner, backup and replicas of stream. It waits for a directory to know it.
func (c *Cluster) GetStream(stream string) (status client.StreamStatus) {
	c.t.Helper()
	testwait.WaitUntil(c.t, stopTimeout, func() (err error) {
		status, err = c.Admin.GetStream(c.t.Context(), stream)
		return err
	})
	return status
}

func (c *Cluster) checkError(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// checkLogs reports races and panics, and prints the end of each log if the test has failed.
func (c *Cluster) checkLogs() {
	paths, err := filepath.Glob(devcluster.GetLogPath(c.DataDirectory, "*"))
	c.checkError(err)
	tails := make([][]byte, len(paths))
	for index, path := range paths {
		content, err := os.ReadFile(path)
		c.checkError(err)
		for _, marker := range []string{"WARNING: DATA RACE", "panic: ", "panic serving", "fatal error: "} {
			if offset := bytes.Index(content, []byte(marker)); offset >= 0 {
				c.t.Errorf("%s:\n%s", filepath.Base(path), content[offset:min(offset+2*logTailBytes, len(content))])
			}
		}
		tails[index] = content[max(len(content)-logTailBytes, 0):]
	}
	if c.t.Failed() {
		for index, path := range paths {
			c.t.Logf("end of %s:\n%s", filepath.Base(path), tails[index])
		}
	}
}
