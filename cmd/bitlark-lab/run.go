package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"bitlark.example/bitlark/internal/lab/baseline"
	"bitlark.example/bitlark/internal/lab/runner"
	"bitlark.example/bitlark/internal/lab/runner/plan"
	"bitlark.example/bitlark/internal/lab/runner/result"
	"bitlark.example/bitlark/internal/lab/workload"
)

const minSecretLength = 16

type runCommand struct {
	Workload string  `arg:"" type:"existingfile" help:"Workload file."`
	Scale    float64 `default:"1" help:"Factor for the counts of servers, streams and viewers."`
	Seed     *uint64 `help:"Seed that replaces the workload's."`
	Report   string  `type:"path" xor:"output" placeholder:"FILE" help:"Write the JSON report of a run on one machine to this file."`

	tableFlags      `embed:""`
	baseline.Flags  `embed:""`
	workload.Access `embed:""`

	SegmentBytes      int           `default:"1500" help:"Bytes on the wire for a 1.5 MB segment. Links charge the full size."`
	ReadInterval      time.Duration `default:"10ms" help:"Interval at which continuing deliveries are written to sockets and read. It saves CPU, and does not delay joins. 0 turns it off."`
	CoalesceResponses bool          `help:"Deliver a response's headers with its body. It saves CPU, but delays the headers."`
	WarmUp            time.Duration `help:"Time in which the background load starts. The default follows from its size."`
	RandomFaults      time.Duration `placeholder:"INTERVAL" help:"Add seeded random faults, with this mean time from the end of one to the next."`

	NodeExecutable string `type:"existingfile" placeholder:"FILE" help:"Run the nodes from this build of bitlark-lab, to put two versions under the same clients."`
	DataDir        string `type:"existingdir" placeholder:"DIR" help:"Where the run keeps its nodes' data until it ends. Default: the temporary directory."`
	LogDir         string `type:"path" placeholder:"DIR" help:"Save the log of each process here."`
	RecordHistory  bool   `help:"Save every client exchange in the log directory, for the check command."`
	Profile        bool   `xor:"profile" help:"Save CPU and heap profiles of each process in the log directory."`
	ProfileStride  int    `xor:"profile" placeholder:"N" help:"Profile every Nth process in each phase, so that --table can divide CPU time by purpose. --log-dir keeps the profiles."`

	Hosts             []string `group:"Several hosts" and:"hosts" help:"Names or addresses of all hosts, in the same order on each."`
	HostIndex         int      `group:"Several hosts" help:"Index of this host in --hosts."`
	LoadHosts         int      `group:"Several hosts" help:"Run only load on this many leading hosts, and only nodes on the others. Default: both on every host."`
	DirectoryHosts    bool     `group:"Several hosts" help:"Run each directory node alone on one of the last hosts."`
	MetadataHosts     bool     `group:"Several hosts" help:"Run each etcd member alone on one of the last hosts, after those of the directory nodes."`
	InterleaveRegions bool     `group:"Several hosts" help:"Assign the nodes to the hosts round-robin. Default: each host has about one region."`
	Rejoin            bool     `group:"Several hosts" help:"Restart this host's nodes during the run, on the data that they have left."`
	StartAt           int64    `group:"Several hosts" and:"hosts" placeholder:"UNIX-TIME" help:"When the warm-up starts. Every node must be ready by then."`
	Result            string   `group:"Several hosts" and:"hosts" xor:"output" type:"path" placeholder:"FILE" help:"This host's result, for the merge command."`
}

func (c *runCommand) Run(ctx context.Context) error {
	p, options, err := c.buildPlan()
	if err != nil {
		return err
	}
	merger, err := runner.Run(ctx, p, options)
	if err != nil || c.Result != "" {
		return err
	}
	return writeReport(merger, result.Conditions{}, c.Report, c.tableFlags)
}

func (c *runCommand) buildPlan() (*plan.Plan, runner.Options, error) {
	spec := plan.Spec{
		Scale: c.Scale, Seed: c.Seed, RandomFaultInterval: c.RandomFaults, Policy: c.Flags, Access: c.Access,
		ReadInterval: c.ReadInterval, InterleaveRegions: c.InterleaveRegions,
		SegmentBytes: c.SegmentBytes, CoalesceResponses: c.CoalesceResponses, WarmUp: c.WarmUp, LoadHostCount: c.LoadHosts,
		DirectoryHosts: c.DirectoryHosts, MetadataHosts: c.MetadataHosts, Hosts: []string{drawLoopbackAddress()},
	}
	options := runner.Options{
		HostIndex: c.HostIndex, Rejoin: c.Rejoin, Secret: rand.Text(), DataDirectory: c.DataDir, LogDirectory: c.LogDir,
		NodeExecutable: c.NodeExecutable, RecordHistory: c.RecordHistory, Profile: c.Profile, ResultPath: c.Result, Progress: os.Stderr,
		ProfileStride: c.ProfileStride,
	}
	if len(c.Hosts) > 0 {
		spec.Hosts, spec.LoadStart, options.Secret = c.Hosts, time.Unix(c.StartAt, 0), os.Getenv("BITLARK_LAB_SECRET")
	}
	var readErr, executableErr error
	spec.Workload, readErr = os.ReadFile(c.Workload)
	options.Executable, executableErr = os.Executable()
	if err := errors.Join(readErr, executableErr, c.checkFlags(spec, options)); err != nil {
		return nil, options, err
	}
	p, err := plan.New(spec)
	return p, options, err
}

func (c *runCommand) checkFlags(spec plan.Spec, options runner.Options) error {
	switch {
	case (c.RecordHistory || c.Profile) && c.LogDir == "":
		return errors.New("--record-history and --profile require --log-dir")
	case c.ProfileStride < 0:
		return fmt.Errorf("--profile-stride is %d, expected 0 or more", c.ProfileStride)
	case c.Table != "" && c.Result != "":
		return errors.New("--table is not available with --result; pass it to the merge command")
	case len(options.Secret) < minSecretLength:
		return fmt.Errorf("BITLARK_LAB_SECRET has %d characters, expected at least %d and the same on every host", len(options.Secret), minSecretLength)
	case len(c.Hosts) > 0 && !c.Rejoin && time.Until(spec.LoadStart) <= 0:
		return fmt.Errorf("--start-at is %d, expected a time after %d", c.StartAt, time.Now().Unix())
	}
	if _, err := os.Stat(filepath.Dir(cmp.Or(c.Report, c.Result))); err != nil {
		return fmt.Errorf("directory of the output file: %w", err)
	}
	return nil
}

// drawLoopbackAddress returns a random address in 127.0.0.0/8, outside 127.0.0.0/16. Runs that
// share a machine thereby use the same ports without a conflict.
func drawLoopbackAddress() string {
	var random [3]byte
	rand.Read(random[:])
	return netip.AddrFrom4([4]byte{127, 1 + random[0]%254, random[1], 1 + random[2]%254}).String()
}
