package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/timing"
)

const (
	maxRaidViewers     = 20_000
	raidReportInterval = 2 * time.Second
)

// RaidCommand is a demonstration. bitlark-lab is the tool for measurements.
type RaidCommand struct {
	StreamArguments
	Viewers  int           `default:"1000" help:"Number of viewers."`
	Ramp     time.Duration `default:"20s" help:"Time over which the viewers arrive."`
	Duration time.Duration `default:"1m" help:"Time after which all viewers leave."`
	Regions  []string      `help:"Regions of the viewers, in equal shares. Default: chosen by the cluster."`
}

// Run prints the progress until all viewers have left.
func (c *RaidCommand) Run(ctx context.Context) error {
	if c.Viewers < 1 || c.Viewers > maxRaidViewers {
		return fmt.Errorf("--viewers is %d, expected 1 to %d", c.Viewers, maxRaidViewers)
	}
	if c.Ramp < 0 || c.Ramp >= c.Duration {
		return fmt.Errorf("--ramp is %v, expected 0s to less than --duration of %v", c.Ramp, c.Duration)
	}
	ctx, cancel := context.WithTimeout(ctx, c.Duration)
	defer cancel()
	progress := &raidProgress{servers: make([]string, c.Viewers)}
	regionOptions := c.listRegionOptions(ctx, client.ViewerOptions{DirectoryURLs: c.URLs, Stream: c.Stream, OnRetry: progress.recordRetry, FollowRaids: true})
	viewers, ctx := errgroup.WithContext(ctx)
	for index := range c.Viewers {
		viewers.Go(func() error {
			if !timing.SleepFor(ctx, c.Ramp/time.Duration(c.Viewers)*time.Duration(index)) {
				return nil
			}
			return watchAsRaidViewer(ctx, regionOptions[index%len(regionOptions)], progress, index)
		})
	}
	for timing.SleepFor(ctx, raidReportInterval) {
		fmt.Println(progress.describeProgress())
	}
	if err := viewers.Wait(); err != nil {
		return err
	}
	if len(progress.joinTimes) == 0 {
		return fmt.Errorf("no viewer received a segment; last failure: %w", cmp.Or(progress.lastFailure, ctx.Err()))
	}
	fmt.Println("All viewers have left.")
	return nil
}

// listRegionOptions returns a copy of options for each region, with its entry list.
func (c *RaidCommand) listRegionOptions(ctx context.Context, options client.ViewerOptions) (regionOptions []client.ViewerOptions) {
	regions := c.Regions
	if len(regions) == 0 {
		regions = []string{""}
	}
	for _, region := range regions {
		options.Region, options.EntryList = region, c.fetchEntryList(ctx, region)
		regionOptions = append(regionOptions, options)
	}
	return regionOptions
}

func watchAsRaidViewer(ctx context.Context, options client.ViewerOptions, progress *raidProgress, index int) error {
	viewer, err := client.NewViewer(options)
	if err != nil {
		return err
	}
	defer viewer.Close(context.WithoutCancel(ctx)) // If this fails, the slot expires by itself.
	arrivedAt := time.Now()
	for {
		delivery, err := viewer.ReceiveSegment(ctx)
		if errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
			return nil
		} else if err != nil {
			return err
		}
		progress.recordDelivery(index, delivery.Server, arrivedAt)
	}
}

type raidProgress struct {
	mu sync.Mutex // Guards the fields below.
	// servers has the server of each viewer's newest delivery, or "".
	servers     []string
	joinTimes   []time.Duration
	retryCount  int
	lastFailure error
}

func (p *raidProgress) recordDelivery(viewerIndex int, server string, arrivedAt time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.servers[viewerIndex] == "" {
		p.joinTimes = append(p.joinTimes, time.Since(arrivedAt))
	}
	p.servers[viewerIndex] = server
}

func (p *raidProgress) recordRetry(cause error, _ time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.retryCount, p.lastFailure = p.retryCount+1, cause
}

func (p *raidProgress) describeProgress() string {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.joinTimes) == 0 {
		return fmt.Sprintf("0 viewers, %d retries", p.retryCount)
	}
	servers := slices.Compact(slices.Sorted(slices.Values(p.servers)))
	servers = slices.DeleteFunc(servers, func(server string) bool { return server == "" })
	slices.Sort(p.joinTimes)
	p99 := timing.GetQuantile(p.joinTimes, 0.99)
	return fmt.Sprintf("%d viewers on %d servers, %d retries, p99 of their join times %d ms", len(p.joinTimes), len(servers), p.retryCount, p99.Milliseconds())
}
