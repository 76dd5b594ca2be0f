package nodebench

import (
	"context"
	"fmt"
	"os/exec"
	"strconv"

	"bitlark.example/bitlark/internal/lab/linksim"
	"bitlark.example/bitlark/internal/lab/realnet"
)

// The addresses exist only inside the benchmark's namespaces, which have no other route.
const (
	serverAddress   = "192.0.2.1:8443"
	clientNamespace = "client"
)

// networkScript runs in fresh network and mount namespaces, which become the server's side.
const networkScript = `
mkdir -p /run/netns
mount -t tmpfs tmpfs /run/netns
mount -t sysfs sysfs /sys
ip netns add client
ip link add veth-server mtu 1500 type veth peer name veth-client mtu 1500 netns client
ip address add 192.0.2.1/24 dev veth-server
ip link set lo up
ip link set veth-server up
ip -n client address add 192.0.2.2/24 dev veth-client
ip -n client link set veth-client up
echo 0 > /proc/sys/net/ipv4/tcp_slow_start_after_idle
echo 4096 16384 16777216 > /proc/sys/net/ipv4/tcp_wmem
ip netns exec client sh -c 'echo 1024 65535 > /proc/sys/net/ipv4/ip_local_port_range; echo 1 > /proc/sys/net/ipv4/tcp_tw_reuse'
ip route replace 192.0.2.0/24 dev veth-server congctl lock "$1"
ip route replace local 192.0.2.1 dev veth-server table local congctl lock "$1"
`

// steeringScript keeps each side's packet processing on its own cores, as a network card does.
const steeringScript = `
echo "$1" > /sys/class/net/veth-server/queues/rx-0/rps_cpus
ip netns exec client sh -c "echo $2 > /sys/class/net/veth-client/queues/rx-0/rps_cpus"
`

// burstScript limits the server's offloaded packets to $1 packets, unless that is 0. A client then acknowledges each, as
// it does when a slower link separates them. Otherwise it acknowledges about once for each of its reads.
const burstScript = `
ip link set veth-server gso_max_segs $(($1 ? $1 : 65535))
ip -n client route replace 192.0.2.0/24 dev veth-client quickack $(($1 > 0))
`

// referenceLinkScript routes the clients through the devices of a realnet.Link, and steers as steeringScript does.
const referenceLinkScript = `
ip route add 192.0.2.2 dev "$1" src 192.0.2.1 congctl lock "$2" initcwnd 64
ip -n client route add 192.0.2.1 dev "$1" src 192.0.2.2 quickack 1
echo "$3" > /proc/sys/net/ipv4/tcp_tso_rtt_log
echo 1 > /proc/sys/net/ipv4/tcp_no_metrics_save
echo "$4" | tee /sys/class/net/"$1"/queues/rx-*/rps_cpus
ip netns exec client sh -c "echo $5 | tee /sys/class/net/$1/queues/rx-*/rps_cpus"
`

// startReferenceLink puts each client behind the reference client's link. The caller must close the result.
func startReferenceLink(ctx context.Context, options Options, serverCores, clientCores coreSet) (*realnet.Link, error) {
	servers, err := realnet.OpenNamespace("/proc/self/ns/net")
	if err != nil {
		return nil, err
	}
	defer servers.Close()
	clients, err := realnet.OpenNamespace("/run/netns/" + clientNamespace)
	if err != nil {
		return nil, err
	}
	defer clients.Close()
	link, err := realnet.NewLink(servers, clients, realnet.Options{
		RoundTrip: linksim.ClientRoundTrip, ClientRateBps: linksim.ReferenceRateBps, BurstPackets: realnet.MaxBurstPackets,
	})
	if err != nil {
		return nil, err
	}
	if err := runScript(ctx, referenceLinkScript, realnet.LinkDevice, options.CongestionControl, strconv.Itoa(int(options.TSORTTLog)),
		serverCores.formatMask(), clientCores.formatMask()); err != nil {
		link.Close()
		return nil, err
	}
	return link, nil
}

func runScript(ctx context.Context, script string, arguments ...string) error {
	output, err := exec.CommandContext(ctx, "sh", append([]string{"-ec", script, "sh"}, arguments...)...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	return nil
}
