package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"time"

	"github.com/alecthomas/kong"

	"bitlark.example/bitlark/internal/lab/realnet/peerraid"
)

const kernelInitialWindow = 10

type peerRaidCommand struct {
	peerraid.Options `embed:""`

	Bitlark        string          `help:"The bitlark binary. An empty value omits Bitlark." default:"bitlark"`
	BalanceFactors []int           `help:"Values of HAProxy's hash-balance-factor. An empty list omits the peer." default:"110,150"`
	CacheLock      bool            `help:"Let nginx coalesce concurrent misses." default:"true" negatable:""`
	MaxPollDelay   []time.Duration `help:"Each of HAProxy's viewers asks for new segments a random part of this time late. One run for each value." default:"2s"`
	Seeds          []uint64        `help:"One run of each stack for each seed." default:"1,2,3"`
}

func (c peerRaidCommand) Run(ctx context.Context, parsed *kong.Context) error {
	var programs, names []string
	var stacks []peerraid.Stack
	if c.Bitlark != "" {
		programs, names, stacks = []string{c.Bitlark}, []string{"Bitlark"}, []peerraid.Stack{&peerraid.Bitlark{Executable: c.Bitlark}}
	}
	if len(c.BalanceFactors) > 0 {
		programs = append(programs, "haproxy", "nginx")
	}
	if len(programs) == 0 {
		return errors.New("bitlark and balance-factors are empty, expected at least one stack")
	}
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil {
			return err
		}
	}
	// Without TCP flags, the peer has what Linux and its packages set.
	peerOptions := c.Options
	peerOptions.CongestionControl = cmp.Or(c.CongestionControl, "cubic")
	isFlagGiven := func(name string) bool {
		return slices.ContainsFunc(parsed.Path, func(path *kong.Path) bool { return path.Flag != nil && path.Flag.Name == name })
	}
	if !isFlagGiven("initial-window") {
		peerOptions.InitialWindow = kernelInitialWindow
	}
	if !isFlagGiven("tso-rtt-log") {
		peerOptions.TSORTTLog = 0
	}
	for _, factor := range c.BalanceFactors {
		if factor <= 100 {
			return fmt.Errorf("balance-factors has %d, expected more than 100", factor)
		}
		for _, delay := range c.MaxPollDelay {
			if delay < 0 {
				return fmt.Errorf("max-poll-delay has %v, expected 0s or more", delay)
			}
			names = append(names, fmt.Sprintf("HAProxy %d + nginx, poll delay %v", factor, delay))
			stacks = append(stacks, peerraid.HAProxy{BalanceFactor: factor, CacheLock: c.CacheLock, MaxPollDelay: delay})
		}
	}
	fmt.Print("Times in ms. Lag is from the encoder to a viewer's last byte.\n\n",
		"| Stack | Seed | Raid join p50 | p90 | p99 | Lag p50 | p99 | Later segment p50 | p99 | Deliveries | Skipped | Late packets | Longest stall | Slowest 2%: earlier exchanges; handshake; headers; body |\n|---|---|---|---|---|---|---|---|---|---|---|---|---|---|\n")
	for _, seed := range c.Seeds {
		for index, stack := range stacks {
			directory, err := os.MkdirTemp("", "bitlark-peer-raid-")
			if err != nil {
				return err
			}
			options := peerOptions
			if _, isBitlark := stack.(*peerraid.Bitlark); isBitlark {
				options = c.Options
			}
			result, err := peerraid.RunRaid(ctx, options, stack, seed, directory)
			if err != nil {
				return fmt.Errorf("run %s, with logs in %s: %w", names[index], directory, err)
			}
			joins, lags := &result.RaidJoins, &result.Lags
			fmt.Printf("| %s | %d | %v | %v | %v | %v | %v | %v | %v | %d | %d | %.1f%% | %d | %s |\n", names[index], seed,
				joins.ComputeQuantile(0.5), joins.ComputeQuantile(0.9), joins.ComputeQuantile(0.99),
				lags.ComputeQuantile(0.5), lags.ComputeQuantile(0.99), result.Transfers.ComputeQuantile(0.5), result.Transfers.ComputeQuantile(0.99), lags.GetCount(), result.SkippedCount,
				result.Forwarder.ComputeLatePercent(), result.Forwarder.MaxLateness.Milliseconds(), result.FormatSlowJoins())
			if err := os.RemoveAll(directory); err != nil {
				return err
			}
		}
	}
	return nil
}
