package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"bitlark.example/bitlark/internal/config"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/store"
	"bitlark.example/bitlark/internal/node"
)

// EtcdCommand groups the maintenance of etcd. Each subcommand's Run also takes the EtcdCommand.
type EtcdCommand struct {
	Access config.EtcdAccess `embed:""`

	Init         InitCommand         `cmd:"" help:"Start a new cluster. Its servers and directory nodes wait for this command."`
	Backup       BackupCommand       `cmd:"" help:"Write the stream key digests to a new file. Nodes may be running."`
	Restore      RestoreCommand      `cmd:"" help:"Make an empty or rolled-back etcd safe to use."`
	Members      MembersCommand      `cmd:"" help:"List the etcd members."`
	AddMember    AddMemberCommand    `cmd:"" help:"Announce a new etcd member, and print its settings."`
	RemoveMember RemoveMemberCommand `cmd:"" help:"Remove an etcd member."`
	Compact      CompactCommand      `cmd:"" help:"Free the space of a full etcd, and let it accept writes again."`
}

// useEtcd calls use with a connection.
func (c *EtcdCommand) useEtcd(use func(*metadata.Maintenance) error) error {
	etcd, err := node.OpenMaintenance(c.Access)
	if err != nil {
		return err
	}
	defer etcd.Close()
	return use(etcd)
}

// InitCommand creates the first generation of etcd's contents.
type InitCommand struct{}

// Help is shown by --help.
func (*InitCommand) Help() string {
	return "Run this command once, when a new cluster's etcd is running. Segment numbers then start at 1. Never run it from a start script, " +
		"or for a cluster that has run before: that needs `bitlark etcd restore`. It changes nothing if etcd or a node that reaches etcd has a history."
}

// Run fails for a cluster that has a history.
func (*InitCommand) Run(ctx context.Context, parent *EtcdCommand) error {
	return parent.useEtcd(func(etcd *metadata.Maintenance) error {
		err := etcd.InitializeCluster(ctx, store.DetectionTime)
		if err == nil {
			fmt.Println("Initialized the cluster. Servers and directory nodes that wait start now.")
		}
		return err
	})
}

// BackupCommand writes a backup.
type BackupCommand struct {
	File string `arg:"" type:"path" help:"File to create."`
}

// Run never replaces a file, so that a backup of an emptied etcd cannot destroy a good one.
func (c *BackupCommand) Run(ctx context.Context, parent *EtcdCommand) error {
	return parent.useEtcd(func(etcd *metadata.Maintenance) error {
		backup, err := etcd.CreateBackup(ctx, time.Now())
		if err != nil {
			return err
		}
		file, err := os.OpenFile(c.File, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return err
		}
		if err := errors.Join(json.NewEncoder(file).Encode(backup), file.Sync(), file.Close()); err != nil {
			return errors.Join(err, os.Remove(c.File))
		}
		fmt.Printf("Saved %d stream keys to %s.\n", len(backup.KeyDigests), c.File)
		return nil
	})
}

// MembersCommand lists the etcd members.
type MembersCommand struct{}

// Run prints one line for each member.
func (*MembersCommand) Run(ctx context.Context, parent *EtcdCommand) error {
	return parent.useEtcd(func(etcd *metadata.Maintenance) error {
		members, err := etcd.ListEtcdMembers(ctx)
		for _, member := range members {
			fmt.Println(member.PeerURL, cmp.Or(member.Name, "(not started)"))
		}
		return err
	})
}

// AddMemberCommand adds an etcd member.
type AddMemberCommand struct {
	ID      string `arg:"" help:"id of the new member."`
	PeerURL string `arg:"" help:"peer-url of the new member."`
}

// Run prints the settings with which the member must start.
func (c *AddMemberCommand) Run(ctx context.Context, parent *EtcdCommand) error {
	return parent.useEtcd(func(etcd *metadata.Maintenance) error {
		members, err := etcd.AddEtcdMember(ctx, c.PeerURL)
		if err != nil {
			return err
		}
		fmt.Printf("Start %s with an empty data-dir and these settings, and give every other member the last one too:\njoin-existing: true\n", c.ID)
		printInitialCluster(members, c.ID)
		return nil
	})
}

// printInitialCluster prints the setting for members. With an outdated one, members that lose their disks can start
// a cluster of their own. unstartedID names a member that has not started.
func printInitialCluster(members []metadata.EtcdMember, unstartedID string) {
	var entries []string
	for _, member := range members {
		entries = append(entries, cmp.Or(member.Name, unstartedID)+"="+member.PeerURL)
	}
	fmt.Println("initial-cluster:", strings.Join(entries, ","))
}

// RemoveMemberCommand removes an etcd member.
type RemoveMemberCommand struct {
	Member string `arg:"" help:"id or peer-url of the member."`
}

// Run removes the member from etcd's quorum.
func (c *RemoveMemberCommand) Run(ctx context.Context, parent *EtcdCommand) error {
	return parent.useEtcd(func(etcd *metadata.Maintenance) error {
		members, err := etcd.RemoveEtcdMember(ctx, c.Member)
		if err == nil {
			fmt.Println("Unless you add a member next, give every member this setting:")
			printInitialCluster(members, "NEW-MEMBER")
		}
		return err
	})
}

// CompactCommand reclaims etcd's space.
type CompactCommand struct{}

// Run blocks each member in turn while it rewrites its file.
func (*CompactCommand) Run(ctx context.Context, parent *EtcdCommand) error {
	return parent.useEtcd(func(etcd *metadata.Maintenance) error { return etcd.ReclaimSpace(ctx) })
}
