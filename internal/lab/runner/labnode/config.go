// Package labnode runs one node of the product behind emulated links, in a child of the lab.
package labnode

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/config"
	"bitlark.example/bitlark/internal/lab/baseline"
	"bitlark.example/bitlark/internal/lab/linksim"
	"bitlark.example/bitlark/internal/lab/runner/plan"
	"bitlark.example/bitlark/internal/lab/runner/telemetry"
	"bitlark.example/bitlark/internal/lab/runner/timetable"
	"bitlark.example/bitlark/internal/lab/workload"
)

const bitsPerMegabit = 1e6

// Config is the first JSON value on a node's standard input. Exactly one of Server, Directory and
// Metadata is set.
type Config struct {
	Endpoint          linksim.Endpoint
	Links             LinkState
	Policy            baseline.Flags
	InitialWindow     int
	CoalesceResponses bool
	BatchInterval     time.Duration
	ListenerNames     map[string]string
	// BackboneFile and RegionLinkRatesBps are the arguments of linksim.OpenBackbone.
	BackboneFile       string
	RegionLinkRatesBps []int64
	// IsOtherContinent is indexed by region.
	IsOtherContinent []bool

	Server    *config.Server
	Directory *config.Directory
	Metadata  *config.Metadata
	Proxy     linksim.MetadataProxy
}

// LinkState is the condition of a node's links.
type LinkState struct {
	RoundTrips plan.RoundTrips
	Partition  linksim.Partition
}

// Command is each later JSON value on a node's standard input.
type Command struct {
	Links   *LinkState
	Profile *telemetry.Profile
}

// Files names the files of one node. SecretFile holds the cluster secret, which is also the admin token.
type Files struct {
	DataDirectory, SecretFile string
	CertificateFile, KeyFile  string
	// BackboneFile is shared by the nodes of one host.
	BackboneFile string
}

// BuildConfig returns the configuration of node, with healthy links.
func BuildConfig(p *plan.Plan, node plan.Node, files Files) Config {
	nodeConfig := Config{
		Endpoint: linksim.Endpoint{Kind: linksim.Kind(node.Role), Region: node.Region},
		Links:    LinkState{RoundTrips: p.BuildRoundTrips()},
		Policy:   p.Policy, InitialWindow: p.Access.InitialWindow, CoalesceResponses: p.CoalesceResponses,
		BackboneFile: files.BackboneFile, RegionLinkRatesBps: listRegionLinkRates(p, node),
	}
	for _, region := range p.Scenario.Regions {
		nodeConfig.IsOtherContinent = append(nodeConfig.IsOtherContinent, region.GetContinent() != p.Scenario.Regions[node.Region].GetContinent())
	}
	// A channel switch is a join on a connection that has had a body, and its time must be exact.
	if !slices.ContainsFunc(p.Scenario.Events, func(event workload.Event) bool { return event.FromStream != workload.None }) {
		nodeConfig.BatchInterval = p.ReadInterval
	}
	if node.Role != cluster.RoleMetadata {
		nodeConfig.ListenerNames = map[string]string{node.GetListenAddress(plan.PortPriority): timetable.PrioritySuffix}
	}
	common := config.Common{ID: string(node.ID), Listen: node.GetListenAddress(plan.PortPublic), SecretFile: files.SecretFile}
	switch node.Role {
	case cluster.RoleServer:
		nodeConfig.Endpoint.RateBps = p.Scenario.GetServerCapacityBps(node.Ordinal)
		nodeConfig.Server = buildServerSettings(p, node, buildMemberSettings(p, node, common, files), files)
	case cluster.RoleDirectory:
		settings := config.NewDefault[config.Directory]()
		settings.Node, settings.AdminTokenFile = buildMemberSettings(p, node, common, files), files.SecretFile
		settings.RegionLinks = p.Scenario.FormatRegionLinks(node.Region, float64(p.SegmentBytes)/plan.ReferenceSegmentBytes)
		nodeConfig.Directory = &settings
	case cluster.RoleMetadata:
		nodeConfig.Metadata, nodeConfig.Proxy = buildMetadataSettings(p, node, common, files)
	}
	return nodeConfig
}

// listRegionLinkRates divides the links from the region of node among the hosts, by their servers of that region.
func listRegionLinkRates(p *plan.Plan, node plan.Node) []int64 {
	hostedServers := p.ListNodes(func(other plan.Node) bool {
		return other.Role == cluster.RoleServer && other.Region == node.Region && other.Host == node.Host
	})
	ratesBps := make([]int64, len(p.Scenario.Regions))
	for region := range ratesBps {
		ratesBps[region] = p.Scenario.GetLinkBps(node.Region, region) * int64(len(hostedServers)) / int64(p.Scenario.Regions[node.Region].ServerCount)
	}
	return ratesBps
}

func buildMemberSettings(p *plan.Plan, node plan.Node, common config.Common, files Files) config.Node {
	region := p.Scenario.Regions[node.Region]
	settings := config.NewDefault[config.Directory]().Node
	settings.Common, settings.Region = common, region.Name
	settings.Latitude, settings.Longitude = region.Coordinates.Latitude, region.Coordinates.Longitude
	settings.PublicURL = node.GetURL(plan.PortPublic)
	settings.PriorityListen, settings.PriorityURL = node.GetListenAddress(plan.PortPriority), node.GetURL(plan.PortPriority)
	if node.UsesTLS {
		settings.PublicTLS = config.TLSFiles{CertFile: files.CertificateFile, KeyFile: files.KeyFile}
	}
	settings.PeerListen, settings.PeerAddress = node.GetListenAddress(plan.PortPeer), node.GetAddress(plan.PortPeer)
	settings.PeerPlaintext = true // The link emulator must recognize segment bodies.
	settings.EtcdEndpoints = p.ListNearestURLs(cluster.RoleMetadata, plan.PortEtcdClient, node.Region, 0)
	return settings
}

func buildServerSettings(p *plan.Plan, node plan.Node, member config.Node, files Files) *config.Server {
	var maxBitrateBps int64
	for _, stream := range p.Scenario.Streams {
		maxBitrateBps = max(maxBitrateBps, stream.BitrateBps)
	}
	settings := config.NewDefault[config.Server]()
	settings.CongestionControl = "reno" // The emulator paces the bytes, so the kernel must not.
	settings.Node, settings.DataDir = member, files.DataDirectory
	settings.CapacityMbps = float64(p.ShrinkSize(p.Scenario.GetServerCapacityBps(node.Ordinal))) / bitsPerMegabit
	settings.MaxBitrateMbps = float64(p.ShrinkSize(maxBitrateBps)+1) / bitsPerMegabit
	settings.MaxSlotsPerAddress = 0 // Thousands of viewers share the address of each worker.
	return &settings
}

func buildMetadataSettings(p *plan.Plan, node plan.Node, common config.Common, files Files) (*config.Metadata, linksim.MetadataProxy) {
	proxy := linksim.MetadataProxy{
		Name: common.ID, PeerAddresses: make(map[string]string),
		ClientAddress: node.GetListenAddress(plan.PortEtcdClient), EtcdClientAddress: node.GetListenAddress(plan.PortEtcdPrivate),
	}
	var members []string
	for _, member := range p.ListNodes(func(other plan.Node) bool { return other.Role == cluster.RoleMetadata }) {
		proxy.PeerAddresses[string(member.ID)] = member.GetAddress(plan.PortPeer)
		members = append(members, fmt.Sprintf("%s=%s", member.ID, linksim.GetMetadataPeerURL(string(member.ID))))
	}
	proxy.PeerAddresses[common.ID] = node.GetListenAddress(plan.PortPeer)
	settings := config.NewDefault[config.Metadata]()
	settings.Common, settings.DataDir, settings.InitialCluster = common, files.DataDirectory, strings.Join(members, ",")
	settings.ClientListenURL, settings.ClientURL = "http://"+proxy.EtcdClientAddress, node.GetURL(plan.PortEtcdClient)
	settings.PeerListenURL, settings.PeerURL = linksim.GetMetadataPeerURL(common.ID), linksim.GetMetadataPeerURL(common.ID)
	return &settings, proxy
}
