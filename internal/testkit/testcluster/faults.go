package testcluster

import (
	"context"
	"fmt"
	"os"
	"syscall"
	"time"

	"bitlark.example/bitlark/internal/devcluster"
	"bitlark.example/bitlark/internal/host/subprocess"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

// SignalNode sends signal to node id. SIGSTOP pauses it, SIGCONT resumes it, and SIGTERM drains it.
func (c *Cluster) SignalNode(id string, signal syscall.Signal) {
	c.t.Helper()
	pid := c.GetNode(id).PID
	if err := subprocess.SignalProcess(pid, signal); err != nil {
		c.t.Fatalf("send %v to node %q: %v", signal, id, err)
	}
	if signal == syscall.SIGSTOP { // On a busy machine, threads handle further requests after kill has returned.
		testwait.WaitUntil(c.t, stopTimeout, func() error { return subprocess.CheckStopped(pid) })
	}
}

// KillNode sends SIGKILL to node id and waits for its exit.
func (c *Cluster) KillNode(id string) {
	c.t.Helper()
	c.SignalNode(id, syscall.SIGKILL)
	c.WaitForExit(id, stopTimeout)
}

// WaitForExit waits until the process of node id has exited.
func (c *Cluster) WaitForExit(id string, timeout time.Duration) {
	c.t.Helper()
	pid := c.GetNode(id).PID
	testwait.WaitUntil(c.t, timeout, func() error {
		if subprocess.IsRunning(pid) {
			return fmt.Errorf("node %q is still running", id)
		}
		return nil
	})
}

// WipeDisk deletes the data of the stopped node id.
func (c *Cluster) WipeDisk(id string) {
	c.t.Helper()
	c.checkError(os.RemoveAll(c.GetNode(id).DataDir))
}

// CopyDisk returns a directory with the data of the running node id at one instant.
func (c *Cluster) CopyDisk(id string) string {
	c.t.Helper()
	snapshot := c.t.TempDir()
	c.SignalNode(id, syscall.SIGSTOP)
	defer c.SignalNode(id, syscall.SIGCONT)
	c.checkError(os.CopyFS(snapshot, os.DirFS(c.GetNode(id).DataDir)))
	return snapshot
}

// ReplaceDisk replaces the data of the stopped node id with the contents of the directory snapshot.
func (c *Cluster) ReplaceDisk(id, snapshot string) {
	c.t.Helper()
	c.WipeDisk(id)
	c.checkError(os.CopyFS(c.GetNode(id).DataDir, os.DirFS(snapshot)))
}

// RestartNodes starts the stopped nodes ids again, and waits until all of them are healthy. It also accepts a
// recovering server, because that one may await servers which the test starts later.
func (c *Cluster) RestartNodes(ids ...string) {
	c.t.Helper()
	processes := make([]*subprocess.Process, len(ids))
	for index, id := range ids {
		process, err := subprocess.StartProcess(c.GetNode(id).Argv, devcluster.GetLogPath(c.DataDirectory, id))
		c.checkError(err)
		processes[index] = process
		c.mu.Lock()
		c.restarted[id] = process
		c.mu.Unlock()
	}
	ctx, cancel := context.WithTimeout(c.t.Context(), startTimeout)
	defer cancel()
	for index, id := range ids {
		if err := devcluster.WaitUntilStarted(ctx, c.GetNode(id).URL, processes[index], true); err != nil {
			c.t.Fatalf("restart node %q: %v", id, err)
		}
	}
}
