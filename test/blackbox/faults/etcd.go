//go:build unix

package faults

import (
	"context"
	"errors"
	"os"
	"syscall"
	"time"

	"bitlark.example/bitlark/test/blackbox/deployment"
	"bitlark.example/bitlark/test/blackbox/history"
	"bitlark.example/bitlark/test/blackbox/traffic"
)

// unattendedTime is how long the cluster runs on an old or empty etcd before an operator acts.
const unattendedTime = 30 * time.Second

// nodeRestartTime is how long after a restore the nodes may still be healthy from before their restart.
const nodeRestartTime = 3 * time.Second

// loseEtcdHistory returns a scenario in which etcd returns with an old copy of its data, or with none.
func loseEtcdHistory(hasOldCopy, restartsCluster bool) scenario {
	return selectServers(ownerIndex, 1, func(i *Injector, ctx context.Context, owners []deployment.Node) error {
		members := i.cluster.ListNodes(deployment.RoleMetadata)
		dataDirectory := members[0].DataDirectory
		copyDirectory, backupPath := dataDirectory+".copy", dataDirectory+".backup"
		defer os.Remove(backupPath)
		if err := errors.Join(i.cluster.RunEtcdCommand("backup", backupPath), os.Mkdir(copyDirectory, 0o700)); err != nil {
			return err
		}
		if hasOldCopy {
			err := errors.Join(i.cluster.SignalNodes(members, syscall.SIGSTOP), os.CopyFS(copyDirectory, os.DirFS(dataDirectory)),
				i.cluster.SignalNodes(members, syscall.SIGCONT),
				i.killNodes(ctx, "kill", history.ScopeServer, owners, 5*time.Second)) // The copy lacks the epoch of this failover.
			if err != nil {
				return err
			}
			traffic.WaitForDuration(ctx, 20*time.Second)
		}

		nodes, scope := members, history.ScopeTransparent
		if restartsCluster {
			nodes, scope = i.cluster.Nodes, history.ScopeCluster
		}
		err := i.killNodes(ctx, "replace-etcd-data", scope, nodes, 0,
			func() error { return errors.Join(os.RemoveAll(dataDirectory), os.Rename(copyDirectory, dataDirectory)) })
		if err != nil {
			return err
		}
		return errors.Join(
			i.recordFault("etcd-history-lost", history.ScopeTransparent, members, func() error { traffic.WaitForDuration(ctx, unattendedTime); return nil }),
			i.recordFault("restore-etcd", history.ScopeCluster, i.cluster.Nodes,
				func() error { return i.cluster.RunEtcdCommand("restore", backupPath) },
				func() error { time.Sleep(nodeRestartTime); return i.cluster.CheckHealth(i.cluster.Nodes) }))
	})
}
