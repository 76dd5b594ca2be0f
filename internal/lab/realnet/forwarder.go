package realnet

import (
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"syscall"
	"time"
)

const (
	mtuBytes = 1500
	// segmentPayloadBytes is the TCP payload of a full packet with timestamps.
	segmentPayloadBytes = 1448
	// MaxBurstPackets is the most packets that a receiver gets at once. At 100 Mbit/s they
	// take 1 ms.
	MaxBurstPackets = 8
	// offloadHeaderBytes is the virtio-net header before each packet.
	offloadHeaderBytes = 10
	bufferBytes        = offloadHeaderBytes + MaxBurstPackets*mtuBytes
	defaultClientQueue = 100 * time.Millisecond

	slotDuration = 200 * time.Microsecond
	readsPerPass = 64
)

// Indexes of forwarder.descriptors.
const (
	routerSide = iota
	clientSide
)

type delayedPacket struct {
	data     []byte
	sideTo   int
	arriveAt time.Duration
}

// ForwarderStatistics shows whether the forwarder distorted a measurement.
type ForwarderStatistics struct {
	PacketCount int64 `json:"packet_count"`
	// LatePacketCount counts packets that left more than 2 ms after their time.
	LatePacketCount int64 `json:"late_packet_count"`
	// MaxLateness is the longest time by which a packet left late. A stall delays all joins in progress.
	MaxLateness time.Duration `json:"max_lateness_ns"`
	// DroppedPacketCount counts overflows of a client's buffer, which are part of the model.
	DroppedPacketCount int64 `json:"dropped_packet_count"`
}

// ComputeLatePercent returns the share of late packets.
func (s ForwarderStatistics) ComputeLatePercent() float64 {
	return 100 * float64(s.LatePacketCount) / float64(max(s.PacketCount, 1))
}

// forwarder moves IP packets between one queue of each of two TUN devices. It delays both
// directions, and gives each client port a downstream link of its own.
type forwarder struct {
	descriptors  [2]int
	delay        time.Duration
	byteDuration float64 // Nanoseconds per payload byte on a client's link.
	lossShare    float64
	clientQueue  time.Duration
	portMask     uint16 // Ports that are equal under it share a link.
	burstPackets int

	readBuffer  [offloadHeaderBytes + 1<<16]byte
	slots       [][]delayedPacket // A timing wheel.
	nextSlot    int64
	linkFreeAt  [1 << 16]time.Duration // By client port.
	freeBuffers [][]byte
	statistics  ForwarderStatistics
}

func newForwarder(descriptors [2]int, options Options) *forwarder {
	delay, clientQueue, portMask := options.RoundTrip/2, cmp.Or(options.ClientQueue, defaultClientQueue), uint16(math.MaxUint16)
	if options.SharesClientLink {
		portMask = 0
	}
	return &forwarder{
		descriptors:  descriptors,
		delay:        delay,
		clientQueue:  clientQueue,
		portMask:     portMask,
		burstPackets: options.BurstPackets,
		lossShare:    options.LossShare,
		byteDuration: 8 * float64(time.Second) / float64(options.ClientRateBps),
		slots:        make([][]delayedPacket, (delay+clientQueue+defaultClientQueue)/slotDuration),
	}
}

func (f *forwarder) forwardPackets(ctx context.Context) {
	startedAt := time.Now()
	for ctx.Err() == nil {
		// Writing first keeps every pending packet within one turn of the wheel.
		now := time.Since(startedAt)
		f.writeDuePackets(now, startedAt)
		if max(f.readPackets(routerSide, now), f.readPackets(clientSide, now)) < readsPerPass {
			sleepPrecisely(slotDuration) // Cheaper than a wake-up for each packet.
		}
	}
}

func (f *forwarder) readPackets(side int, now time.Duration) (packetCount int) {
	for ; packetCount < readsPerPass; packetCount++ {
		length, err := syscall.Read(f.descriptors[side], f.readBuffer[:])
		if err != nil {
			break // The queue is empty.
		}
		for offset, hasPiece := 0, true; hasPiece; hasPiece = offset > 0 {
			if len(f.freeBuffers) == 0 {
				f.freeBuffers = append(f.freeBuffers, make([]byte, bufferBytes))
			}
			buffer := f.freeBuffers[len(f.freeBuffers)-1][:bufferBytes]
			copy(buffer, f.readBuffer[:offloadHeaderBytes])
			var pieceLength int
			pieceLength, offset = copyBurstPiece(buffer[offloadHeaderBytes:], f.readBuffer[offloadHeaderBytes:length], offset, f.burstPackets)
			pieceLength = applyLoss(buffer[offloadHeaderBytes:][:pieceLength], f.lossShare)
			if pieceLength > 0 && f.schedulePacket(buffer[:offloadHeaderBytes+pieceLength], side, now) {
				f.freeBuffers = f.freeBuffers[:len(f.freeBuffers)-1]
			}
		}
	}
	return packetCount
}

// schedulePacket keeps data until its arrival, unless the queue of its client's link is full.
func (f *forwarder) schedulePacket(data []byte, side int, now time.Duration) (isKept bool) {
	packet := delayedPacket{data: data, sideTo: 1 - side, arriveAt: now + f.delay}
	if side == routerSide {
		// The destination port, after an IPv4 header without options.
		linkFreeAt := &f.linkFreeAt[binary.BigEndian.Uint16(data[offloadHeaderBytes+22:])&f.portMask]
		if *linkFreeAt > now+f.clientQueue {
			f.statistics.DroppedPacketCount++
			return false
		}
		payloadBytes := max(len(data)-offloadHeaderBytes-burstHeaderBytes, 0)
		*linkFreeAt = max(*linkFreeAt, now) + time.Duration(float64(payloadBytes)*f.byteDuration)
		packet.arriveAt = *linkFreeAt + f.delay
	}
	slot := &f.slots[max(int64(packet.arriveAt/slotDuration), f.nextSlot)%int64(len(f.slots))]
	*slot = append(*slot, packet)
	return true
}

func (f *forwarder) writeDuePackets(now time.Duration, startedAt time.Time) {
	for ; f.nextSlot <= int64(now/slotDuration); f.nextSlot++ {
		slot := &f.slots[f.nextSlot%int64(len(f.slots))]
		for _, packet := range *slot {
			_, _ = syscall.Write(f.descriptors[packet.sideTo], packet.data) // A failure is a lost packet.
			f.statistics.PacketCount++
			lateness := time.Since(startedAt) - packet.arriveAt
			if lateness > 2*time.Millisecond {
				f.statistics.LatePacketCount++
			}
			f.statistics.MaxLateness = max(f.statistics.MaxLateness, lateness)
			f.freeBuffers = append(f.freeBuffers, packet.data)
		}
		*slot = (*slot)[:0]
	}
}
