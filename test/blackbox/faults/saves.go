//go:build unix

package faults

import (
	"context"
	"syscall"
	"time"

	"bitlark.example/bitlark/test/blackbox/deployment"
	"bitlark.example/bitlark/test/blackbox/history"
	"bitlark.example/bitlark/test/blackbox/traffic"
)

// saveStepTime is how long one holder runs while the other is paused. It is far below their failover timeout.
const saveStepTime = 100 * time.Millisecond

// The steps of a save after which the holders fail.
const (
	stepOwnerSynced = iota
	stepBackupSynced
	stepAcknowledged
	stepCount
)

// saveScenario acts on the owner and the backup of an upload that has not been sent yet.
type saveScenario func(*Injector, context.Context, []deployment.Node, *traffic.InterceptedUpload) error

// interceptSave runs the scenario on the next upload of a random stock publisher.
func interceptSave(runScenario saveScenario) scenario {
	return func(i *Injector, ctx context.Context) error {
		streams := i.load.ListStockStreams()
		stream := streams[i.random.IntN(len(streams))]
		servers, err := i.listServers(stream)
		if err != nil {
			return err
		}
		upload := i.load.InterceptUpload(ctx, stream)
		if upload == nil {
			return nil
		}
		defer upload.ResumePublisher()
		return runScenario(i, ctx, servers[:replicaIndex], upload)
	}
}

// loseHoldersInSave kills both holders after a random step of a save. Its publisher gets no acknowledgement.
func (i *Injector) loseHoldersInSave(ctx context.Context, holders []deployment.Node, upload *traffic.InterceptedUpload) error {
	var err error
	switch step := i.random.IntN(stepCount); step {
	case stepAcknowledged:
		upload.SendAttempt()
	default:
		err = i.pauseSave(ctx, holders, upload, step)
	}
	if err != nil {
		return err
	}
	return i.killNodes(ctx, "lose-holders-in-save", history.ScopeHolders, holders, holderLossTime,
		func() error { upload.ResumePublisher(); return nil })
}

// pauseSave sends the upload, and pauses the holders in turn so that its save stops after the step.
func (i *Injector) pauseSave(ctx context.Context, holders []deployment.Node, upload *traffic.InterceptedUpload, step int) error {
	owner, backup := holders[:backupIndex], holders[backupIndex:]
	name, steps := "pause-after-owner-sync", []func() error{
		func() error { return i.cluster.SignalNodes(backup, syscall.SIGSTOP) },
		func() error {
			i.attempts.Go(upload.SendAttempt)
			traffic.WaitForDuration(ctx, saveStepTime)
			return i.cluster.SignalNodes(owner, syscall.SIGSTOP)
		},
	}
	if step == stepBackupSynced {
		name, steps = "pause-after-backup-sync", append(steps, func() error {
			defer traffic.WaitForDuration(ctx, saveStepTime)
			return i.cluster.SignalNodes(backup, syscall.SIGCONT)
		})
	}
	return i.recordFault(name, history.ScopeHolders, holders, steps...)
}

// wipeHolderAfterSave destroys the disk of one holder right after an acknowledgement, which the publisher does not get.
func (i *Injector) wipeHolderAfterSave(ctx context.Context, holders []deployment.Node, upload *traffic.InterceptedUpload) error {
	index := i.random.IntN(len(holders))
	upload.SendAttempt()
	return i.loseDisk(ctx, "wipe-after-save", holders[index:index+1], func() error { upload.ResumePublisher(); return nil })
}
