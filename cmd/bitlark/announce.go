package main

import (
	"context"
	"fmt"
	"time"
)

// AnnounceRaidCommand announces a raid.
type AnnounceRaidCommand struct {
	Stream string `arg:"" help:"Stream that has the audience."`
	Target string `arg:"" help:"Stream that gets it."`
	AdminFlags
	Delay  time.Duration `default:"10s" help:"Countdown, during which the audience's servers get the target."`
	Spread time.Duration `help:"Time after the countdown over which viewers switch. 2s keeps a large audience from queueing."`
}

// Run returns without waiting for the countdown.
func (c *AnnounceRaidCommand) Run(ctx context.Context) error {
	admin, err := c.newAdmin()
	if err != nil {
		return err
	}
	if err = admin.AnnounceRaid(ctx, c.Stream, c.Target, c.Delay, c.Spread); err == nil {
		fmt.Printf("The audience of %s switches to %s in %v.\n", c.Stream, c.Target, c.Delay)
	}
	return err
}

// CancelRaidCommand cancels an announced raid.
type CancelRaidCommand struct {
	Stream string `arg:"" help:"Stream that has the audience."`
	AdminFlags
}

// Run also succeeds if there is no raid.
func (c *CancelRaidCommand) Run(ctx context.Context) error {
	admin, err := c.newAdmin()
	if err != nil {
		return err
	}
	if err = admin.CancelRaid(ctx, c.Stream); err == nil {
		fmt.Println(c.Stream, "has no raid now.")
	}
	return err
}
