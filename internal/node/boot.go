package node

import (
	"context"
	"encoding/binary"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/transport/peer"
)

const (
	// bootProtocol answers each connection with the boot ID of the process.
	bootProtocol     = "boot"
	bootProbeTimeout = 1500 * time.Millisecond
)

// serveBootID also runs before registration, because a restarted node's probe of its predecessor
// reaches the node itself.
func (m *member) serveBootID(ctx context.Context) error {
	listener := m.network.Listen(bootProtocol)
	context.AfterFunc(ctx, func() { listener.Close() })
	for {
		connection, err := listener.Accept()
		if err != nil {
			return nil //nolint:nilerr // A protocol listener fails only once it is closed.
		}
		_ = connection.SetDeadline(time.Now().Add(bootProbeTimeout))  // It fails only on a closed connection.
		_ = binary.Write(connection, binary.BigEndian, m.self.BootID) // After an error the prober gets no answer.
		connection.Close()
	}
}

// newBootProbe returns a metadata.Options.IsRunning that dials with options.
func newBootProbe(options peer.Options) func(context.Context, cluster.Member) bool {
	return func(ctx context.Context, registered cluster.Member) bool {
		bootID, err := readBootID(ctx, options, registered)
		return err == nil && (registered.BootID == 0 || bootID == registered.BootID)
	}
}

// newStopProbe returns a metadata.Options.HasStopped that dials with options. ECONNREFUSED is no proof, because a firewall can cause it.
func newStopProbe(options peer.Options) func(context.Context, cluster.Member) bool {
	return func(ctx context.Context, registered cluster.Member) bool {
		bootID, err := readBootID(ctx, options, registered)
		return err == nil && bootID != registered.BootID
	}
}

func readBootID(ctx context.Context, options peer.Options, registered cluster.Member) (bootID cluster.BootID, err error) {
	ctx, cancel := context.WithTimeout(ctx, bootProbeTimeout)
	defer cancel()
	connection, err := options.DialMember(ctx, registered, bootProtocol)
	if err != nil {
		return 0, err
	}
	context.AfterFunc(ctx, func() { connection.Close() })
	err = binary.Read(connection, binary.BigEndian, &bootID)
	return bootID, err
}
