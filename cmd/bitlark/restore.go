package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/store"
	"bitlark.example/bitlark/internal/recovery"
)

// RestoreCommand starts a new generation of etcd's contents.
type RestoreCommand struct {
	File          string           `arg:"" optional:"" type:"path" help:"Output of bitlark etcd backup."`
	WithoutBackup bool             `help:"Keep only the stream keys that etcd and the nodes have." env:"-"`
	Continue      bool             `help:"Continue the restore that was started earlier, or print its result." env:"-"`
	RemoveStopped []cluster.NodeID `help:"Confirm that these former servers have stopped permanently, and remove them. Data that only they have is lost." placeholder:"ID" env:"-"`
}

// Help is shown by --help.
func (*RestoreCommand) Help() string {
	return "Run this command once etcd is running. If the nodes have detected the loss, they may stay running. Otherwise stop all servers " +
		"and directory nodes first. The restore finishes once every former server has reported or has been removed, also after " +
		"this command has exited. The nodes then restart by themselves, and every stream continues above all numbers " +
		"that it has ever used. The numbers come from this host's clock, which must be correct."
}

// Run succeeds also if servers are missing, because those may start later.
func (c *RestoreCommand) Run(ctx context.Context, parent *EtcdCommand) error {
	hasFile := c.File != ""
	if (hasFile && c.WithoutBackup) || (hasFile || c.WithoutBackup) == c.Continue {
		return errors.New("expected either a backup file or --without-backup, or --continue for a restore that was started earlier")
	}
	backup, err := c.readBackup()
	if err != nil {
		return err
	}
	return parent.useEtcd(func(etcd *metadata.Maintenance) error {
		if !c.Continue {
			if err := etcd.RequestRestore(ctx, time.Now(), backup); err != nil {
				return err
			}
			fmt.Printf("Stored a backup with %d stream keys in etcd.\n", len(backup.KeyDigests))
		}
		result, err := etcd.ContinueRestore(ctx) // The reports of the running servers may name further ones.
		if err == nil && result.Status.MissingCount > 0 && len(c.RemoveStopped) > 0 {
			if err := etcd.RemoveFormerServers(ctx, c.RemoveStopped...); err != nil {
				return fmt.Errorf("%w\nThe restore still waits for %s", err, result.Status.FormatMissingServers())
			}
			result, err = etcd.ContinueRestore(ctx)
		}
		if err == nil {
			printRestoreResult(result)
		}
		return err
	})
}

func (c *RestoreCommand) readBackup() (backup metadata.Backup, err error) {
	if c.File == "" {
		return metadata.Backup{Version: store.FormatVersion}, nil
	}
	content, err := os.ReadFile(c.File)
	if err != nil {
		return backup, err
	}
	if err := json.Unmarshal(content, &backup); err != nil {
		return backup, fmt.Errorf("%q is not a complete output of bitlark etcd backup: %w", c.File, err)
	}
	return backup, nil
}

func printRestoreResult(result recovery.RestoreResult) {
	if status := result.Status; status.MissingCount > 0 {
		fmt.Printf("The restore has NOT finished. It waits for the reports of these former servers:\n%s\n"+
			"Start them, and it finishes by itself. Only for those that have stopped permanently, run:\n"+
			"  bitlark etcd restore --continue --remove-stopped=ID,ID,...\n", status.FormatMissingServers())
		if slices.Contains(status.MissingServers, recovery.UnknownServers) {
			fmt.Printf("%s means that no backup or node has listed the servers yet. Remove it only after every server that has its data-dir has started.\n",
				recovery.UnknownServers)
		}
		return
	}
	fmt.Printf("The restore has finished. Segment numbers continue above %d.\n", result.MinNumber)
	if len(result.AmbiguousStreams) > 0 {
		fmt.Printf("%d streams had different keys of unknown order. Those keys are revoked, so run `bitlark key` for each:\n%s\n",
			len(result.AmbiguousStreams), strings.Join(result.AmbiguousStreams, "\n"))
	}
}
