// Package load is the client side of the one-node benchmark. It keeps one connection for each
// simulated client, and verifies every body.
package load

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

// Protocol is the sequence of requests that one client repeats.
type Protocol string

// Protocols. Each names what a client does in one cycle.
const (
	// ProtocolFetch gets one fixed path. On the live endpoint that is a new join.
	ProtocolFetch Protocol = "fetch"
	// ProtocolLive follows the Link header, so the server sets the cadence.
	ProtocolLive Protocol = "live"
	// ProtocolHLS gets the media playlist and its newest segment.
	ProtocolHLS Protocol = "hls"
	// ProtocolLowLatencyHLS gets the parts of one segment, each after a blocking reload, so the server sets the cadence.
	ProtocolLowLatencyHLS Protocol = "ll-hls"
	// ProtocolLookup gets one fixed path, expects a redirect and does not follow it.
	ProtocolLookup Protocol = "lookup"
)

// Spec describes one measurement.
type Spec struct {
	Address  string
	TLS      bool
	Protocol Protocol
	// PathFormat has one %s for the stream name.
	PathFormat      string
	ConnectionCount int
	StreamCount     int
	// StreamIndexes has the stream of each connection. If it is nil, the connections take the streams in turn.
	StreamIndexes []int
	// WindowConnectionCount more clients fetch from the window in a closed loop.
	WindowConnectionCount int
	// SegmentBytes is 0 if the server makes the segments. Bodies of one URL must then be equal.
	SegmentBytes int
	// Interval is the time between the cycles of one client, or 0 for a closed loop.
	Interval time.Duration
	// BurstFactor, unless 0, adds joins at this multiple of the capacity. They replace Duration.
	BurstFactor float64
	Warmup      time.Duration
	Duration    time.Duration
	// SecretFile, unless empty, has the cluster's secret. Each join at ServerID then has the token of
	// a different displaced viewer, because a saturated server admits no new ones.
	SecretFile string
	ServerID   cluster.NodeID
	// ServerCores and ServerPID are what the measurement charges.
	ServerCores []int
	ServerPID   int
}

// Result covers the measured period.
type Result struct {
	Seconds    float64 `json:"seconds"`
	CycleCount int64   `json:"cycle_count"`
	BodyBytes  int64   `json:"body_bytes"`
	// WindowBytes is not part of BodyBytes.
	WindowBytes int64 `json:"window_bytes"`
	GapCount    int64 `json:"gap_count"`
	// StreamedCount is the share of CycleCount whose segment arrived in parts.
	StreamedCount int64 `json:"streamed_count,omitzero"`
	// SentPacketCount is what the clients' side of the veth pair has sent: acknowledgements and requests.
	SentPacketCount int64 `json:"sent_packet_count"`
	// P99Milliseconds runs from a cycle's scheduled start, or if the server sets the cadence from the start
	// of the upload, to the last byte.
	P99Milliseconds float64 `json:"p99_ms"`
	// BusyCores is the non-idle time of the server's cores, interrupts included, over Seconds.
	BusyCores float64 `json:"busy_cores"`
	// ResidentBytes is the peak resident set of the server's processes, without the page cache.
	ResidentBytes int64       `json:"resident_bytes"`
	Burst         BurstResult `json:"burst,omitzero"`
}

// ClientDevice is the clients' side of the veth pair.
const ClientDevice = "veth-client"

// stampSize is the prefix of a body that holds its upload time and is not checksummed.
const stampSize = 8

// FormatStreamName returns the name of stream index.
func FormatStreamName(index int) string { return fmt.Sprintf("stream-%d", index) }

// NewBody returns the size pseudo-random bytes that every segment of stream index has.
func NewBody(index, size int) []byte {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], uint64(index))
	body := make([]byte, size)
	_, _ = rand.NewChaCha8(seed).Read(body) // Read never fails.
	return body
}

// StampBody records in body that its upload starts at now.
func StampBody(body []byte, now time.Time) { binary.BigEndian.PutUint64(body, uint64(now.UnixNano())) }

func updateChecksum(checksum uint32, data []byte) uint32 {
	return crc32.Update(checksum, crc32.MakeTable(crc32.Castagnoli), data)
}
