package realnet

import (
	"cmp"
	"fmt"
	"net"
	"strconv"
	"time"
)

const (
	routerAddress = "198.18.0.254"
	clientAddress = "198.18.1.1"
	maxHostCount  = 253
	queueCount    = 4
	// defaultCongestionControl is that of Linux distributions.
	defaultCongestionControl = "cubic"
	// maxOffloadPackets fill the largest offloaded packet, of 64 KiB.
	maxOffloadPackets = 45
	// KernelTSORTTLog is the default of net.ipv4.tcp_tso_rtt_log, and DeployedTSORTTLog its value in deploy/90-bitlark.conf.
	KernelTSORTTLog   = 9
	DeployedTSORTTLog = 14
	// ethernetHeaderBytes is counted by tc besides the IP packet.
	ethernetHeaderBytes = 14
)

// Options describes a Network.
type Options struct {
	// RoundTrip is between the clients and every host.
	RoundTrip time.Duration
	// ClientRateBps is the downstream payload rate of each client connection.
	ClientRateBps int64
	// ClientQueue is the drop-tail buffer of a client's link, as the time that the link needs for it. 0 means 100 ms.
	ClientQueue time.Duration
	// SharesClientLink puts all client connections on one link, instead of one for each.
	SharesClientLink bool
	// CongestionControl is the algorithm of every TCP sender, such as cubic or bbr. If it is empty, a host's socket may choose its
	// own towards clients, and gets Reno if it does not. All other senders then use CUBIC.
	CongestionControl string
	// BurstPackets, from 1 to MaxBurstPackets, is how many packets a sender's segmentation offload
	// joins. The forwarder keeps time up to about 0.3 Gbit/s with 1, and 2.5 Gbit/s with 8.
	BurstPackets int
	// TSORTTLog, unless 0, is every host's net.ipv4.tcp_tso_rtt_log. The kernel then chooses the size of a host's bursts, and the
	// forwarder divides them into BurstPackets.
	TSORTTLog int
	// InitialWindow is the initial congestion window of every host, in packets. 0 means the kernel's.
	InitialWindow int
	// LossShare is the probability that a packet to or from a client is lost.
	LossShare float64
}

// Network is one region: hosts on a bridge, and clients behind a link with real delay and a
// 1,500-byte MTU. A user-space forwarder adds the delay, because netem is not in every kernel.
type Network struct {
	// Clients is the namespace of all clients.
	Clients *Namespace

	options Options
	router  *Namespace
	link    *Link
	hosts   []*Host
}

// Host is a namespace on the bridge of a Network.
type Host struct {
	*Namespace
	IP string
}

// FormatAddress returns the host:port of port on h.
func (h *Host) FormatAddress(port int) string { return net.JoinHostPort(h.IP, strconv.Itoa(port)) }

// NewNetwork returns a Network without hosts. The caller must call Close.
func NewNetwork(options Options) (*Network, error) {
	network := &Network{options: options}
	if err := network.connectClients(); err != nil {
		network.Close()
		return nil, err
	}
	return network, nil
}

func (n *Network) connectClients() (err error) {
	if n.router, err = NewNamespace(); err != nil {
		return err
	}
	if n.Clients, err = NewNamespace(); err != nil {
		return err
	}
	if n.link, err = NewLink(n.router, n.Clients, n.options); err != nil {
		return err
	}
	if err := n.router.RunCommands("ip route add "+clientAddress+" dev "+LinkDevice,
		"ip link add name hosts up type bridge", "ip address add "+routerAddress+"/24 dev hosts"); err != nil {
		return err
	}
	if err := n.Clients.RunCommands("ip address add "+clientAddress+" dev "+LinkDevice,
		"ip route add default dev "+LinkDevice+" congctl "+cmp.Or(n.options.CongestionControl, defaultCongestionControl)); err != nil {
		return err
	}
	return n.router.SetParameters(map[string]string{"ipv4/ip_forward": "1"})
}

// AddHost adds a host with the TCP settings of a deployed server. The kernel shapes its egress to
// a payload rate of rateBps, unless that is 0.
func (n *Network) AddHost(rateBps int64) (*Host, error) {
	if len(n.hosts) == maxHostCount {
		return nil, fmt.Errorf("network already has the maximum of %d hosts", maxHostCount)
	}
	namespace, err := NewNamespace()
	if err != nil {
		return nil, err
	}
	host := &Host{Namespace: namespace, IP: fmt.Sprintf("198.18.0.%d", len(n.hosts)+1)}
	n.hosts = append(n.hosts, host)
	if err := n.router.RunCommands(fmt.Sprintf("ip link add name host%d up master hosts type veth peer name uplink netns %s",
		len(n.hosts), host.GetPath())); err != nil {
		return nil, err
	}
	clientRouteOptions := fmt.Sprintf(" initcwnd %d", n.options.InitialWindow)
	hostRouteOptions := clientRouteOptions + " congctl lock " + cmp.Or(n.options.CongestionControl, defaultCongestionControl)
	if n.options.CongestionControl != "" {
		clientRouteOptions = hostRouteOptions
	}
	minBurstPackets, maxBurstPackets := n.options.BurstPackets, n.options.BurstPackets
	if n.options.TSORTTLog > 0 {
		minBurstPackets, maxBurstPackets = 2, maxOffloadPackets
	}
	commands := []string{
		"ip address add " + host.IP + "/24 dev uplink noprefixroute",
		fmt.Sprintf("ip link set uplink gso_max_segs %d up", maxBurstPackets),
		"ip route add 198.18.0.0/24 dev uplink" + hostRouteOptions,
		"ip route add default via " + routerAddress + clientRouteOptions,
	}
	if rateBps > 0 {
		wireBps := rateBps * (mtuBytes + ethernetHeaderBytes) / segmentPayloadBytes
		commands = append(commands, fmt.Sprintf("tc qdisc add dev uplink root tbf rate %dbit burst %d latency 100ms",
			wireBps, max(wireBps/8/1000, 2*int64(max(maxBurstPackets, MaxBurstPackets))*mtuBytes)))
	}
	if err := host.RunCommands(commands...); err != nil {
		return nil, err
	}
	return host, host.SetParameters(map[string]string{
		// Only Reno is certain to be allowed as a namespace's default, and the machine's own may be BBR.
		"ipv4/tcp_congestion_control":    "reno",
		"ipv4/tcp_slow_start_after_idle": "0",
		"ipv4/tcp_min_tso_segs":          strconv.Itoa(minBurstPackets),
		"ipv4/tcp_tso_rtt_log":           strconv.Itoa(cmp.Or(n.options.TSORTTLog, KernelTSORTTLog)),
		// All clients have one address, and must not inherit each other's slow-start threshold.
		"ipv4/tcp_no_metrics_save": "1",
		"ipv4/tcp_wmem":            "4096 16384 16777216",
		"ipv4/tcp_rmem":            "4096 131072 16777216",
	})
}

// Close removes the network, and returns the totals of its forwarder.
func (n *Network) Close() (total ForwarderStatistics) {
	if n.link != nil {
		total = n.link.Close()
	}
	for _, host := range n.hosts {
		host.Close()
	}
	for _, namespace := range []*Namespace{n.router, n.Clients} {
		if namespace != nil {
			namespace.Close()
		}
	}
	return total
}
