package e2e

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"bitlark.example/bitlark/internal/lab/linksim"
	"bitlark.example/bitlark/internal/lab/realnet"
	"bitlark.example/bitlark/internal/testkit/testcluster"
)

// relayConnections connects each connection of listener to one from dial, until the test ends.
func relayConnections(t *testing.T, listener net.Listener, dial func() (net.Conn, error)) {
	t.Cleanup(func() { _ = listener.Close() })
	copyAndClose := func(destination, source net.Conn) {
		_, _ = io.Copy(destination, source)
		_ = destination.Close()
	}
	go func() {
		for {
			accepted, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				dialed, err := dial()
				if err != nil {
					_ = accepted.Close()
					return
				}
				go copyAndClose(dialed, accepted)
				copyAndClose(accepted, dialed)
			}()
		}
	}()
}

// relayAcrossLink returns a loopback address whose connections reach address through the link that listen and dial are the ends of.
func relayAcrossLink(t *testing.T, address string, listen func() (net.Listener, error), dial func(address string) (net.Conn, error)) string {
	farListener, err := listen()
	requireNoError(t, err)
	relayConnections(t, farListener, func() (net.Conn, error) {
		connection, err := net.Dial("tcp", address)
		if err != nil {
			return nil, err
		}
		return connection, connection.(*net.TCPConn).SetReadBuffer(64 << 10) // A larger buffer would hide a slow link from the node.
	})
	nearListener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	relayConnections(t, nearListener, func() (net.Conn, error) { return dial(farListener.Addr().String()) })
	return nearListener.Addr().String()
}

// routeBrowser returns the option that makes a browser reach each of addresses as in relayAcrossLink.
func routeBrowser(t *testing.T, addresses []string, listen func() (net.Listener, error), dial func(address string) (net.Conn, error)) chromedp.ExecAllocatorOption {
	var rules []string
	for _, address := range addresses {
		rules = append(rules, fmt.Sprintf("MAP %s %s", address, relayAcrossLink(t, address, listen, dial)))
	}
	return chromedp.Flag("host-resolver-rules", strings.Join(rules, ","))
}

func listNodeAddresses(c *testcluster.Cluster) (addresses []string) {
	for _, id := range c.ListIDs("server", "directory") {
		addresses = append(addresses, strings.TrimPrefix(c.GetNode(id).URL, "http://"))
	}
	return addresses
}

// viewerLink is real TCP with a round trip of 50 ms, and the congestion control of a server. It needs root.
type viewerLink struct {
	t    *testing.T
	host *realnet.Host
	// route puts a browser behind the link.
	route chromedp.ExecAllocatorOption
}

func startViewerLink(t *testing.T, addresses []string, lossShare float64) viewerLink {
	network, err := realnet.NewNetwork(realnet.Options{
		RoundTrip: 50 * time.Millisecond, ClientRateBps: linksim.ReferenceRateBps, SharesClientLink: true,
		CongestionControl: "bbr", BurstPackets: 1, InitialWindow: 64, LossShare: lossShare,
	})
	requireNoError(t, err)
	t.Cleanup(func() { network.Close() })
	host, err := network.AddHost(0)
	requireNoError(t, err)
	requireNoError(t, host.SetParameters(map[string]string{"ipv4/tcp_notsent_lowat": "16384"}))
	return viewerLink{t, host, routeBrowser(t, addresses, func() (net.Listener, error) { return host.Listen(host.FormatAddress(0)) },
		func(address string) (net.Conn, error) { return network.Clients.Dial(t.Context(), address) })}
}

// setRate limits the link towards the viewer, including packet headers.
func (l viewerLink) setRate(megabitsPerSecond float64) {
	requireNoError(l.t, l.host.RunCommands(fmt.Sprintf("tc qdisc replace dev uplink root tbf rate %gmbit burst 6000 latency 100ms", megabitsPerSecond)))
}

// delayPeerLinks restarts the servers of c, so that each connection to the internal listener of one has roundTrip.
func delayPeerLinks(t *testing.T, c *testcluster.Cluster, roundTrip time.Duration) {
	emulator, err := linksim.New(linksim.Options{
		RoundTrips: [][]time.Duration{{0, roundTrip}, {roundTrip, 0}}, InitialWindow: 64, Self: linksim.Endpoint{Kind: linksim.KindServer},
	})
	requireNoError(t, err)
	ids := c.ListIDs("server")
	c.StopNodes(ids...)
	for _, id := range ids {
		c.SetFlags(id, "--peer-address="+relayAcrossLink(t, c.GetFlag(id, "peer-listen"), func() (net.Listener, error) { return emulator.Listen("127.0.0.1:0") },
			func(address string) (net.Conn, error) {
				return emulator.DialAs(t.Context(), linksim.Endpoint{Kind: linksim.KindServer, Region: 1}, address)
			}))
	}
	c.RestartNodes(ids...)
}
