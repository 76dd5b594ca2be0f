package metadata_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

// gatedConn writes only while nobody holds gate exclusively.
type gatedConn struct {
	net.Conn
	gate *sync.RWMutex
}

func (c gatedConn) Write(data []byte) (int, error) {
	c.gate.RLock()
	defer c.gate.RUnlock()
	return c.Conn.Write(data)
}

func TestRosterIgnoresExpiriesWhileRenewalsAreLate(t *testing.T) {
	t.Parallel()
	etcd := metadatatest.StartEtcd(t, 1)
	var overload sync.RWMutex
	startGatedClient := func(options metadata.Options) *metadata.Client {
		dial := options.Dial
		options.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			connection, err := dial(ctx, address)
			return gatedConn{connection, &overload}, err
		}
		return metadatatest.StartClient(t, options)
	}
	healthy := etcd.StartClient(t, newMember("healthy"))
	startGatedClient(etcd.NewOptions(t, newMember("other")))
	late := startGatedClient(etcd.NewOptions(t, newMember("late")))

	overload.Lock()
	defer overload.Unlock()
	testwait.WaitUntil(t, 20*time.Second, func() error {
		for _, member := range healthy.GetRoster().ListMembers(newMember("").Role, "east") {
			if member.ID != "healthy" && member.Live {
				return fmt.Errorf("member %q is live in a healthy node's roster, expected its lease to expire", member.ID)
			}
		}
		return nil
	})
	etcd.StartClient(t, newMember("new"))
	testwait.WaitUntil(t, 5*time.Second, func() error {
		if _, found := late.GetRoster().GetMember("new"); !found {
			return errors.New("the late node's watch has not passed the expiries")
		}
		return nil
	})
	if member, _ := late.GetRoster().GetMember("other"); !member.Live {
		t.Errorf("member = %+v in the roster of a node with late renewals, expected it to stay live", member)
	}
}
