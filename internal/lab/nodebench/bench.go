// Package nodebench measures one Bitlark node beside other servers, on the same cores and over a
// veth pair. docs/performance.md describes the method.
package nodebench

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"time"

	"bitlark.example/bitlark/internal/lab/nodebench/load"
)

// minClientCoreCount keeps the load generator from being the bottleneck of a one-core server.
const minClientCoreCount = 3

// Options configures Run.
type Options struct {
	Scenarios         []string      `arg:"" help:"Scenarios to run, such as plain, tls, mix or lookup-1."`
	Server            []string      `required:"" placeholder:"KIND=PATH" help:"A server to measure: bitlark, nginx, varnish, haproxy or mediamtx, and its executable. Repeat it to compare."`
	CongestionControl string        `default:"cubic" enum:"cubic,bbr" help:"TCP congestion control of the server."`
	Loopback          bool          `help:"Connect over loopback instead of the veth pair. It flatters every server."`
	ServerCoreCount   uint8         `help:"Cores of the server, instead of the scenario's count. Raise it if a server is saturated under a cadence."`
	BurstPackets      uint8         `help:"Packets that the server sends, and a client acknowledges, at once. Default: 8 in mix, otherwise 64 KiB."`
	TSORTTLog         uint8         `name:"tso-rtt-log" default:"14" help:"The server's net.ipv4.tcp_tso_rtt_log in tls-reference-link, as in deploy/90-bitlark.conf. The kernel's default is 9."`
	Repeats           int           `default:"3" help:"Runs of each server, in alternation."`
	Warmup            time.Duration `default:"4s" help:"Time under load before each measurement."`
	Duration          time.Duration `default:"6s" help:"Length of each measurement; a multiple of 2s."`
	Report            string        `type:"path" help:"File that receives every run as JSON."`
}

// Commands are the argument vectors that run this program's other stages.
type Commands struct {
	// Host calls RunInNamespace and Load calls load.MeasureServer, each with JSON on standard input.
	Host, Load []string
}

// hostInput is the standard input of Commands.Host.
type hostInput struct {
	Options     Options
	Cores       coreSet
	LoadCommand []string
}

// Run executes the benchmark in private namespaces, on the cores that this process may use. It
// needs root.
func Run(ctx context.Context, options Options, commands Commands) error {
	cores, err := listAllowedCores()
	if err != nil {
		return err
	}
	if options.Repeats < 1 || options.Duration < segmentDuration {
		return fmt.Errorf("repeats is %d and duration is %v, expected at least 1 and %v", options.Repeats, options.Duration, segmentDuration)
	}
	// The support cores run the publishers, the other servers and etcd.
	supportCoreCount, serverCoreCount := 2, 0
	for _, name := range options.Scenarios {
		selected, err := findScenario(name, int(options.ServerCoreCount))
		if err != nil {
			return err
		}
		if serverCoreCount = max(serverCoreCount, selected.coreCount); selected.isMix {
			supportCoreCount = max(mixSupportCoreCount, len(cores)/3)
		} else if selected.hasReferenceLink {
			supportCoreCount = max(supportCoreCount, len(cores)/2) // They also run the link's forwarders.
		}
	}
	if requiredCount := supportCoreCount + serverCoreCount + minClientCoreCount; len(cores) < requiredCount {
		return fmt.Errorf("scenarios %v need %d cores, but this process may use %d", options.Scenarios, requiredCount, len(cores))
	}
	argv := cores[:supportCoreCount].pinCommand(append([]string{"unshare", "--net", "--mount"}, commands.Host...)...)
	return runStage(ctx, argv, hostInput{options, cores[supportCoreCount:], commands.Load}, os.Stdout)
}

// runStage runs argv with the JSON of input on its standard input.
func runStage(ctx context.Context, argv []string, input any, output io.Writer) error {
	encoded, err := json.Marshal(input)
	if err != nil {
		return err
	}
	command := exec.CommandContext(ctx, argv[0], argv[1:]...)
	command.Stdin, command.Stdout, command.Stderr = bytes.NewReader(encoded), output, os.Stderr
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	return command.Run()
}

// RunInNamespace is the stage of Run that owns the server's network namespace.
func RunInNamespace(ctx context.Context, input io.Reader, output io.Writer) error {
	var host hostInput
	if err := json.NewDecoder(input).Decode(&host); err != nil {
		return fmt.Errorf("read the options from standard input: %w", err)
	}
	if err := runScript(ctx, networkScript, host.Options.CongestionControl); err != nil {
		return fmt.Errorf("create the veth pair: %w", err)
	}
	var rows []*row
	for _, name := range host.Options.Scenarios {
		scenarioRows, err := host.runScenario(ctx, name)
		if err != nil {
			return fmt.Errorf("scenario %s: %w", name, err)
		}
		rows = append(rows, scenarioRows...)
	}
	return writeReport(output, host.Options.Report, rows)
}

func (h *hostInput) runScenario(ctx context.Context, name string) ([]*row, error) {
	selected, err := findScenario(name, int(h.Options.ServerCoreCount))
	if err != nil {
		return nil, err
	}
	serverCores, clientCores := h.Cores[:selected.coreCount], h.Cores[selected.coreCount:]
	if err := runScript(ctx, burstScript, strconv.Itoa(cmp.Or(int(h.Options.BurstPackets), selected.burstPackets))); err != nil {
		return nil, fmt.Errorf("limit offloaded packets: %w", err)
	}
	if err := runScript(ctx, steeringScript, serverCores.formatMask(), clientCores.formatMask()); err != nil {
		return nil, fmt.Errorf("steer packets: %w", err)
	}
	if selected.hasReferenceLink {
		link, err := startReferenceLink(ctx, h.Options, serverCores, clientCores)
		if err != nil {
			return nil, fmt.Errorf("create the reference link: %w", err)
		}
		defer func() {
			fmt.Fprintf(os.Stderr, "%s: %.1f%% of the packets were late\n", name, link.Close().ComputeLatePercent())
		}()
	}
	selected.Address, selected.ServerCores = serverAddress, serverCores
	selected.Warmup, selected.Duration = max(h.Options.Warmup, selected.Warmup), h.Options.Duration
	var rows []*row
	for _, server := range h.Options.Server {
		if kind, _, _ := strings.Cut(server, "="); isSupported(kind, selected) {
			rows = append(rows, &row{Scenario: name, Server: server, CongestionControl: h.Options.CongestionControl})
		}
	}
	for range h.Options.Repeats {
		for _, measured := range rows {
			result, err := h.measureOnce(ctx, measured.Server, selected, clientCores)
			if err != nil {
				return nil, fmt.Errorf("server %s: %w", measured.Server, err)
			}
			measured.Runs = append(measured.Runs, result)
			fmt.Fprintf(os.Stderr, "%s %s: %+v\n", name, measured.Server, result)
		}
	}
	return rows, nil
}

// measureOnce starts server afresh. After a failure it keeps the server's files and logs.
func (h *hostInput) measureOnce(ctx context.Context, server string, selected scenario, clientCores coreSet) (result load.Result, err error) {
	directory, err := os.MkdirTemp("", "bitlark-bench-")
	if err != nil {
		return result, err
	}
	kind, executable, _ := strings.Cut(server, "=")
	measured := &trial{scenario: selected, executable: executable, directory: directory}
	measured.applyLoad = func(ctx context.Context) error {
		var output bytes.Buffer
		argv := clientCores.pinCommand(h.LoadCommand...)
		if !h.Options.Loopback {
			argv = slices.Concat([]string{"ip", "netns", "exec", clientNamespace}, argv)
		}
		if err := runStage(ctx, argv, measured.Spec, &output); err != nil {
			return fmt.Errorf("load generator: %w", err)
		}
		return json.Unmarshal(output.Bytes(), &result)
	}
	if err := measured.runServer(ctx, kind); err != nil {
		return result, fmt.Errorf("%w (logs: %s)", err, directory)
	}
	return result, os.RemoveAll(directory)
}
