//go:build unix

package faults

import (
	"context"
	"errors"
	"io/fs"
	"log"
	"os"
	"syscall"
	"time"

	"bitlark.example/bitlark/test/blackbox/deployment"
	"bitlark.example/bitlark/test/blackbox/history"
	"bitlark.example/bitlark/test/blackbox/traffic"
)

// redundancyTimeout is the promised time from a disk loss to two copies.
const redundancyTimeout = 60 * time.Second

// holderLossTime is a downtime of both holders that ends their broadcast.
const holderLossTime = 50 * time.Second

// Indexes into the result of drawServers.
const (
	ownerIndex = iota
	backupIndex
	replicaIndex
)

type scenario func(*Injector, context.Context) error

// serverScenario acts on the result of drawServers.
type serverScenario func(*Injector, context.Context, []deployment.Node) error

func listScenarios() map[string]scenario {
	return map[string]scenario{
		"kill-owner":        selectServers(ownerIndex, 1, (*Injector).killServer),
		"kill-backup":       selectServers(backupIndex, 1, (*Injector).killServer),
		"kill-replica":      selectServers(replicaIndex, 1, (*Injector).killServer),
		"pause-owner":       selectServers(ownerIndex, 1, (*Injector).pauseServer),
		"pause-backup":      selectServers(backupIndex, 1, (*Injector).pauseServer),
		"pause-replica":     selectServers(replicaIndex, 1, (*Injector).pauseServer),
		"drain":             selectServers(ownerIndex, 1, (*Injector).drainServer),
		"terminate":         selectServers(replicaIndex, 1, (*Injector).terminateServer),
		"roll-back":         selectServers(ownerIndex, 1, (*Injector).rollBackServer),
		"wipe-holders":      selectServers(ownerIndex, 2, (*Injector).wipeServersInTurn),
		"pause-and-kill":    selectServers(ownerIndex, 2, (*Injector).pauseAndKillHolders),
		"partition-owner":   selectServers(ownerIndex, 1, (*Injector).isolateNodes),
		"partition-backup":  selectServers(backupIndex, 1, (*Injector).isolateNodes),
		"partition-replica": selectServers(replicaIndex, 1, (*Injector).isolateNodes),
		"partition-holders": selectServers(ownerIndex, 2, (*Injector).isolateNodes),
		"partition-region":  selectServers(ownerIndex, 1, (*Injector).isolateRegion),
		"partition-link":    selectServers(ownerIndex, 2, (*Injector).separateHolders),
		"kill-etcd-and-owner": selectServers(ownerIndex, 1, func(i *Injector, ctx context.Context, owners []deployment.Node) error {
			nodes := append(i.cluster.ListNodes(deployment.RoleMetadata), owners...)
			return i.killNodes(ctx, "kill-etcd-and-owner", history.ScopeHolders, nodes, 20*time.Second)
		}),
		"restart-cluster-and-wipe": selectServers(ownerIndex, 2, func(i *Injector, ctx context.Context, holders []deployment.Node) error {
			err := i.killNodes(ctx, "restart-cluster-and-wipe", history.ScopeCluster, i.cluster.Nodes, 0,
				func() error { return os.RemoveAll(holders[i.random.IntN(2)].DataDirectory) })
			traffic.WaitForDuration(ctx, redundancyTimeout)
			return err
		}),
		"kill-holders": selectServers(ownerIndex, 2, func(i *Injector, ctx context.Context, holders []deployment.Node) error {
			return i.killNodes(ctx, "kill-holders", history.ScopeHolders, holders, i.drawDuration(0, 25))
		}),
		"lose-holders": selectServers(ownerIndex, 2, func(i *Injector, ctx context.Context, holders []deployment.Node) error {
			return i.killNodes(ctx, "lose-holders", history.ScopeHolders, holders, holderLossTime)
		}),
		"lose-holders-in-save": interceptSave((*Injector).loseHoldersInSave),
		"wipe-after-save":      interceptSave((*Injector).wipeHolderAfterSave),
		"wipe-ended-holders":   (*Injector).wipeEndedHolders,
		"pause-ingress":        (*Injector).pauseIngress,
		"rolling-restart":      (*Injector).restartNodesInTurn,
		"pause-holders": selectServers(ownerIndex, 2, func(i *Injector, ctx context.Context, holders []deployment.Node) error {
			return i.pauseNodes(ctx, "pause-holders", history.ScopeHolders, holders)
		}),
		"kill-directories": func(i *Injector, ctx context.Context) error {
			return i.killNodes(ctx, "kill-directories", history.ScopeTransparent, i.drawRegionDirectories(), 20*time.Second)
		},
		"pause-directories": func(i *Injector, ctx context.Context) error {
			return i.pauseNodes(ctx, "pause-directories", history.ScopeTransparent, i.drawRegionDirectories())
		},
		"kill-etcd": func(i *Injector, ctx context.Context) error {
			return i.killNodes(ctx, "kill-etcd", history.ScopeTransparent, i.cluster.ListNodes(deployment.RoleMetadata), 40*time.Second)
		},
		"pause-etcd": func(i *Injector, ctx context.Context) error {
			return i.pauseNodes(ctx, "pause-etcd", history.ScopeTransparent, i.cluster.ListNodes(deployment.RoleMetadata))
		},
		"wipe-etcd":                 loseEtcdHistory(false, false),
		"roll-back-etcd":            loseEtcdHistory(true, false),
		"wipe-etcd-in-restart":      loseEtcdHistory(false, true),
		"roll-back-etcd-in-restart": loseEtcdHistory(true, true),
		"takedown": func(i *Injector, ctx context.Context) error {
			fault, err := i.load.RunTakedown(ctx)
			i.faults = append(i.faults, fault)
			return err
		},
		"restart-cluster": func(i *Injector, ctx context.Context) error {
			return i.killNodes(ctx, "restart-cluster", history.ScopeCluster, i.cluster.Nodes, i.drawDuration(0, 15))
		},
	}
}

func selectServers(firstIndex, count int, runScenario serverScenario) scenario {
	return func(i *Injector, ctx context.Context) error {
		servers, err := i.drawServers()
		if err != nil {
			return err
		}
		return runScenario(i, ctx, servers[firstIndex:firstIndex+count])
	}
}

// killNodes kills the nodes, runs the steps, and starts the nodes after the downtime.
func (i *Injector) killNodes(ctx context.Context, name string, scope history.Scope, nodes []deployment.Node,
	downtime time.Duration, steps ...func() error,
) error {
	steps = append([]func() error{func() error { return i.cluster.StopNodes(nodes, syscall.SIGKILL) }}, steps...)
	return i.recordFault(name, scope, nodes, append(steps, func() error {
		traffic.WaitForDuration(ctx, downtime)
		return i.cluster.StartNodes(nodes)
	})...)
}

func (i *Injector) pauseNodes(ctx context.Context, name string, scope history.Scope, nodes []deployment.Node) error {
	durations := []time.Duration{i.drawDuration(1, 4), 10 * time.Second, 30 * time.Second}
	return i.recordFault(name, scope, nodes,
		func() error { return i.cluster.SignalNodes(nodes, syscall.SIGSTOP) },
		func() error {
			traffic.WaitForDuration(ctx, durations[i.random.IntN(len(durations))])
			return i.cluster.SignalNodes(nodes, syscall.SIGCONT)
		})
}

func (i *Injector) killServer(ctx context.Context, servers []deployment.Node) error {
	downtime := time.Duration(i.random.IntN(2)) * i.drawDuration(1, 20)
	return i.killNodes(ctx, "kill", history.ScopeServer, servers, downtime)
}

func (i *Injector) pauseServer(ctx context.Context, servers []deployment.Node) error {
	return i.pauseNodes(ctx, "pause", history.ScopeServer, servers)
}

// pauseAndKillHolders kills one holder while it takes over from the other, which is paused.
func (i *Injector) pauseAndKillHolders(ctx context.Context, holders []deployment.Node) error {
	pausedIndex := i.random.IntN(2)
	paused, killed := holders[pausedIndex:pausedIndex+1], holders[1-pausedIndex:2-pausedIndex]
	return i.recordFault("pause-and-kill", history.ScopeHolders, holders,
		func() error { return i.cluster.SignalNodes(paused, syscall.SIGSTOP) },
		func() error {
			traffic.WaitForDuration(ctx, i.drawDuration(0.8, 3))
			return i.cluster.StopNodes(killed, syscall.SIGKILL)
		},
		func() error { return i.cluster.StartNodes(killed) },
		func() error {
			traffic.WaitForDuration(ctx, i.drawDuration(0, 20))
			return i.cluster.SignalNodes(paused, syscall.SIGCONT)
		})
}

// pauseIngress makes the encoders of a paused ingress reconnect elsewhere. It then resumes with their old connections and media.
func (i *Injector) pauseIngress(ctx context.Context) error {
	index, found := i.load.DrawIngress(i.random)
	if !found {
		return nil
	}
	ingresses := i.cluster.Ingresses[index : index+1]
	return i.recordFault("pause-ingress", history.ScopeTransparent, ingresses,
		func() error { return i.cluster.SignalNodes(ingresses, syscall.SIGSTOP) },
		func() error {
			traffic.WaitForDuration(ctx, i.drawDuration(1, 3))
			i.load.ReconnectEncoders(index)
			traffic.WaitForDuration(ctx, i.drawDuration(0, 14))
			return i.cluster.SignalNodes(ingresses, syscall.SIGCONT)
		})
}

// drainServer drains a server, which no client may notice, and then replaces its disk.
func (i *Injector) drainServer(ctx context.Context, servers []deployment.Node) error {
	err := i.recordFault("drain", history.ScopeTransparent, servers, func() error { return i.cluster.DrainServer(servers[0]) })
	if err != nil {
		return err
	}
	return i.killNodes(ctx, "wipe-drained", history.ScopeTransparent, servers, 0,
		func() error { return os.RemoveAll(servers[0].DataDirectory) })
}

// terminateServer sends SIGTERM. Viewers for which no server has room lose their server, as in a crash.
func (i *Injector) terminateServer(_ context.Context, servers []deployment.Node) error {
	return i.terminateNodes(servers, history.ScopeServer)
}

func (i *Injector) terminateNodes(nodes []deployment.Node, scope history.Scope) error {
	return i.recordFault("terminate", scope, nodes,
		func() error { return i.cluster.StopNodes(nodes, syscall.SIGTERM) },
		func() error { return i.cluster.StartNodes(nodes) })
}

// restartNodesInTurn follows the documented upgrade. A node starts whichever executable is at its path by then.
func (i *Injector) restartNodesInTurn(ctx context.Context) error {
	for _, node := range i.cluster.Nodes {
		nodes, scope := []deployment.Node{node}, history.ScopeTransparent
		if node.Role == deployment.RoleServer {
			scope = history.ScopeServer
		}
		if err := i.terminateNodes(nodes, scope); err != nil || ctx.Err() != nil {
			return err
		}
	}
	return nil
}

// rollBackServer restarts a server on a copy of its disk that is 15 s old.
func (i *Injector) rollBackServer(ctx context.Context, servers []deployment.Node) error {
	dataDirectory := servers[0].DataDirectory
	snapshotDirectory := dataDirectory + ".snapshot"
	for {
		err := os.CopyFS(snapshotDirectory, os.DirFS(dataDirectory))
		if err == nil {
			break
		}
		// The running server may unlink an expired file during the copy.
		if !errors.Is(err, fs.ErrNotExist) || os.RemoveAll(snapshotDirectory) != nil {
			return err
		}
	}
	traffic.WaitForDuration(ctx, 15*time.Second)
	return i.loseDisk(ctx, "roll-back", servers, func() error { return os.Rename(snapshotDirectory, dataDirectory) })
}

// wipeServersInTurn destroys the disks of both holders of a stream, redundancyTimeout apart.
func (i *Injector) wipeServersInTurn(ctx context.Context, holders []deployment.Node) error {
	firstIndex := i.random.IntN(2)
	for _, index := range []int{firstIndex, 1 - firstIndex} {
		if err := i.loseDisk(ctx, "wipe", holders[index:index+1]); err != nil || ctx.Err() != nil {
			return err
		}
	}
	return nil
}

// wipeEndedHolders tests the repair of a window that no upload extends.
func (i *Injector) wipeEndedHolders(ctx context.Context) error {
	servers, err := i.listServers(i.load.GetEndedStream())
	if err != nil {
		log.Printf("skip wipe-ended-holders, because the window has expired: %v", err)
		return nil
	}
	return i.wipeServersInTurn(ctx, servers[:replicaIndex])
}

// loseDisk restarts a server without its data directory, and returns redundancyTimeout after the loss.
func (i *Injector) loseDisk(ctx context.Context, name string, servers []deployment.Node, steps ...func() error) error {
	deadline := time.Now().Add(redundancyTimeout)
	steps = append([]func() error{func() error { return os.RemoveAll(servers[0].DataDirectory) }}, steps...)
	downtime := time.Duration(i.random.IntN(2)) * i.drawDuration(1, 20)
	if err := i.killNodes(ctx, name, history.ScopeServer, servers, downtime, steps...); err != nil {
		return err
	}
	traffic.WaitForDuration(ctx, time.Until(deadline))
	return nil
}
