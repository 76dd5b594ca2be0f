package deployment

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
)

const (
	// linkCount bounds the limited links in use at once.
	linkCount = 1000
	// A small packet keeps the number of packets in a segment of 400 kbit/s near that of a real one.
	// frameBytes has payloadBytes, the Ethernet, IP and TCP headers, and the timestamp option.
	maxSegmentBytes, payloadBytes, frameBytes = 536, 524, 590
	// A link queues queueSeconds of traffic, and at least minQueueFrameCount frames.
	queueSeconds, minQueueFrameCount = 0.1, 6
)

// Links gives viewers their own addresses, whose inbound traffic the kernel shapes.
type Links struct {
	freeIndexes chan int
}

// EnterNetworkNamespace replaces this process with the same command in a new network namespace. In that
// process it configures the loopback interface, and returns. needsGroupIDs avoids a user namespace, and requires root.
func EnterNetworkNamespace(needsGroupIDs bool) (*Links, error) {
	loopback, err := net.InterfaceByName("lo")
	if err != nil {
		return nil, err
	}
	if loopback.Flags&net.FlagUp != 0 {
		path, err := exec.LookPath("unshare")
		if err != nil {
			return nil, err
		}
		argv := []string{path, "--net"}
		if !needsGroupIDs {
			argv = append(argv, "--map-root-user")
		}
		return nil, syscall.Exec(path, append(argv, os.Args...), os.Environ())
	}
	links := &Links{freeIndexes: make(chan int, linkCount)}
	commands := []string{"qdisc add dev lo root handle 1: htb direct_qlen 100000", "filter add dev lo parent 1: protocol ip prio 1 u32 match ip dst 127.0.0.0/8 flowid 1:"}
	for index := 2; index < linkCount+2; index++ {
		links.freeIndexes <- index
		commands = append(commands, fmt.Sprintf("class add dev lo parent 1: classid 1:%x htb rate 1gbit burst 1m cburst 1m quantum 60000", index),
			fmt.Sprintf("filter add dev lo parent 1: protocol ip prio 2 u32 match ip dst %s flowid 1:%x", getLinkAddress(index), index))
	}
	return links, errors.Join(runBatch("ip", "link set lo up", "address add 10.0.0.1/16 dev lo"), runBatch("tc", commands...))
}

func getLinkAddress(index int) net.IP { return net.IPv4(10, 0, byte(index>>8), byte(index)) }

func runBatch(program string, commands ...string) error {
	command := exec.Command(program, "-batch", "-")
	command.Stdin = strings.NewReader(strings.Join(commands, "\n") + "\n")
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s %s: %w: %s", program, commands[0], err, output)
	}
	return nil
}

// OpenLink returns the dialer of a link that carries payloadBps. The link is reserved until ctx ends.
func (l *Links) OpenLink(ctx context.Context, payloadBps float64) (*net.Dialer, error) {
	index := <-l.freeIndexes
	context.AfterFunc(ctx, func() { l.freeIndexes <- index })
	rateBps := payloadBps * frameBytes / payloadBytes
	dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: getLinkAddress(index)}, Control: func(_, _ string, connection syscall.RawConn) error {
		var optionError error
		err := connection.Control(func(descriptor uintptr) {
			optionError = syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, maxSegmentBytes)
		})
		return errors.Join(err, optionError)
	}}
	queueBytes := max(rateBps/8*queueSeconds, minQueueFrameCount*frameBytes)
	return dialer, runBatch("tc", fmt.Sprintf("qdisc replace dev lo parent 1:%x handle %[1]x: tbf rate %.0fbit burst %.0f limit %.0f",
		index, rateBps, queueBytes/3, queueBytes))
}
