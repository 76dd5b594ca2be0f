// Package validation measures the same joins on emulated links and on real TCP.
package validation

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/lab/hlsplayer"
	"bitlark.example/bitlark/internal/lab/labtls"
	"bitlark.example/bitlark/internal/lab/linksim"
	"bitlark.example/bitlark/internal/lab/realnet"
	"bitlark.example/bitlark/internal/lab/workload"
	"bitlark.example/bitlark/internal/timing"
)

const (
	fullSegmentBytes   = 1_500_000
	scaledSegmentBytes = 1500
	segmentDuration    = 2 * time.Second
	// warmUpSegmentCount lets the windows of the existing viewers open before the first join.
	warmUpSegmentCount = 3
)

// Scenario is one server whose existing viewers all fetch each new segment at the same instant,
// and reference clients that join it.
type Scenario struct {
	Access        workload.Access
	ServerRateBps int64
	ViewerCount   int
	// JoinCount joins start at evenly spaced phases of the segment duration.
	JoinCount int
	// BurstPackets is realnet.Options.BurstPackets.
	BurstPackets int
}

// Joins holds the ascending durations from a dial to the last byte of the first segment.
type Joins []time.Duration

// ComputeMean returns the mean duration.
func (j Joins) ComputeMean() time.Duration {
	var sum time.Duration
	for _, duration := range j {
		sum += duration
	}
	return sum / time.Duration(len(j))
}

type testbed struct {
	listenDirectory, listenServer func(address string) (net.Listener, error)
	directoryAddress              string
	serverAddress                 string
	dial                          labtls.DialFunc
	segmentBytes                  int
}

// MeasureEmulated runs scenario as the lab does: on loopback, with scaled segments.
func MeasureEmulated(ctx context.Context, scenario Scenario) (Joins, error) {
	var emulators []*linksim.Emulator
	for _, self := range []linksim.Endpoint{
		{Kind: linksim.KindDirectory},
		{Kind: linksim.KindServer, RateBps: scenario.ServerRateBps},
		{},
	} {
		emulator, err := linksim.New(linksim.Options{
			RoundTrips: [][]time.Duration{{workload.LocalRoundTrip}}, Self: self, InitialWindow: scenario.Access.InitialWindow,
		})
		if err != nil {
			return nil, err
		}
		emulators = append(emulators, emulator)
	}
	return measureJoins(ctx, scenario, testbed{
		listenDirectory: emulators[0].Listen, directoryAddress: "127.0.0.1:0",
		listenServer: emulators[1].Listen, serverAddress: "127.0.0.1:0",
		dial: func(ctx context.Context, address string) (net.Conn, error) {
			return emulators[2].DialAs(ctx, linksim.Endpoint{Kind: linksim.KindClient, RateBps: linksim.ReferenceRateBps}, address)
		},
		segmentBytes: scaledSegmentBytes,
	})
}

// MeasureReal runs scenario on real TCP with congestionControl, real delay, a 1,500-byte MTU and
// full-size segments.
func MeasureReal(ctx context.Context, scenario Scenario, congestionControl string) (joins Joins, statistics realnet.ForwarderStatistics, err error) {
	network, err := realnet.NewNetwork(realnet.Options{
		RoundTrip: linksim.ClientRoundTrip + workload.LocalRoundTrip, ClientRateBps: linksim.ReferenceRateBps, CongestionControl: congestionControl,
		BurstPackets: scenario.BurstPackets, InitialWindow: scenario.Access.InitialWindow,
	})
	if err != nil {
		return nil, statistics, err
	}
	defer func() { statistics = network.Close() }()
	directory, err := network.AddHost(0)
	if err != nil {
		return nil, statistics, err
	}
	server, err := network.AddHost(scenario.ServerRateBps)
	if err != nil {
		return nil, statistics, err
	}
	joins, err = measureJoins(ctx, scenario, testbed{
		listenDirectory: directory.Listen, directoryAddress: directory.FormatAddress(80),
		listenServer: server.Listen, serverAddress: server.FormatAddress(80),
		dial: network.Clients.Dial, segmentBytes: fullSegmentBytes,
	})
	return joins, statistics, err
}

func measureJoins(ctx context.Context, scenario Scenario, bed testbed) (Joins, error) {
	if scenario.JoinCount < 1 || scenario.ViewerCount < 0 {
		return nil, fmt.Errorf("JoinCount is %d and ViewerCount is %d, expected at least 1 and 0", scenario.JoinCount, scenario.ViewerCount)
	}
	body := linksim.GenerateBody(linksim.BodySpec{Bytes: bed.segmentBytes, FullBytes: fullSegmentBytes})
	ctx, stopServers := context.WithCancel(ctx)
	servers := &serverGroup{access: scenario.Access}
	defer servers.goroutines.Wait()
	defer stopServers()
	serverURL, entryURL, err := servers.startServers(ctx, bed, body)
	if err != nil {
		return nil, err
	}

	// Four joins start in each segment duration, and the phases shift to cover it evenly.
	const joinsPerSegment = 4
	segmentCount := (scenario.JoinCount + joinsPerSegment - 1) / joinsPerSegment
	group, ctx := errgroup.WithContext(ctx)
	startedAt := time.Now()
	fetchAt := func(offset time.Duration, fetchSegment func() ([]byte, error)) (time.Duration, error) {
		if !timing.SleepFor(ctx, offset-time.Since(startedAt)) {
			return 0, ctx.Err()
		}
		actual, err := fetchSegment()
		duration := time.Since(startedAt) - offset
		if err == nil && !slices.Equal(actual, body) {
			err = errors.New("segment differs from the one that was sent")
		}
		return duration, err
	}
	for range scenario.ViewerCount {
		group.Go(func() error {
			transport := realnet.NewTransport(bed.dial, servers.identity)
			defer transport.CloseIdleConnections()
			fetchSegment := func() ([]byte, error) { return realnet.FetchBody(ctx, transport, serverURL) }
			for index := range warmUpSegmentCount + segmentCount + 1 {
				if _, err := fetchAt(time.Duration(index)*segmentDuration, fetchSegment); err != nil {
					return err
				}
			}
			return nil
		})
	}
	joins := make(Joins, scenario.JoinCount)
	for index := range joins {
		offset := time.Duration(index%segmentCount)*segmentDuration + segmentDuration*time.Duration(index)/time.Duration(len(joins))
		if scenario.ViewerCount > 0 {
			offset += warmUpSegmentCount * segmentDuration
		}
		group.Go(func() (err error) {
			transport := realnet.NewTransport(bed.dial, servers.identity)
			defer transport.CloseIdleConnections()
			joins[index], err = fetchAt(offset, func() ([]byte, error) {
				if !scenario.Access.IsHLSViewer(index) {
					return realnet.FetchBody(ctx, transport, entryURL)
				}
				player := hlsplayer.NewPlayer(client.ViewerOptions{DirectoryURLs: []string{entryURL}, Stream: "show", Transport: transport})
				delivery, err := player.ReceiveSegment(ctx)
				return delivery.Body, err
			})
			return err
		})
	}
	err = group.Wait()
	slices.Sort(joins)
	return joins, err
}
