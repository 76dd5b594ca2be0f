package nodebench

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"bitlark.example/bitlark/internal/lab/nodebench/load"
)

const (
	fullSegmentBytes  = 1_500_000
	smallSegmentBytes = 1000
	segmentDuration   = 2 * time.Second
)

// scenario is one load. A server without a live endpoint gets load.ProtocolFetch for load.ProtocolLive.
type scenario struct {
	name      string
	coreCount int
	// burstPackets is the default of Options.BurstPackets.
	burstPackets int
	// isMix gives Bitlark the saves and copies of runMix.
	isMix bool
	// hasParts makes Bitlark's broadcasts and viewers use parts.
	hasParts bool
	// hasReferenceLink gives each client 100 Mbit/s and a round trip of 20 ms, so that TCP paces as it does for a real viewer.
	hasReferenceLink bool
	load.Spec
}

func listScenarios() []scenario {
	var scenarios []scenario
	addScenario := func(name string, coreCount int, spec load.Spec) {
		spec.StreamCount = max(spec.StreamCount, 1)
		if spec.SegmentBytes == 0 {
			spec.SegmentBytes = fullSegmentBytes
		}
		scenarios = append(scenarios, scenario{name: name, coreCount: coreCount, Spec: spec})
	}
	for _, prefix := range []string{"plain", "tls"} {
		closedLoop := load.Spec{TLS: prefix == "tls", Protocol: load.ProtocolFetch, ConnectionCount: 1000}
		cadence := load.Spec{TLS: prefix == "tls", Protocol: load.ProtocolLive, ConnectionCount: 1500, Interval: segmentDuration}
		for _, variant := range []struct {
			name      string
			coreCount int
			spec      load.Spec
		}{{prefix, 1, closedLoop}, {prefix + "-cadence", 2, cadence}} {
			hls, tail := variant.spec, variant.spec
			hls.Protocol, tail.StreamCount = load.ProtocolHLS, 50
			if tail.Interval == 0 {
				// With more, a saturated core delays the copies until the replicas are stale.
				tail.ConnectionCount = 200
			}
			addScenario(variant.name, variant.coreCount, variant.spec)
			addScenario(variant.name+"-hls", variant.coreCount, hls)
			addScenario(variant.name+"-tail", variant.coreCount, tail)
			if tail.Interval > 0 {
				streamed, lowLatency := scenarios[len(scenarios)-1], scenarios[len(scenarios)-1]
				streamed.name, streamed.hasParts = variant.name+"-tail-parts", true
				lowLatency.name, lowLatency.hasParts, lowLatency.Protocol = variant.name+"-tail-ll-hls", true, load.ProtocolLowLatencyHLS
				scenarios = append(scenarios, streamed, lowLatency)
			}
		}
	}
	addScenario("tls-25g", 4, load.Spec{TLS: true, Protocol: load.ProtocolLive, ConnectionCount: 4167, Interval: segmentDuration})
	// nginx sends plain bodies without a copy, so its CPU time is the limit of any TLS server on this link.
	for _, name := range []string{"plain-reference-link", "tls-reference-link", "tls-reference-link-parts"} {
		addScenario(name, 1, load.Spec{
			TLS: strings.HasPrefix(name, "tls"), Protocol: load.ProtocolLive, ConnectionCount: 250, StreamCount: 10, Interval: segmentDuration,
		})
		added := &scenarios[len(scenarios)-1]
		added.hasReferenceLink, added.hasParts = true, strings.HasSuffix(name, "-parts")
	}
	addScenario("window-flood", 2, load.Spec{Protocol: load.ProtocolLive, ConnectionCount: 1500, WindowConnectionCount: 200, Interval: segmentDuration})
	for _, size := range []struct{ viewerCount, streamCount int }{{1500, 1}, {7500, 1}, {15000, 1}, {2500, 200}, {2500, 2000}} {
		for _, prefix := range []string{"small", "tls-small"} {
			addScenario(fmt.Sprintf("%s-%d-%d", prefix, size.viewerCount, size.streamCount), 1, load.Spec{
				TLS: prefix != "small", Protocol: load.ProtocolLive, ConnectionCount: size.viewerCount, StreamCount: size.streamCount,
				SegmentBytes: smallSegmentBytes, Interval: segmentDuration,
			})
		}
	}
	addScenario("handshake-burst", 1, load.Spec{
		TLS: true, Protocol: load.ProtocolLive, ConnectionCount: 1000, StreamCount: 20, SegmentBytes: smallSegmentBytes, Interval: segmentDuration,
		BurstFactor: 5,
	})
	for _, coreCount := range []int{1, 2, 4, 8} {
		addScenario(fmt.Sprintf("lookup-%d", coreCount), coreCount, load.Spec{Protocol: load.ProtocolLookup, ConnectionCount: 200 * coreCount})
	}
	addScenario("lookup-20k", 1, load.Spec{Protocol: load.ProtocolLookup, ConnectionCount: 1000, Interval: 50 * time.Millisecond})
	return append(scenarios, newMixScenario("mix", mixViewerCount), newMixScenario("mix-300", mixStreamCount))
}

// findScenario keeps the scenario's own core count if coreCount is 0.
func findScenario(name string, coreCount int) (scenario, error) {
	scenarios := listScenarios()
	if index := slices.IndexFunc(scenarios, func(s scenario) bool { return s.name == name }); index >= 0 {
		scenarios[index].coreCount = cmp.Or(coreCount, scenarios[index].coreCount)
		return scenarios[index], nil
	}
	var names []string
	for _, known := range scenarios {
		names = append(names, known.name)
	}
	return scenario{}, fmt.Errorf("scenario is %q, expected one of %v", name, names)
}

func (s scenario) computeBitrateBps() int64 {
	return int64(float64(s.SegmentBytes) * 8 / segmentDuration.Seconds())
}
