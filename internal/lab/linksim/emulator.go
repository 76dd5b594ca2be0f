package linksim

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Kind is the type of an endpoint.
type Kind string

// Endpoint kinds.
const (
	KindServer    Kind = "server"
	KindDirectory Kind = "directory"
	KindMetadata  Kind = "metadata"
	KindClient    Kind = "client"
	// KindController is the lab's own traffic. It is not delayed, partitioned or counted.
	KindController Kind = "controller"
)

// Endpoint describes one end of a connection.
type Endpoint struct {
	Kind Kind
	// Region indexes Options.RoundTrips.
	Region int
	// RateBps is in full-size bit/s, and 0 means unlimited. For a node it is the egress rate that
	// all of its connections share. For a client it limits each direction of each connection.
	RateBps int64
}

// Options configures an Emulator.
type Options struct {
	// RoundTrips is the square matrix of round trips between nodes, by region.
	RoundTrips [][]time.Duration
	// Self is the endpoint for Dial and Listen. It is zero in a process that only calls DialAs.
	Self Endpoint
	// Backbone, unless nil, limits the synthetic bodies that this node sends to nodes of other regions.
	Backbone *Backbone
	// InitialWindow is Path.InitialWindow for everything that this process sends.
	InitialWindow int
	// CoalesceResponses delivers the headers of a server's response or peer message together with its body, if
	// the receiver's link carries that body in 250 ms and it is not the connection's first.
	// That leaves three packets for each delivery, and saves a tenth of the load's CPU time. It is off
	// because the headers then arrive late, by seconds on a saturated link. Turn it on when the
	// hosts' CPU limits a run. See journal/load-generator-cpu.md.
	CoalesceResponses bool
	// BatchInterval, if positive, delays the bytes of continuing deliveries to the next multiple of
	// it, so that they share a wake-up: bytes to a client that follow the connection's first body,
	// and bytes on a socket whose IsBatched method returns true.
	BatchInterval time.Duration
	// ListenerNames maps a listener's address to a suffix for the class of its writes to clients.
	ListenerNames map[string]string
	// DialSocket and ListenSocket open the underlying connections. The default is TCP.
	DialSocket   func(ctx context.Context, address string) (net.Conn, error)
	ListenSocket func(address string) (net.Listener, error)
}

// ByteCounts counts the bytes that were written to connections.
type ByteCounts struct {
	// PayloadBytes is the full size of synthetic bodies.
	PayloadBytes int64 `json:"payload_bytes"`
	// ControlBytes is the true size of all other bytes.
	ControlBytes int64 `json:"control_bytes"`
}

// Traffic counts sent bytes by the kind of their receiver.
type Traffic map[Kind]ByteCounts

// Emulator emulates the links of one process. It is safe for concurrent use. It has one timer and
// no permanent goroutine, so it needs no shutdown.
type Emulator struct {
	options   Options // RoundTrips is guarded by mu; its length is constant.
	startedAt time.Time
	partition atomic.Pointer[partitionState]

	interRegionBytes []atomic.Int64 // By the receiver's region.

	mu            sync.Mutex // Guards the fields below and every sender.
	link          sharedLink
	resumes       timeQueue[*sender] // Senders that wait for their next slow-start round.
	arrivals      timeQueue[*sender] // Senders by the arrival time of their first chunk in flight.
	held          map[*sender]struct{}
	traffic       map[Kind]*ByteCounts // The map itself is constant.
	writeCounts   map[string]*WriteCount
	buffers       bufferPool
	nearFlowCount int // Senders that have isSending set, and a round trip below ClientRoundTrip.
	timer         *time.Timer
	timerDueAt    time.Duration
}

// New returns an Emulator.
func New(options Options) (*Emulator, error) {
	options.RoundTrips = slices.Clone(options.RoundTrips)
	for region, row := range options.RoundTrips {
		if len(row) != len(options.RoundTrips) {
			return nil, fmt.Errorf("RoundTrips[%d] has %d entries, expected %d", region, len(row), len(options.RoundTrips))
		}
		options.RoundTrips[region] = slices.Clone(row)
	}
	if options.DialSocket == nil {
		options.DialSocket = DialTCP
	}
	if options.ListenSocket == nil {
		options.ListenSocket = listenTCP
	}
	emulator := &Emulator{
		options:     options,
		startedAt:   time.Now(),
		link:        sharedLink{byteRate: float64(options.Self.RateBps) / 8},
		held:        make(map[*sender]struct{}),
		traffic:     make(map[Kind]*ByteCounts),
		timerDueAt:  never,
		writeCounts: make(map[string]*WriteCount),

		interRegionBytes: make([]atomic.Int64, len(options.RoundTrips)),
	}
	if err := emulator.validateEndpoint(options.Self); err != nil {
		return nil, fmt.Errorf("validate Self: %w", err)
	}
	for _, kind := range listKinds() {
		emulator.traffic[kind] = new(ByteCounts)
	}
	emulator.partition.Store(&partitionState{changed: make(chan struct{})})
	return emulator, nil
}

func (e *Emulator) validateEndpoint(endpoint Endpoint) error {
	if regionCount := len(e.options.RoundTrips); endpoint.Region < 0 || endpoint.Region >= regionCount {
		return fmt.Errorf("region %d is outside the %d regions of RoundTrips", endpoint.Region, regionCount)
	}
	if endpoint.RateBps < 0 {
		return errors.New("RateBps is negative")
	}
	return nil
}

// SetRoundTrip changes the round trip between two regions, for existing connections too. It
// affects what this process sends, so call it in every process.
func (e *Emulator) SetRoundTrip(firstRegion, secondRegion int, roundTrip time.Duration) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.options.RoundTrips[firstRegion][secondRegion] = roundTrip
	e.options.RoundTrips[secondRegion][firstRegion] = roundTrip
}

// GetTraffic returns the bytes that this process has written.
func (e *Emulator) GetTraffic() Traffic {
	e.mu.Lock()
	defer e.mu.Unlock()
	traffic := make(Traffic)
	for receiver, counts := range e.traffic {
		if *counts != (ByteCounts{}) {
			traffic[receiver] = *counts
		}
	}
	return traffic
}

// getPath returns the path from route.local to route.remote. The caller holds e.mu.
func (e *Emulator) getPath(route route) Path {
	local, remote := route.local, route.remote
	path := Path{RoundTrip: e.options.RoundTrips[local.Region][remote.Region], RateBps: local.RateBps}
	if route.hasClient() {
		path.RoundTrip += ClientRoundTrip
	}
	if remote.Kind == KindClient && remote.RateBps > 0 && (path.RateBps == 0 || remote.RateBps < path.RateBps) {
		path.RateBps = remote.RateBps
	}
	return path
}

// readClock returns the monotonic time on which all deadlines in the model are based.
func (e *Emulator) readClock() time.Duration { return time.Since(e.startedAt) }

func (c *ByteCounts) addSpan(span span) {
	if span.isPayload {
		c.PayloadBytes += span.charge
	} else {
		c.ControlBytes += span.charge
	}
}
