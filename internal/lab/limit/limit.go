// Package limit measures the least cost of the product's four main operations, with one thread on the loopback interface.
//
// It does only what the protocol requires, and parses nothing. Each round takes one operation on each of 64 connections,
// so the servers never sleep, and their caches are warm. Only their side is timed. As on any loopback interface, a write
// includes the receiver's TCP processing, and so stands for both halves of a packet's way through a server's kernel.
//
//   - Delivery: Read a request and write a response, over TLS.
//   - Save: The owner reads an upload over TLS, hashes it and sends it to the backup. Each appends it to a file, and syncs
//     that file. The backup answers, and the owner responds. No two saves share a sync, as at a few dozen saves a second.
//   - Copy: The source writes a segment with its proof, and the replica reads it and checks its CRC-32C.
//   - Handshake: Accept a connection, and complete a full TLS 1.3 handshake with a P-256 certificate.
package limit

import (
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"bitlark.example/bitlark/internal/lab/labtls"
)

const (
	connectionCount = 64
	// The sizes of HTTP headers with a token, and of a peer message without its payload.
	requestBytes, responseBytes, messageBytes = 300, 500, 64
	// maxSegmentBytes fits in a socket's buffers, because one thread runs both ends.
	maxSegmentBytes = 15_000
)

// Cost is the servers' mean for one operation.
type Cost struct {
	// Microseconds is CPU time, in the cheapest round.
	Microseconds float64 `json:"cpu_microseconds"`
	SystemCalls  float64 `json:"system_calls"`
	Writes       float64 `json:"writes"`
	Bytes        float64 `json:"sent_bytes"`
	// Packets includes those of the client, and acknowledgements.
	Packets float64 `json:"packets"`
}

// Report holds the cost of each operation.
type Report struct {
	Delivery  Cost `json:"delivery"`
	Save      Cost `json:"save"`
	Copy      Cost `json:"copy"`
	Handshake Cost `json:"handshake"`
}

// Options configures MeasureLimits.
type Options struct {
	SegmentBytes, RoundCount int
	// Directory receives temporary files. The default is the temporary directory.
	Directory string
}

// link holds the connections of one client: its own to a server, and that server's to another.
type link struct{ client, server, source, replica io.ReadWriter }

type bench struct {
	Options
	network
	identity *labtls.Identity
	links    []link
	files    [2]*os.File
	buffer   []byte
	// counts and cpuTime accumulate the work of the servers.
	counts  Cost
	cpuTime time.Duration
	// err is the first failure. It turns later transfers into no-ops.
	err error
}

// MeasureLimits takes about 50 ms for each round.
func MeasureLimits(options Options) (*Report, error) {
	if options.SegmentBytes < 1 || options.SegmentBytes > maxSegmentBytes {
		return nil, fmt.Errorf("segment-bytes is %d, expected 1 to %d", options.SegmentBytes, maxSegmentBytes)
	}
	if options.RoundCount < 1 {
		return nil, fmt.Errorf("rounds is %d, expected at least 1", options.RoundCount)
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	b := &bench{Options: options, buffer: make([]byte, responseBytes+options.SegmentBytes)}
	var err error
	if b.identity, err = labtls.DeriveIdentity("limit"); err != nil {
		return nil, err
	}
	for index := range b.files {
		if b.files[index], err = os.CreateTemp(options.Directory, "bitlark-limit-"); err != nil {
			return nil, err
		}
		defer os.Remove(b.files[index].Name())
		defer b.files[index].Close()
	}
	b.err = b.startListener()
	defer unix.Close(b.listener)
	defer b.closeSockets()
	report := &Report{}
	report.Handshake = b.measureRounds(b.closeSockets, b.openClients)
	b.openPeers()
	report.Delivery = b.measureRounds(func() {}, b.deliverSegments)
	report.Save = b.measureRounds(func() {}, b.saveSegments)
	report.Copy = b.measureRounds(func() {}, b.copySegments)
	return report, b.err
}

func (b *bench) measureRounds(prepareRound, runRound func()) Cost {
	b.counts = Cost{}
	cheapest := time.Hour
	for round := 0; round < b.RoundCount && b.err == nil; round++ {
		prepareRound()
		b.counts.Packets -= b.countPackets()
		b.cpuTime = 0
		runRound()
		b.counts.Packets += b.countPackets()
		cheapest = min(cheapest, b.cpuTime)
	}
	count := float64(b.RoundCount * connectionCount)
	return Cost{
		Microseconds: 1e6 * cheapest.Seconds() / connectionCount, SystemCalls: b.counts.SystemCalls / count,
		Writes: b.counts.Writes / count, Bytes: b.counts.Bytes / count, Packets: b.counts.Packets / count,
	}
}

// timeServers adds the CPU time of run.
func (b *bench) timeServers(run func()) {
	var start, end unix.Timespec
	startErr := unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &start)
	run()
	b.recordError(errors.Join(startErr, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &end)))
	b.cpuTime += time.Duration(end.Nano() - start.Nano())
}

func (b *bench) recordError(err error) {
	if b.err == nil {
		b.err = err
	}
}

func (b *bench) writeBytes(writer io.Writer, count int) {
	if b.err == nil {
		_, b.err = writer.Write(b.buffer[:count])
	}
}

func (b *bench) readBytes(reader io.Reader, count int) {
	if b.err == nil {
		_, b.err = io.ReadFull(reader, b.buffer[:count])
	}
}

func (b *bench) openClients() {
	config := &tls.Config{Certificates: []tls.Certificate{b.identity.Certificate}, SessionTicketsDisabled: true,
		DynamicRecordSizingDisabled: true}
	b.links = nil
	for len(b.links) < connectionCount && b.err == nil {
		dialed, err := b.dialSocket(nil)
		if b.recordError(err); err != nil {
			return
		}
		client, clientErr := tls.Client(dialed, b.identity.ClientConfig), make(chan error)
		go func() { clientErr <- client.Handshake() }()
		b.timeServers(func() {
			accepted, err := b.acceptSocket(&b.counts)
			if err == nil {
				server := tls.Server(accepted, config)
				b.links, err = append(b.links, link{client: client, server: server}), server.Handshake()
			}
			b.recordError(err)
		})
		b.recordError(<-clientErr)
	}
}

func (b *bench) openPeers() {
	for index := 0; index < len(b.links) && b.err == nil; index++ {
		if b.links[index].source, b.err = b.dialSocket(&b.counts); b.err == nil {
			b.links[index].replica, b.err = b.acceptSocket(&b.counts)
		}
	}
}

// exchangeRequests times serveRequest for each link, between its client's request and response.
func (b *bench) exchangeRequests(requestSize, responseSize int, serveRequest func(link)) {
	for _, connections := range b.links {
		b.writeBytes(connections.client, requestSize)
	}
	b.timeServers(func() {
		for _, connections := range b.links {
			b.readBytes(connections.server, requestSize)
			serveRequest(connections)
			b.writeBytes(connections.server, responseSize)
		}
	})
	for _, connections := range b.links {
		b.readBytes(connections.client, responseSize)
	}
}

func (b *bench) deliverSegments() {
	b.exchangeRequests(requestBytes, responseBytes+b.SegmentBytes, func(link) {})
}

func (b *bench) saveSegments() {
	b.exchangeRequests(requestBytes+b.SegmentBytes, requestBytes, func(connections link) {
		digest := sha256.Sum256(b.buffer[:b.SegmentBytes])
		copy(b.buffer, digest[:])
		b.copySegment(connections)
		for _, file := range b.files {
			b.writeBytes(file, messageBytes+b.SegmentBytes)
			b.recordError(unix.Fdatasync(int(file.Fd())))
			b.counts.SystemCalls += 2
		}
		b.writeBytes(connections.replica, messageBytes)
		b.readBytes(connections.source, messageBytes)
	})
}

func (b *bench) copySegment(connections link) {
	b.writeBytes(connections.source, messageBytes+b.SegmentBytes)
	b.readBytes(connections.replica, messageBytes+b.SegmentBytes)
	b.buffer[0] = byte(crc32.Checksum(b.buffer[:b.SegmentBytes], crc32.MakeTable(crc32.Castagnoli)))
}

func (b *bench) copySegments() {
	b.timeServers(func() {
		for _, connections := range b.links {
			b.copySegment(connections)
		}
	})
}
