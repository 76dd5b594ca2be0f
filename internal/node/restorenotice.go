package node

import (
	"context"
	"encoding/binary"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/timing"
)

const (
	// noticeProtocol carries the number floor of a restore to a server that the restore awaits. That server's
	// own polls miss a restore on hosts that its roster lacks.
	noticeProtocol       = "restore-notice"
	noticeInterval       = 2 * time.Second
	noticeTimeout        = 3 * time.Second
	maxConcurrentNotices = 128
)

// sendRestoreNotices runs for as long as a restore that precedes this process can await servers.
func (m *member) sendRestoreNotices(ctx context.Context) error {
	floor := m.metadata.GetPosition().Generation.NumberFloor
	ctx, cancel := context.WithTimeout(ctx, metadata.WriteBackTime)
	defer cancel()
	for ok := floor > 0; ok; ok = timing.SleepFor(ctx, noticeInterval) {
		if !m.isNoticeSender() {
			continue
		}
		servers, _ := m.metadata.ListAbsentServers(ctx) // The next round repeats a failed read.
		var notices errgroup.Group
		notices.SetLimit(maxConcurrentNotices)
		for _, server := range servers {
			notices.Go(func() error { return m.sendRestoreNotice(ctx, server, floor) })
		}
		_ = notices.Wait() // Most absent servers are stopped.
	}
	return nil
}

// isNoticeSender selects every directory node and one server, so that the dials do not grow with the square of the fleet.
func (m *member) isNoticeSender() bool {
	servers := m.metadata.GetRoster().ListMembers(cluster.RoleServer, cluster.AllRegions)
	index := slices.IndexFunc(servers, func(server cluster.Member) bool { return server.Live })
	return m.self.Role == cluster.RoleDirectory || (index >= 0 && servers[index].ID == m.self.ID)
}

func (m *member) sendRestoreNotice(ctx context.Context, server cluster.Member, floor uint64) error {
	ctx, cancel := context.WithTimeout(ctx, noticeTimeout)
	defer cancel()
	connection, err := m.dialMember(ctx, server, noticeProtocol)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { connection.Close() })
	if err := binary.Write(connection, binary.BigEndian, floor); err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, connection) // A close before the receiver's could reset the connection.
	return err
}

// receiveRestoreNotices ignores a notice while this node reaches its etcd: a backup may be restored in a second cluster as a test.
func (m *member) receiveRestoreNotices(ctx context.Context, guard generationGuard) error {
	listener := m.network.Listen(noticeProtocol)
	context.AfterFunc(ctx, func() { listener.Close() })
	for {
		connection, err := listener.Accept()
		if err != nil {
			return nil //nolint:nilerr // A protocol listener fails only once it is closed.
		}
		_ = connection.SetDeadline(time.Now().Add(noticeTimeout)) // It fails only on a closed connection.
		var floor uint64
		if binary.Read(connection, binary.BigEndian, &floor) == nil && time.Since(m.metadata.GetLastContact()) > etcdContactWarningAge {
			guard.checkPeerFloor(floor)
		}
		connection.Close()
	}
}
