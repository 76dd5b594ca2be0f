package srt

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/datarhei/gosrt/circular"
	"github.com/datarhei/gosrt/packet"
)

// maxHeldCount is the flow window. It holds 8 s of 10 Mbit/s.
const maxHeldCount = 8192

// byteSink receives the payloads of a window. *media.Demuxer implements it.
type byteSink interface {
	WriteInput(input []byte) error
	MarkLoss() error
}

// heldPacket waits for a predecessor.
type heldPacket struct {
	number  int64
	payload []byte
	// missedAt and requestedAt describe the packets that are missing directly before this one, if any.
	missedAt, requestedAt time.Time
}

// window orders the data packets of one connection. Its sequence numbers do not wrap.
type window struct {
	sink       byteSink
	nextNumber int64        // The first that is neither written nor marked as lost.
	held       []heldPacket // Ascending, and above nextNumber.
}

func wrapNumber(number int64) circular.Number {
	return circular.New(uint32(number)&packet.MAX_SEQUENCENUMBER, packet.MAX_SEQUENCENUMBER)
}

// addPacket ignores a repeated or late packet. It does not retain payload.
func (w *window) addPacket(sequenceNumber uint32, payload []byte, now time.Time) error {
	number := w.nextNumber + int64(int32((sequenceNumber-uint32(w.nextNumber))<<1)>>1)
	if number == w.nextNumber {
		w.nextNumber++
		if err := w.sink.WriteInput(payload); err != nil {
			return err
		}
		return w.writeHeld(time.Time{})
	}
	index, isHeld := slices.BinarySearchFunc(w.held, number, func(held heldPacket, number int64) int { return cmp.Compare(held.number, number) })
	if number < w.nextNumber || isHeld {
		return nil
	}
	added := heldPacket{missedAt: now}
	if index < len(w.held) {
		added = w.held[index]
	}
	added.number, added.payload = number, bytes.Clone(payload)
	w.held = slices.Insert(w.held, index, added)
	return w.writeHeld(time.Time{})
}

// writeHeld writes the held packets up to the first gap that was noticed after expiredAt, and marks the earlier gaps.
func (w *window) writeHeld(expiredAt time.Time) error {
	for len(w.held) > 0 {
		first := w.held[0]
		if first.number != w.nextNumber {
			if first.missedAt.After(expiredAt) && len(w.held) < maxHeldCount {
				return nil
			} else if err := w.sink.MarkLoss(); err != nil {
				return err
			}
		}
		w.held[0] = heldPacket{}
		w.held, w.nextNumber = w.held[1:], first.number+1
		if err := w.sink.WriteInput(first.payload); err != nil {
			return err
		}
	}
	return nil
}

// takeRequests returns the first and the last number of each gap that has not been requested within interval, for one loss report.
func (w *window) takeRequests(now time.Time, interval time.Duration) (bounds []circular.Number) {
	const maxBoundCount = 256
	expectedNumber := w.nextNumber
	for index := 0; index < len(w.held) && len(bounds) < maxBoundCount; index++ {
		held := &w.held[index]
		if held.number != expectedNumber && now.Sub(held.requestedAt) >= interval {
			held.requestedAt, bounds = now, append(bounds, wrapNumber(expectedNumber), wrapNumber(held.number-1))
		}
		expectedNumber = held.number + 1
	}
	return bounds
}
