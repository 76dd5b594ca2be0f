package nodebench

import (
	"context"
	"fmt"
	"os/exec"
)

// The addresses exist only inside the benchmark's namespaces, which have no other route.
const (
	serverAddress   = "192.0.2.1:8443"
	clientNamespace = "client"
	// unlimitedBurstPackets exceeds the 45 packets that fit an offloaded one.
	unlimitedBurstPackets = 64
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
ip route replace 192.0.2.0/24 dev veth-server congctl "$1"
ip route replace local 192.0.2.1 dev veth-server table local congctl "$1"
`

// steeringScript keeps each side's packet processing on its own cores, as a network card does. It also limits the
// server's offloaded packets, each of which a client acknowledges.
const steeringScript = `
ip link set veth-server gso_max_segs "$3"
echo "$1" > /sys/class/net/veth-server/queues/rx-0/rps_cpus
ip netns exec client sh -c "echo $2 > /sys/class/net/veth-client/queues/rx-0/rps_cpus"
`

func runScript(ctx context.Context, script string, arguments ...string) error {
	output, err := exec.CommandContext(ctx, "sh", append([]string{"-ec", script, "sh"}, arguments...)...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	return nil
}
