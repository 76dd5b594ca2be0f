package metadata_test

import (
	"errors"
	"net"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"bitlark.example/bitlark/internal/metadata/metadatatest"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

// Without the timeout, a member's stream waits for TCP's backoff after a partition has healed.
func TestConnectionsOfEtcdPeersHaveATimeout(t *testing.T) {
	t.Parallel()
	etcd := metadatatest.StartEtcd(t, 1)
	dialedPorts := make(map[int]bool)
	testwait.WaitUntil(t, time.Minute, func() error {
		// The member closes an idle connection within seconds, so each poll adds one.
		peer, err := net.Dial("tcp", strings.TrimPrefix(etcd.Settings[0].PeerURL, "https://"))
		requireSuccess(t, err)
		t.Cleanup(func() { peer.Close() })
		dialedPorts[peer.LocalAddr().(*net.TCPAddr).Port] = true
		descriptors, err := os.ReadDir("/proc/self/fd")
		requireSuccess(t, err)
		for _, entry := range descriptors {
			descriptor, _ := strconv.Atoi(entry.Name())
			remote, _ := unix.Getpeername(descriptor)
			timeout, _ := unix.GetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
			if address, isIPv4 := remote.(*unix.SockaddrInet4); isIPv4 && dialedPorts[address.Port] && timeout == 5000 {
				return nil
			}
		}
		return errors.New("the member has no such connection with a TCP_USER_TIMEOUT of 5 s")
	})
}
