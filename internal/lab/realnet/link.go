package realnet

import (
	"context"
	"fmt"
	"sync"
	"syscall"
)

// LinkDevice is the name of a Link's device in both namespaces.
const LinkDevice = "tunnel"

// Link connects two namespaces with the delay, rate, queue and loss of its Options. The caller adds the routes.
type Link struct {
	descriptors    []int
	forwarders     []*forwarder
	stopForwarders context.CancelFunc
	goroutines     sync.WaitGroup
}

// NewLink starts the forwarders between servers and clients. The caller must call Close.
func NewLink(servers, clients *Namespace, options Options) (*Link, error) {
	if options.RoundTrip < 0 || options.ClientRateBps < 2e6 || options.BurstPackets < 1 || options.BurstPackets > MaxBurstPackets {
		return nil, fmt.Errorf("options are %+v, expected RoundTrip >= 0, ClientRateBps >= 2000000 and BurstPackets from 1 to %d",
			options, MaxBurstPackets)
	}
	ctx, cancel := context.WithCancel(context.Background())
	link := &Link{stopForwarders: cancel}
	if err := link.createDevices([2]*Namespace{routerSide: servers, clientSide: clients}, options); err != nil {
		link.Close()
		return nil, err
	}
	for _, forwarder := range link.forwarders {
		link.goroutines.Go(func() { runWithHighPriority(func() { forwarder.forwardPackets(ctx) }) })
	}
	return link, nil
}

func (l *Link) createDevices(namespaces [2]*Namespace, options Options) (err error) {
	forwarderCount := queueCount
	if options.SharesClientLink { // A client's link belongs to one forwarder.
		forwarderCount = 1
	}
	for range forwarderCount {
		var descriptors [2]int
		for side, namespace := range namespaces {
			if descriptors[side], err = openTunnelQueue(namespace.file, LinkDevice); err != nil {
				return err
			}
			l.descriptors = append(l.descriptors, descriptors[side])
		}
		l.forwarders = append(l.forwarders, newForwarder(descriptors, options))
	}
	for _, namespace := range namespaces {
		if err := namespace.RunCommands(fmt.Sprintf("ip link set %s mtu %d txqueuelen 20000 up", LinkDevice, mtuBytes)); err != nil {
			return err
		}
	}
	return nil
}

// Close removes both devices, and returns the totals of the forwarders.
func (l *Link) Close() (total ForwarderStatistics) {
	l.stopForwarders()
	l.goroutines.Wait()
	for _, forwarder := range l.forwarders {
		total.PacketCount += forwarder.statistics.PacketCount
		total.LatePacketCount += forwarder.statistics.LatePacketCount
		total.MaxLateness = max(total.MaxLateness, forwarder.statistics.MaxLateness)
		total.DroppedPacketCount += forwarder.statistics.DroppedPacketCount
	}
	for _, descriptor := range l.descriptors {
		syscall.Close(descriptor)
	}
	l.descriptors = nil
	return total
}
