package main

import (
	"context"
	"fmt"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/admin/rollout"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/config"
)

// AdminFlags select a cluster and authorize its admin API.
type AdminFlags struct {
	URLFlag
	AdminTokenFile string `default:"bitlark-data/admin-token" type:"path" help:"File with the admin token. The default is that of bitlark dev."`
}

func (f AdminFlags) newAdmin() (*client.Admin, error) {
	token, err := config.ReadAdminToken(f.AdminTokenFile)
	if err != nil {
		return nil, err
	}
	return client.NewAdmin(client.AdminOptions{DirectoryURLs: f.URLs, Token: token})
}

// KeyCommand rotates a stream key.
type KeyCommand struct {
	Stream string `arg:"" help:"Stream name."`
	AdminFlags
}

// Run prints the new key.
func (c *KeyCommand) Run(ctx context.Context) error {
	admin, err := c.newAdmin()
	if err != nil {
		return err
	}
	key, err := admin.RotateKey(ctx, c.Stream)
	if err == nil {
		fmt.Println(key)
	}
	return err
}

// DrainCommand drains a server.
type DrainCommand struct {
	Server string `arg:"" help:"ID of the server."`
	AdminFlags
	Timeout time.Duration `default:"10m" help:"How long to wait. The drain itself continues until the server restarts."`
}

// Run starts the drain, and prints each change of its progress until it has finished.
func (c *DrainCommand) Run(ctx context.Context) error {
	admin, err := c.newAdmin()
	if err != nil {
		return err
	}
	printed := ""
	err = rollout.DrainServer(ctx, admin, c.Server, c.Timeout, func(status api.ServerStatus) {
		if progress := describeDrain(status); progress != printed {
			fmt.Println(progress)
			printed = progress
		}
	})
	if err != nil {
		return err
	}
	fmt.Printf("%s is drained. Stop it, or restart it to return it to service.\n", c.Server)
	return nil
}

func describeDrain(status client.ServerStatus) string {
	switch {
	case status.State != api.NodeDraining:
		return fmt.Sprintf("%s is %s", status.ID, status.State)
	case status.ViewerCount == 0 && status.HeldStreamCount == 0:
		return status.ID + " is draining: waiting for the copies of its window, and for moved HLS players"
	}
	return fmt.Sprintf("%s is draining: %d viewers and %d streams left", status.ID, status.ViewerCount, status.HeldStreamCount)
}

// RemoveCommand removes a member.
type RemoveCommand struct {
	Node string `arg:"" help:"ID of the server or directory node."`
	AdminFlags
}

// Run fails if the node is running.
func (c *RemoveCommand) Run(ctx context.Context) error {
	admin, err := c.newAdmin()
	if err != nil {
		return err
	}
	if err = admin.RemoveNode(ctx, c.Node); err == nil {
		fmt.Println(c.Node, "is removed.")
	}
	return err
}
