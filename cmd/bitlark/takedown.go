package main

import (
	"context"
	"fmt"
)

// TakedownCommand takes a stream down.
type TakedownCommand struct {
	Stream string `arg:"" help:"Stream name."`
	AdminFlags
}

// Run returns once etcd has stored the takedown.
func (c *TakedownCommand) Run(ctx context.Context) error {
	admin, err := c.newAdmin()
	if err != nil {
		return err
	}
	if err = admin.TakeDownStream(ctx, c.Stream); err == nil {
		fmt.Println(c.Stream, "is taken down. It needs a new key to broadcast again.")
	}
	return err
}
