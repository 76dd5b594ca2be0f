//go:build unix

package deployment

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"bitlark.example/bitlark/internal/host/subprocess"
)

// waitTimeout exceeds the 90 s for which a server may drain after SIGTERM.
const waitTimeout = 100 * time.Second

// Local is a cluster started by `bitlark dev`. Its methods are not safe for concurrent use.
type Local struct {
	Cluster
	binary        string
	dataDirectory string
	supervisor    *subprocess.Process
	processIDs    map[string]int    // By node ID; a killed node has no entry.
	groupIDs      map[string]uint32 // By node ID; empty without partitions.
}

// StartLocal runs `binary dev` with the flags in dataDirectory, which must not exist.
func StartLocal(binary, dataDirectory string, flags ...string) (*Local, error) {
	if err := os.Mkdir(dataDirectory, 0o700); err != nil {
		return nil, err
	}
	local := &Local{binary: binary, dataDirectory: dataDirectory, processIDs: map[string]int{}, groupIDs: map[string]uint32{}}
	argv := append([]string{binary, "dev", "--no-demo", "--data-dir", dataDirectory}, flags...)
	var err error
	if local.supervisor, err = startProcess(argv, filepath.Join(dataDirectory, "dev.log"), 0); err != nil {
		return nil, err
	}
	err = waitUntil(func() error {
		cluster, err := ReadCluster(filepath.Join(dataDirectory, "cluster.json"))
		if err == nil {
			local.Cluster = *cluster
		}
		return err
	})
	if err != nil {
		return nil, errors.Join(err, local.StopCluster())
	}
	for _, node := range slices.Concat(local.Nodes, local.Ingresses) {
		local.processIDs[node.ID] = node.PID
	}
	return local, nil
}

// StopCluster ends all processes of the cluster.
func (l *Local) StopCluster() error {
	for _, processID := range l.processIDs {
		_ = subprocess.SignalProcess(processID, syscall.SIGKILL) // A node that has crashed is reported by CheckHealth.
	}
	err := l.supervisor.Signal(syscall.SIGTERM)
	<-l.supervisor.Exited // The exit status reflects the killed nodes.
	return err
}

// SignalNodes sends the signal to each node.
func (l *Local) SignalNodes(nodes []Node, signal syscall.Signal) error {
	for _, node := range nodes {
		processID, isRunning := l.processIDs[node.ID]
		if !isRunning {
			return fmt.Errorf("send %v to %s: the node is not running", signal, node.ID)
		}
		if err := subprocess.SignalProcess(processID, signal); err != nil {
			return fmt.Errorf("send %v to %s: %w", signal, node.ID, err)
		}
	}
	return nil
}

// StopNodes sends the signal to each node, and waits until all have exited.
func (l *Local) StopNodes(nodes []Node, signal syscall.Signal) error {
	if err := l.SignalNodes(nodes, signal); err != nil {
		return err
	}
	for _, node := range nodes {
		err := waitUntil(func() error {
			if subprocess.IsRunning(l.processIDs[node.ID]) {
				return fmt.Errorf("%s is still running after %v", node.ID, signal)
			}
			return nil
		})
		if err != nil {
			return err
		}
		delete(l.processIDs, node.ID)
	}
	return nil
}

// StartNodes starts stopped nodes from their argv, and waits until all are healthy.
func (l *Local) StartNodes(nodes []Node) error {
	for _, node := range nodes {
		process, err := startProcess(node.Argv, filepath.Join(l.dataDirectory, "logs", node.ID+".log"), l.groupIDs[node.ID])
		if err != nil {
			return err
		}
		l.processIDs[node.ID] = process.Pid
	}
	return l.CheckHealth(nodes)
}

// DrainServer runs `bitlark drain` for the server.
func (l *Local) DrainServer(server Node) error {
	return l.runCommand("drain", server.ID, "--timeout=90s", "--ca-file="+l.CAFile,
		"--url", l.ListNodes(RoleDirectory)[0].URL, "--admin-token-file", filepath.Join(l.dataDirectory, "admin-token"))
}

// RunEtcdCommand runs `bitlark etcd` with the arguments.
func (l *Local) RunEtcdCommand(arguments ...string) error {
	return l.runCommand(append([]string{
		"etcd", "--etcd-endpoints", l.getServerFlag("etcd-endpoints"), "--secret-file", l.getServerFlag("secret-file"),
	}, arguments...)...)
}

func (l *Local) getServerFlag(name string) string {
	for _, argument := range l.ListNodes(RoleServer)[0].Argv {
		if value, found := strings.CutPrefix(argument, "--"+name+"="); found {
			return value
		}
	}
	return ""
}

func (l *Local) runCommand(arguments ...string) error {
	if output, err := exec.Command(l.binary, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("bitlark %v: %w: %s", arguments, err, output)
	}
	return nil
}

// CheckHealth waits until /healthz of each node answers 200.
func (l *Local) CheckHealth(nodes []Node) error {
	client := l.newSingleUseClient(time.Second)
	for _, node := range nodes {
		err := waitUntil(func() error {
			response, err := client.Get(node.URL + "/healthz")
			if err != nil {
				return err
			}
			defer response.Body.Close()
			if response.StatusCode != http.StatusOK {
				return fmt.Errorf("/healthz of %s: status %d", node.ID, response.StatusCode)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// startProcess keeps the group ID of this process if groupID is 0.
func startProcess(argv []string, logPath string, groupID uint32) (*subprocess.Process, error) {
	command := exec.Command(argv[0], argv[1:]...)
	if groupID != 0 {
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Gid: groupID}}
	}
	return subprocess.StartLoggedCommand(command, logPath)
}

func waitUntil(checkCondition func() error) error {
	deadline := time.Now().Add(waitTimeout)
	for {
		err := checkCondition()
		if err == nil || time.Now().After(deadline) {
			return err
		}
		time.Sleep(50 * time.Millisecond)
	}
}
