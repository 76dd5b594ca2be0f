package main

import (
	"context"
	"fmt"
)

// AccessCommand makes a stream private or public.
type AccessCommand struct {
	Stream string `arg:"" help:"Stream name."`
	Access string `arg:"" enum:"private,public" help:"private or public."`
	AdminFlags
}

// Run returns once the change is confirmed.
func (c *AccessCommand) Run(ctx context.Context) error {
	admin, err := c.newAdmin()
	if err != nil {
		return err
	}
	if err = admin.SetStreamPrivate(ctx, c.Stream, c.Access == "private"); err == nil {
		fmt.Printf("%s is %s.\n", c.Stream, c.Access)
	}
	return err
}
