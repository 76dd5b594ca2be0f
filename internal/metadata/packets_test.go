package metadata_test

import (
	"context"
	"crypto/tls"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"golang.org/x/net/http2"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
)

// pingCounter counts the HTTP/2 pings that a client writes, and its answers to those of the server.
type pingCounter struct {
	net.Conn
	pingCount *atomic.Int64
}

func (c pingCounter) Write(data []byte) (int, error) {
	const headerBytes = 9
	// Each write has whole frames. The preface parses as a frame that exceeds its write.
	for offset := 0; offset+headerBytes <= len(data); {
		if http2.FrameType(data[offset+3]) == http2.FramePing {
			c.pingCount.Add(1)
		}
		offset += headerBytes + int(data[offset])<<16 + int(data[offset+1])<<8 + int(data[offset+2])
	}
	return c.Conn.Write(data)
}

func TestReadsOfEtcdCauseNoPings(t *testing.T) {
	t.Parallel()
	etcd := metadatatest.StartEtcd(t, 1)
	options := etcd.NewOptions(t, newMember("reader"))
	options.Position = etcd.StartClient(t, newMember("writer")).GetPosition()
	var pingCount atomic.Int64
	dialer := tls.Dialer{Config: options.TLS.Clone()} // The counter is above TLS.
	dialer.Config.NextProtos = []string{http2.NextProtoTLS}
	options.TLS, options.Endpoints = nil, []string{strings.Replace(etcd.Endpoints[0], "https:", "http:", 1)}
	options.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := dialer.DialContext(ctx, "tcp", address)
		return pingCounter{connection, &pingCount}, err
	}
	reader, err := metadata.NewClient(options)
	requireSuccess(t, err)
	t.Cleanup(func() { _ = reader.Run(t.Context()) }) // With an ended context, it only closes the connections.
	const readCount = 100
	for range readCount {
		requireSuccess(t, reader.ConfirmAccessPolicy(t.Context()))
	}
	if actual := pingCount.Load(); actual > readCount/10 {
		t.Errorf("%d reads have caused %d pings, expected only those of the keep-alive", readCount, actual)
	}
}
