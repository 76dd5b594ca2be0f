package srt

import (
	"bytes"
	"encoding/binary"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/datarhei/gosrt/crypto"
	"github.com/datarhei/gosrt/packet"
	"golang.org/x/crypto/cryptobyte"

	"bitlark.example/bitlark/internal/ingress/ingresstest"
)

func encodeConclusion(t testing.TB, isEncrypted bool) []byte {
	request := packet.CIFHandshake{
		IsRequest: true, Version: handshakeVersion, HandshakeType: packet.HSTYPE_CONCLUSION, InitialPacketSequenceNumber: wrapNumber(0), HasSID: true, StreamId: "a.b",
		HasHS: true, SRTHS: &packet.CIFHandshakeExtension{SRTFlags: packet.CIFHandshakeExtensionFlags{REXMITFLG: true}},
		HasKM: isEncrypted, SRTKM: new(packet.CIFKeyMaterialExtension),
	}
	cipher, err := crypto.NewWithMode(16, crypto.ModeCTR)
	var encoded bytes.Buffer
	if err != nil || cipher.MarshalKM(request.SRTKM, testPassphrase, packet.EvenKeyEncrypted) != nil || request.Marshal(&encoded) != nil {
		t.Fatal("the conclusion cannot be encoded")
	}
	return encoded.Bytes()
}

// FuzzDatagrams recovers no panic. It supplies the cookie and the socket ID, and datagrams has a size byte before each one.
func FuzzDatagrams(f *testing.F) {
	var datagrams []byte
	for _, firstWord := range []uint32{0, 2, 9000, 1, 0x80060000, 0x80030000, handshakeWord, 0xFFFF0003, 0x80050000} {
		datagrams = append(binary.BigEndian.AppendUint32(append(datagrams, 20), firstWord), "\xC0\x00\x00\x01\x00\x00\x00\x00\x00\x00\x00\x00data"...)
	}
	f.Add(encodeConclusion(f, false), datagrams)
	f.Add(encodeConclusion(f, true), datagrams)
	f.Fuzz(func(t *testing.T, conclusion, datagrams []byte) {
		synctest.Test(t, func(t *testing.T) {
			remote, socketID := netip.MustParseAddrPort("192.0.2.1:1"), uint32(0)
			callers, _ := newDispatcher(Encryption{Passphrases: [][]byte{[]byte(testPassphrase)}}, func(accepted *connection) {
				socketID = accepted.route.socketID
				go func() {
					defer accepted.Close()
					if _, err := accepted.ReadStreamKey(); err != nil {
						accepted.Reject(err)
					} else {
						_ = accepted.ReceiveMedia(ingresstest.NewRecorder()) // Malformed input may fail.
					}
				}()
			})
			handshake := slices.Concat([]byte{0x80}, make([]byte, headerBytes-1), conclusion)
			if len(conclusion) >= 32 {
				binary.BigEndian.PutUint32(handshake[headerBytes+28:], callers.cookies.Get(remote.String()))
			}
			_ = callers.answerHandshake(handshake, remote, func([]byte) {}) // Malformed input may fail.
			for input, next := cryptobyte.String(bytes.Clone(datagrams)), cryptobyte.String(nil); input.ReadUint8LengthPrefixed(&next); {
				if time.Sleep(2 * tickInterval); len(next) >= headerBytes {
					binary.BigEndian.PutUint32(next[12:], socketID)
				}
				callers.deliverDatagram(next, remote)
			}
			if time.Sleep(2 * idleTimeout); callers.findConnection(route{remote, socketID}) != nil {
				t.Error("the connection of a silent caller remains")
			}
		})
	})
}

// byteRecorder is a byteSink that writes ! for a loss.
type byteRecorder struct{ bytes.Buffer }

func (r *byteRecorder) WriteInput(input []byte) error { _, err := r.Write(input); return err }
func (r *byteRecorder) MarkLoss() error               { return r.WriteByte('!') }

func TestWindowRequestsAwaitsAndMarksGaps(t *testing.T) {
	var output byteRecorder
	ordered, now := window{sink: &output}, time.Now()
	for _, number := range []uint32{0, 4, 2, 2, 0, 1, 8} {
		_ = ordered.addPacket(number, []byte{'0' + byte(number)}, now.Add(time.Duration(number)*time.Second)) // The recorder does not fail.
	}
	if bounds := ordered.takeRequests(now, time.Second); len(bounds) != 4 || bounds[0].Val() != 3 || bounds[2].Val() != 5 || bounds[3].Val() != 7 {
		t.Errorf("requests = %v, expected 3 to 3, and 5 to 7", bounds)
	} else if repeated := ordered.takeRequests(now, time.Second); repeated != nil {
		t.Errorf("requests within the interval = %v, expected none", repeated)
	}
	if _ = ordered.writeHeld(now.Add(5 * time.Second)); output.String() != "012!4" {
		t.Errorf("output = %q, expected 012!4", output.String())
	}
	for number := range uint32(3 * maxHeldCount) {
		if _ = ordered.addPacket(10+2*number, nil, now); len(ordered.held) > maxHeldCount {
			t.Fatalf("%d packets are held, expected at most %d", len(ordered.held), maxHeldCount)
		}
	}
}
