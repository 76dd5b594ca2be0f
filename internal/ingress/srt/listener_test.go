package srt

import (
	"encoding/binary"
	"net"
	"slices"
	"testing"
	"time"

	gosrt "github.com/datarhei/gosrt"

	"bitlark.example/bitlark/internal/ingress/ingresstest"
	"bitlark.example/bitlark/internal/media/mediatest"
)

// relayWithQuirks drops the first acceptance, repeats the caller's handshake as libsrt then does, and makes the caller's timestamps wrap after 1 s.
func relayWithQuirks(relay net.PacketConn, server net.Addr) {
	const handshakeType, conclusionType, wrapMicroseconds = 0x80000000, 0xFFFFFFFF, 1000000
	var caller net.Addr
	var request []byte
	for buffer, hasDropped := make([]byte, 1500), false; ; {
		size, source, err := relay.ReadFrom(buffer)
		if err != nil {
			return
		}
		target := caller
		if source.String() != server.String() {
			caller, target = source, server
			binary.BigEndian.PutUint32(buffer[8:], binary.BigEndian.Uint32(buffer[8:])-wrapMicroseconds)
			request = slices.Clone(buffer[:size])
		} else if !hasDropped && binary.BigEndian.Uint32(buffer) == handshakeType && binary.BigEndian.Uint32(buffer[36:]) == conclusionType {
			hasDropped, target, size = true, server, copy(buffer, request)
		}
		_, _ = relay.WriteTo(buffer[:size], target) // SRT repeats a lost packet.
	}
}

func TestRepeatedHandshakeTimestampWrapAndShutdownLoseNoFrame(t *testing.T) {
	input := encodeMPEGTS(t, 2, "-omit_video_pes_length 0")
	listener, err := Listen(t.Context(), "127.0.0.1:0", Encryption{})
	if err != nil {
		t.Fatal(err)
	}
	relay, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer relay.Close()
	for _, other := range listener.sockets[1:] {
		other.Close()
	}
	go relayWithQuirks(relay, listener.Addr())
	recorder, result := ingresstest.NewRecorder(), make(chan error, 1)
	go func() {
		request, err := listener.sockets[0].Accept2()
		if err == nil {
			go func() { _, _ = listener.sockets[0].Accept2() }() // It answers the repeated handshake.
			err = newConnection(request, listener.sockets[0]).ReceiveMedia(recorder)
		}
		result <- err
	}()
	settings := gosrt.DefaultConfig()
	settings.Latency, settings.ConnectionTimeout = 2*time.Second, 30*time.Second
	caller, err := gosrt.Dial("srt", relay.LocalAddr().String(), settings)
	if err != nil {
		t.Fatal(err)
	}
	for piece := range slices.Chunk(input, len(input)/3+1) {
		if _, err := caller.Write(piece); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second) // The caller sends in real time, and stops within the latency.
	}
	caller.Close()
	if err := <-result; err != nil || len(recorder.VideoFrames) != 2*mediatest.FrameRate {
		t.Errorf("%d frames and the error %v, expected %d and a clean stop", len(recorder.VideoFrames), err, 2*mediatest.FrameRate)
	}
}
