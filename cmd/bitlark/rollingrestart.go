package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"time"

	"bitlark.example/bitlark/internal/admin/rollout"
	"bitlark.example/bitlark/internal/api"
)

// RollingRestartCommand drains and restarts all servers in batches.
type RollingRestartCommand struct {
	AdminFlags
	RestartCommand string        `help:"Shell command that restarts the drained server $$SERVER_ID, of $$FAILURE_DOMAIN. Without it, you restart each server that is printed as drained."`
	BatchPercent   int           `default:"10" help:"Largest part of the fleet, and of a region, that is drained at once: 1 to 50."`
	Timeout        time.Duration `default:"10m" help:"How long to wait for one drain, one restart, or room for a batch."`
	StartedBefore  time.Time     `placeholder:"TIME" help:"Resume the run that began at this RFC 3339 time."`
}

// Validate implements kong's check of a command.
func (c *RollingRestartCommand) Validate() error {
	if c.BatchPercent < 1 || c.BatchPercent > 50 {
		return fmt.Errorf("--batch-percent is %d, expected 1 to 50", c.BatchPercent)
	}
	if c.Timeout <= 0 {
		return fmt.Errorf("--timeout is %v, expected a positive duration", c.Timeout)
	}
	return nil
}

// Run prints the progress until every server has restarted.
func (c *RollingRestartCommand) Run(ctx context.Context) error {
	admin, err := c.newAdmin()
	if err != nil {
		return err
	}
	if c.StartedBefore.IsZero() {
		fmt.Printf("To resume this run after an interruption, add --started-before %s\n", time.Now().UTC().Format(time.RFC3339Nano))
	}
	err = rollout.RestartServers(ctx, rollout.Options{
		Admin: admin, Share: float64(c.BatchPercent) / 100, Timeout: c.Timeout, StartedBefore: c.StartedBefore,
		RestartServer: c.restartServer,
		PrintLine:     func(format string, values ...any) { fmt.Printf(format+"\n", values...) },
	})
	if err == nil {
		fmt.Println("Every server has restarted.")
	}
	return err
}

func (c *RollingRestartCommand) restartServer(ctx context.Context, server api.ServerStatus) error {
	fmt.Println(server.ID, "is drained")
	if c.RestartCommand == "" {
		return nil
	}
	command := exec.CommandContext(ctx, "sh", "-c", c.RestartCommand)
	command.Env = append(os.Environ(), "SERVER_ID="+server.ID, "FAILURE_DOMAIN="+server.FailureDomain)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	return command.Run()
}
