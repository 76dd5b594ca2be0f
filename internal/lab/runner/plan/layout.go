package plan

import (
	"cmp"
	"fmt"
	"net"
	"slices"
	"strconv"

	"bitlark.example/bitlark/internal/cluster"
)

const (
	// Ports stay below the ephemeral range, so that a restarted node finds its ports free.
	firstPort    = 10000
	portLimit    = 16384
	portsPerNode = 4
	// ClockPort is the UDP port on which the first host answers clock probes.
	ClockPort = firstPort

	directoriesPerRegion = 3
	smallMetadataCount   = 3
	largeMetadataCount   = 5
)

// Node is one process of the cluster.
type Node struct {
	ID   cluster.NodeID
	Role cluster.Role
	// Region and Host are indexes of Scenario.Regions and Spec.Hosts.
	Region, Host int
	// Ordinal numbers the nodes of one role and region.
	Ordinal  int
	HostName string
	BasePort int
	// UsesTLS is true if PortPublic serves HTTPS.
	UsesTLS bool
}

// Port names one listener of a Node.
type Port int

// Listeners of a Node.
const (
	// PortPublic serves HTTP.
	PortPublic Port = iota
	// PortPeer accepts other nodes, or other etcd members.
	PortPeer
	// PortEtcdClient is the emulated client port of a metadata node.
	PortEtcdClient
	// PortEtcdPrivate is where etcd itself listens, behind PortEtcdClient.
	PortEtcdPrivate
	// PortPriority serves the publishers and operators of a server or a directory node.
	PortPriority = PortEtcdClient
)

// GetAddress returns the host:port at which other processes reach port.
func (n Node) GetAddress(port Port) string {
	return net.JoinHostPort(n.HostName, strconv.Itoa(n.BasePort+int(port)))
}

// GetURL returns the base URL of port.
func (n Node) GetURL(port Port) string {
	if n.UsesTLS && (port == PortPublic || port == PortPriority && n.Role != cluster.RoleMetadata) {
		return "https://" + n.GetAddress(port)
	}
	return "http://" + n.GetAddress(port)
}

// GetListenAddress returns the address to bind for port. A host that is named by an IP address
// binds only that address, so runs on different loopback addresses share a machine.
func (n Node) GetListenAddress(port Port) string {
	if net.ParseIP(n.HostName) == nil {
		n.HostName = "0.0.0.0"
		if port == PortEtcdPrivate {
			n.HostName = "127.0.0.1"
		}
	}
	return n.GetAddress(port)
}

// placeNodes gives each host a contiguous range of the servers, so that a host belongs to about one
// region. A region's directory and metadata nodes are spread over the hosts of its servers. With
// InterleaveRegions it assigns the nodes to the hosts round-robin.
func (p *Plan) placeNodes() error {
	regions := p.Scenario.Regions
	firstServers := make([]int, len(regions)+1)
	for index, region := range regions {
		firstServers[index+1] = firstServers[index] + region.ServerCount
	}
	nodeCounts := make([]int, len(p.Hosts))
	addNode := func(role cluster.Role, region, ordinal, adjacentServer int) {
		host := p.LoadHostCount + (firstServers[region]+adjacentServer)*(p.countSharedHosts()-p.LoadHostCount)/firstServers[len(regions)]
		if p.InterleaveRegions {
			host = p.LoadHostCount + selectEmptiestHost(nodeCounts[p.LoadHostCount:p.countSharedHosts()], role)
		}
		if role == cluster.RoleDirectory && p.DirectoryHosts {
			host = p.countSharedHosts() + region*directoriesPerRegion + ordinal
		}
		if role == cluster.RoleMetadata && p.MetadataHosts {
			host = len(p.Hosts) - p.countMetadataNodes() + ordinal
		}
		p.Nodes = append(p.Nodes, Node{
			ID: cluster.NodeID(fmt.Sprintf("%s-%s-%d", role, regions[region].Name, ordinal)), Role: role,
			Region: region, Ordinal: ordinal, Host: host, HostName: p.Hosts[host], BasePort: firstPort + portsPerNode*nodeCounts[host],
			UsesTLS: p.Access.UsesTLS() && role != cluster.RoleMetadata,
		})
		nodeCounts[host]++
	}

	largestRegions := p.sortRegions(func(region int) int64 { return -int64(regions[region].ServerCount) })
	for index := range p.countMetadataNodes() {
		region := largestRegions[index%len(regions)]
		addNode(cluster.RoleMetadata, region, index, regions[region].ServerCount-1)
	}
	for region := range regions {
		for index := range directoriesPerRegion {
			addNode(cluster.RoleDirectory, region, index, index*regions[region].ServerCount/directoriesPerRegion)
		}
	}
	for region := range regions {
		for index := range regions[region].ServerCount {
			addNode(cluster.RoleServer, region, index, index)
		}
	}
	if limit := (portLimit - firstPort) / portsPerNode; slices.Max(nodeCounts) > limit {
		return fmt.Errorf("one host would run %d nodes, expected at most %d", slices.Max(nodeCounts), limit)
	}
	return nil
}

// selectEmptiestHost returns the index of the lowest of nodeCounts. Servers take the last such index and other
// roles the first, so the hosts of those roles, whose load grows with the fleet, get the fewest nodes.
func selectEmptiestHost(nodeCounts []int, role cluster.Role) (selected int) {
	for host, count := range nodeCounts {
		if count < nodeCounts[selected] || (count == nodeCounts[selected] && role == cluster.RoleServer) {
			selected = host
		}
	}
	return selected
}

func (p *Plan) countMetadataNodes() int {
	if len(p.Scenario.Regions) >= largeMetadataCount {
		return largeMetadataCount
	}
	return smallMetadataCount
}

// countSharedHosts returns the number of leading hosts that are not reserved for a directory or metadata node.
func (p *Plan) countSharedHosts() int {
	hostCount := len(p.Hosts)
	if p.DirectoryHosts {
		hostCount -= directoriesPerRegion * len(p.Scenario.Regions)
	}
	if p.MetadataHosts {
		hostCount -= p.countMetadataNodes()
	}
	return hostCount
}

// sortRegions returns the region indexes, ascending by getKey.
func (p *Plan) sortRegions(getKey func(region int) int64) []int {
	indexes := make([]int, len(p.Scenario.Regions))
	for index := range indexes {
		indexes[index] = index
	}
	slices.SortStableFunc(indexes, func(a, b int) int { return cmp.Compare(getKey(a), getKey(b)) })
	return indexes
}

// ListNearestRegions returns all region indexes, ascending by round-trip time from origin.
func (p *Plan) ListNearestRegions(origin int) []int {
	return p.sortRegions(func(region int) int64 { return int64(p.Scenario.ComputeRoundTrip(origin, region)) })
}

// ListNodes returns the nodes for which isSelected is true.
func (p *Plan) ListNodes(isSelected func(Node) bool) []Node {
	var nodes []Node
	for _, node := range p.Nodes {
		if isSelected(node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// ListNearestURLs returns the URLs of port on the nodes with role, ascending by distance from
// region. Within each region the order is rotated by rotation, which spreads clients over nodes.
func (p *Plan) ListNearestURLs(role cluster.Role, port Port, region, rotation int) []string {
	var urls []string
	for _, nearby := range p.ListNearestRegions(region) {
		nodes := p.ListNodes(func(node Node) bool { return node.Role == role && node.Region == nearby })
		for index := range nodes {
			urls = append(urls, nodes[(index+rotation)%len(nodes)].GetURL(port))
		}
	}
	return urls
}

// DirectoryLists holds every preference list of directory URLs, indexed by region and rotation.
type DirectoryLists [][directoriesPerRegion][]string

// BuildDirectoryLists returns lists of the URLs of port that any number of clients can share.
func (p *Plan) BuildDirectoryLists(port Port) DirectoryLists {
	lists := make(DirectoryLists, len(p.Scenario.Regions))
	for region := range lists {
		for rotation := range directoriesPerRegion {
			lists[region][rotation] = p.ListNearestURLs(cluster.RoleDirectory, port, region, rotation)
		}
	}
	return lists
}

// GetURLs returns the preference list of the client with clientIndex in region.
func (l DirectoryLists) GetURLs(region, clientIndex int) []string {
	return l[region][clientIndex%directoriesPerRegion]
}
