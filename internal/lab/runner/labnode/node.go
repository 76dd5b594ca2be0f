package labnode

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"bitlark.example/bitlark/internal/host"
	"bitlark.example/bitlark/internal/host/heap"
	"bitlark.example/bitlark/internal/lab/linksim"
	"bitlark.example/bitlark/internal/lab/runner/telemetry"
	"bitlark.example/bitlark/internal/node"
)

// Run reads a Config and then Commands from input, and writes telemetry samples to output. It
// returns when the node fails or ctx ends.
func Run(ctx context.Context, input io.Reader, output io.Writer, logger *slog.Logger) error {
	decoder := json.NewDecoder(input)
	var nodeConfig Config
	if err := decoder.Decode(&nodeConfig); err != nil {
		return fmt.Errorf("decode node configuration: %w", err)
	}
	backbone, err := linksim.OpenBackbone(nodeConfig.BackboneFile, nodeConfig.Endpoint.Region, nodeConfig.RegionLinkRatesBps)
	if err != nil {
		return err
	}
	emulator, err := linksim.New(linksim.Options{
		RoundTrips: nodeConfig.Links.RoundTrips, Self: nodeConfig.Endpoint, Backbone: backbone, ListenerNames: nodeConfig.ListenerNames,
		InitialWindow: nodeConfig.InitialWindow, CoalesceResponses: nodeConfig.CoalesceResponses, BatchInterval: nodeConfig.BatchInterval,
	})
	if err != nil {
		return err
	}
	emulator.SetPartition(nodeConfig.Links.Partition)
	policy, err := nodeConfig.Policy.ResolvePolicy()
	if err != nil {
		return err
	}
	environment := node.Environment{
		Dial: emulator.Dial, Listen: emulator.Listen, Policy: policy.Factory, FairShare: policy.FairShare, MaxRandomDelay: policy.DeliveryDelay,
		HasEmbeddedEtcd: true, Logger: logger, Metrics: prometheus.NewRegistry(),
	}
	reader := loadReader{emulator: emulator, metrics: environment.Metrics, isOtherContinent: nodeConfig.IsOtherContinent}

	group, ctx := errgroup.WithContext(ctx)
	switch {
	case nodeConfig.Server != nil:
		heap.LimitGarbage()
		heap.ReserveHugePages()
		reader.capacityBps = nodeConfig.Server.CapacityMbps * bitsPerMegabit
		group.Go(func() error { return node.RunServer(ctx, *nodeConfig.Server, environment) })
	case nodeConfig.Directory != nil:
		defer heap.AllocateBallast()()
		host.YieldToServers(logger)
		group.Go(func() error { return node.RunDirectory(ctx, *nodeConfig.Directory, environment) })
	case nodeConfig.Metadata != nil:
		group.Go(func() error { return emulator.ProxyMetadata(ctx, nodeConfig.Proxy) })
		group.Go(func() error { return node.RunMetadata(ctx, *nodeConfig.Metadata, environment) })
	}
	group.Go(func() error { return telemetry.SendSamples(ctx, output, reader.completeSample) })
	// A read of the standard input cannot be interrupted, so this goroutine ends with the process.
	go applyCommands(ctx, decoder, emulator, logger)
	return group.Wait()
}

func applyCommands(ctx context.Context, decoder *json.Decoder, emulator *linksim.Emulator, logger *slog.Logger) {
	for {
		var command Command
		if err := decoder.Decode(&command); err != nil {
			logger.Error("read lab command", "error", err)
			return
		}
		if links := command.Links; links != nil {
			logger.Info("set link state", "partition", links.Partition)
			emulator.SetPartition(links.Partition)
			links.RoundTrips.ApplyTo(emulator)
		}
		if command.Profile != nil {
			go command.Profile.RecordOrLog(ctx, logger)
		}
	}
}
