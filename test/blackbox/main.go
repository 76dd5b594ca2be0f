//go:build unix

// Command blackbox checks a Bitlark cluster's promises from outside. See docs/lab/verification.md.
//
// To check a running cluster, describe it in the format of the cluster.json that bitlark dev writes: admin_token, any
// ca_file, and the id, role, region and url of each server and directory node.
//
//	blackbox contract --cluster cluster.json    # fixed valid and invalid requests; plain HTTP
//	blackbox record --cluster cluster.json --start-at UNIX_TIME --duration 9m --output history.json
//	blackbox validate --history history.json --faults faults.json
//
// Inject the faults by other means during record, and list them in faults.json by the recording host's clock.
// history.Fault has the fields, and history.Scope the kinds of fault.
//
//	[{"name": "power loss", "scope": "server", "nodes": ["server-a"],
//	  "start_time": "2030-01-01T12:00:20Z", "end_time": "2030-01-01T12:00:28Z"}]
//
// For a release without HTTPS in bitlark dev or without entry lists, give local the flags --tls=false
// --enter-at-servers=false.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"time"

	"bitlark.example/bitlark/test/blackbox/contract"
	"bitlark.example/bitlark/test/blackbox/deployment"
	"bitlark.example/bitlark/test/blackbox/faults"
	"bitlark.example/bitlark/test/blackbox/history"
	"bitlark.example/bitlark/test/blackbox/traffic"
	"bitlark.example/bitlark/test/blackbox/validate"
)

const defaultExampleCount = 4

// gcPercent makes collections rare. Each one marks the whole history on all cores, which a local cluster shares.
const gcPercent = 500

func main() {
	commands := map[string]func(context.Context, *flag.FlagSet) error{
		"local": runLocal, "record": recordHistory, "validate": validateHistory, "contract": checkContract,
	}
	if len(os.Args) < 2 || commands[os.Args[1]] == nil {
		log.Fatal("usage: blackbox local|record|validate|contract [flags]")
	}
	debug.SetGCPercent(gcPercent)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := commands[os.Args[1]](ctx, flag.NewFlagSet(os.Args[1], flag.ExitOnError))
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

func parseFlags(flags *flag.FlagSet) {
	_ = flags.Parse(os.Args[2:]) // The flag set exits on an error.
}

func defineLoadFlags(flags *flag.FlagSet) *traffic.Options {
	options := &traffic.Options{}
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the load and the faults")
	flags.DurationVar(&options.Duration, "duration", 7*time.Minute, "duration of the load")
	flags.IntVar(&options.BitrateBps, "bitrate-bps", 400_000, "bitrate of each stream")
	flags.IntVar(&options.ViewerCount, "viewers", 150, "number of background viewers")
	flags.IntVar(&options.RaidViewerCount, "raid-viewers", 400, "number of viewers in each raid")
	flags.Float64Var(&options.UploadRateRatio, "upload-rate-ratio", 1, "peak rate of the raided stream, as a share of its declared bitrate")
	flags.DurationVar(&options.UploadStall, "upload-stall", 0, "delay of every 20th upload of the raided stream, which then sends its backlog at once")
	flags.BoolVar(&options.EntersAtServers, "enter-at-servers", true, "make three viewers in four join from an entry list")
	flags.BoolVar(&options.HasControlStream, "control-stream", false, "run only two equal streams with --viewers fast viewers each, and compare their lags")
	flags.BoolVar(&options.HasParts, "parts", false, "add three streams that are published and watched in parts, one with renditions, at whose servers the faults aim")
	flags.BoolVar(&options.HasIngress, "ingress", false, "add streams over RTMP, SRT and ffmpeg's HLS muxer, at whose servers the faults aim; needs ffmpeg")
	flags.StringVar(&options.MultitrackEncoder, "multitrack-ffmpeg", "", "path of ffmpeg 8 or later; with --ingress, add an RTMP stream with two video tracks")
	flags.BoolVar(&options.HasAccessChanges, "access", false, "add streams that become private and public, lose their keys and are taken down during the faults")
	flags.Func("adversaries", "kinds of viewers that disturb the raided stream, separated by commas: "+strings.Join(traffic.ListAdversaryNames(), ","),
		func(list string) (err error) {
			options.Adversaries, err = parseNames(list, traffic.ListAdversaryNames())
			return err
		})
	return options
}

func parseNames(list string, validNames []string) ([]string, error) {
	names := strings.FieldsFunc(list, func(character rune) bool { return character == ',' })
	for _, name := range names {
		if !slices.Contains(validNames, name) {
			return nil, fmt.Errorf("unknown name %q, expected one of %v", name, validNames)
		}
	}
	return names, nil
}

// runLocal starts a cluster, records a run with faults, and validates it.
func runLocal(ctx context.Context, flags *flag.FlagSet) (err error) {
	options := defineLoadFlags(flags)
	binary := flags.String("binary", "bin/bitlark", "path of the bitlark binary")
	outputDirectory := flags.String("output-directory", "bin/blackbox-run", "new directory for data, logs and history.json")
	capacity := flags.Int("server-capacity-mbps", 20, "capacity of each of the nine servers")
	usesTLS := flags.Bool("tls", true, "serve HTTPS")
	scenarioList := flags.String("faults", strings.Join(slices.DeleteFunc(faults.ListScenarioNames(), faults.IsPartition), ","),
		"fault scenarios, separated by commas. As root and with nft, also partition- owner, backup, replica, holders, region and link")
	parseFlags(flags)
	scenarios, err := parseNames(*scenarioList, faults.ListScenarioNames())
	if err != nil {
		return fmt.Errorf("--faults: %w", err)
	}
	hasPartitions := slices.ContainsFunc(scenarios, faults.IsPartition)
	if options.Links, err = deployment.EnterNetworkNamespace(hasPartitions); err != nil {
		return fmt.Errorf("create a network namespace: %w", err)
	}

	devFlags := []string{fmt.Sprint("--server-capacity-mbps=", *capacity)}
	if *usesTLS {
		devFlags = append(devFlags, "--tls")
	}
	cluster, err := deployment.StartLocal(*binary, *outputDirectory, devFlags...)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.StopCluster()) }()
	if hasPartitions {
		if err := cluster.EnablePartitions(); err != nil {
			return fmt.Errorf("enable partitions: %w", err)
		}
	}
	load, err := traffic.NewLoad(ctx, &cluster.Cluster, *options)
	if err != nil {
		return err
	}
	recorded := make(chan *history.History)
	go func() { recorded <- load.RunClients(ctx) }()
	faultContext, cancel := context.WithTimeout(ctx, options.Duration-20*time.Second)
	defer cancel()
	injected, faultError := faults.InjectFaults(faultContext, cluster, load, scenarios, options.Seed)
	record := <-recorded
	record.Faults, record.ServerSlotCount = injected, *capacity*1_000_000/options.BitrateBps
	return errors.Join(faultError, record.WriteFile(filepath.Join(*outputDirectory, "history.json")),
		cluster.CheckHealth(cluster.Nodes), reportVerdict(record, defaultExampleCount))
}

// recordHistory runs the load against a cluster whose faults are injected by other means.
func recordHistory(ctx context.Context, flags *flag.FlagSet) error {
	options := defineLoadFlags(flags)
	clusterPath := flags.String("cluster", "cluster.json", "file with the admin token and the nodes")
	startAt := flags.Int64("start-at", 0, "Unix time at which the load starts; the default is now")
	outputPath := flags.String("output", "history.json", "file for the history")
	parseFlags(flags)
	cluster, err := deployment.ReadCluster(*clusterPath)
	if err != nil {
		return err
	}
	load, err := traffic.NewLoad(ctx, cluster, *options)
	if err != nil {
		return err
	}
	traffic.WaitForDuration(ctx, time.Until(time.Unix(*startAt, 0)))
	return load.RunClients(ctx).WriteFile(*outputPath)
}

// validateHistory checks a stored history.
func validateHistory(_ context.Context, flags *flag.FlagSet) error {
	historyPath := flags.String("history", "history.json", "file written by local or record")
	faultsPath := flags.String("faults", "", "JSON list of the faults that were injected during record")
	exampleCount := flags.Int("examples", defaultExampleCount, "findings to print for each check")
	parseFlags(flags)
	var record history.History
	if err := history.ReadJSON(*historyPath, &record); err != nil {
		return err
	}
	if *faultsPath != "" {
		if err := history.ReadJSON(*faultsPath, &record.Faults); err != nil {
			return err
		}
	}
	return reportVerdict(&record, *exampleCount)
}

func reportVerdict(record *history.History, exampleCount int) error {
	fmt.Printf("%d exchanges; the recorder's timers were at most %v late\n", len(record.Exchanges), record.MaxTimerDelay.Round(time.Millisecond))
	for _, fault := range record.Faults {
		fmt.Printf("fault %.1f-%.1f s: %s %v\n", fault.StartTime.Sub(record.StartTime).Seconds(),
			fault.EndTime.Sub(record.StartTime).Seconds(), fault.Name, fault.Nodes)
	}
	report := validate.ValidateHistory(record)
	report.WriteSummary(os.Stdout, exampleCount)
	if report.EvaluationCounts["order/not-increasing"] == (validate.ClientCounts{}) {
		return errors.New("no viewer received two segments, so the history proves nothing")
	}
	if violationCount := report.CountViolations(); violationCount > 0 {
		return fmt.Errorf("%d violations", violationCount)
	}
	return nil
}

// checkContract probes a running cluster that has no faults and spare capacity.
func checkContract(ctx context.Context, flags *flag.FlagSet) error {
	clusterPath := flags.String("cluster", "cluster.json", "file with the admin token and the nodes")
	parseFlags(flags)
	cluster, err := deployment.ReadCluster(*clusterPath)
	if err != nil {
		return err
	}
	expectationCount, err := contract.CheckContract(ctx, cluster)
	fmt.Printf("%d comparisons\n", expectationCount)
	return err
}
