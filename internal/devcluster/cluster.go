package devcluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/config"
	"bitlark.example/bitlark/internal/host/ports"
	"bitlark.example/bitlark/internal/host/subprocess"
	"bitlark.example/bitlark/internal/node"
	"bitlark.example/bitlark/internal/transport/credentials"
)

const (
	startTimeout       = 2 * time.Minute
	stopTimeout        = 3 * time.Second
	healthPollInterval = 25 * time.Millisecond
)

// RunCluster starts the nodes as children of executable, calls useCluster once they accept
// requests, and stops them when it returns. It does not restart a node that exits. With
// options.TLS, it makes http.DefaultTransport trust the nodes.
func RunCluster(ctx context.Context, executable string, options Options, useCluster func(Manifest) error) error {
	if err := options.checkOptions(); err != nil {
		return err
	}
	if err := os.MkdirAll(options.DataDir, 0o700); err != nil {
		return fmt.Errorf("data-dir: %w", err)
	}
	lock, err := fileutil.TryLockFile(filepath.Join(options.DataDir, "lock"), os.O_WRONLY|os.O_CREATE, 0o600)
	if errors.Is(err, fileutil.ErrLocked) {
		return fmt.Errorf("data-dir %q is in use by another cluster", options.DataDir)
	} else if err != nil {
		return fmt.Errorf("data-dir: %w", err)
	}
	defer lock.Close()
	manifestPath := filepath.Join(options.DataDir, manifestName)
	os.Remove(manifestPath) // A killed run leaves it behind.
	defer os.Remove(manifestPath)
	if err := checkPortIsFree(options.Port); err != nil {
		return err
	}

	var allocator ports.Allocator
	defer allocator.Close()
	manifest, err := (&layout{options: options, executable: executable, allocator: &allocator}).buildManifest()
	if err != nil {
		return err
	}
	if options.TLS {
		if err := credentials.SetDefaultAuthorities(manifest.CAFile); err != nil {
			return err
		}
	}
	isNew := !slices.ContainsFunc(manifest.Nodes, func(member Node) bool { return node.HasJoinedCluster(member.DataDir) })
	var processes []*subprocess.Process
	defer func() { subprocess.StopProcesses(stopTimeout, processes...) }()
	for index, node := range manifest.Nodes {
		if err := os.MkdirAll(node.DataDir, 0o700); err != nil {
			return err
		}
		process, err := subprocess.StartProcess(node.Argv, GetLogPath(options.DataDir, node.ID))
		if err != nil {
			return err
		}
		processes = append(processes, process)
		manifest.Nodes[index].PID = process.Pid
	}
	startCtx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for index, node := range manifest.Nodes {
		if err := WaitUntilHealthy(startCtx, node.URL, processes[index]); err != nil {
			return fmt.Errorf("start node %q (log: %s): %w", node.ID, GetLogPath(options.DataDir, node.ID), err)
		}
		if node.Role == cluster.RoleMetadata && isNew { // It precedes the nodes that wait for this.
			if err := initializeCluster(startCtx, manifest.etcdAccess); err != nil {
				return fmt.Errorf("initialize the cluster: %w", err)
			}
		}
	}
	if err := writeManifest(options.DataDir, manifest); err != nil {
		return err
	}
	return useCluster(manifest)
}

// initializeCluster waits for no fence, because no server has a position.
func initializeCluster(ctx context.Context, access config.EtcdAccess) error {
	etcd, err := node.OpenMaintenance(access)
	if err != nil {
		return err
	}
	defer etcd.Close()
	return etcd.EnsureInitialized(ctx)
}

func checkPortIsFree(port int) error {
	listener, err := net.Listen("tcp", ports.FormatLoopbackAddress(port))
	if err != nil {
		return fmt.Errorf("port %d is not available; choose another with --port: %w", port, err)
	}
	return listener.Close()
}

// WaitUntilHealthy polls /healthz at baseURL until it answers 200, process exits or ctx ends.
func WaitUntilHealthy(ctx context.Context, baseURL string, process *subprocess.Process) error {
	return WaitUntilStarted(ctx, baseURL, process, false)
}

// WaitUntilStarted is WaitUntilHealthy, but also accepts a server that is api.NodeRecovering while acceptsRecovering returns true.
func WaitUntilStarted(ctx context.Context, baseURL string, process *subprocess.Process, acceptsRecovering bool) error {
	client := http.Client{Timeout: time.Second}
	for {
		if response, err := client.Get(baseURL + "/healthz"); err == nil {
			body, _ := io.ReadAll(response.Body)
			response.Body.Close()
			if response.StatusCode == http.StatusOK || (bytes.Contains(body, []byte("server is "+api.NodeRecovering)) && acceptsRecovering) {
				return nil
			}
		}
		select {
		case <-process.Exited:
			return errors.New("the process has exited")
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(healthPollInterval):
		}
	}
}
