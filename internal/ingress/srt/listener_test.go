package srt

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"net"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	gosrt "github.com/datarhei/gosrt"

	"bitlark.example/bitlark/internal/ingress"
	"bitlark.example/bitlark/internal/ingress/ingresstest"
	"bitlark.example/bitlark/internal/media/mediatest"
)

const testPassphrase = "0123456789abcdef"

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

// serveSinks listens on address, and returns the port and the result of each connection. createSink gets a connection's stream key.
func serveSinks(t *testing.T, address string, createSink func(key string) ingress.Sink) (*net.UDPAddr, <-chan error) {
	listener, err := Listen(t.Context(), address, Encryption{Passphrases: [][]byte{[]byte("another passphrase"), []byte(testPassphrase)}})
	if err != nil {
		t.Fatal(err)
	}
	results, stopped := make(chan error, 8), make(chan error)
	t.Cleanup(func() {
		if err := <-stopped; err != nil {
			t.Error(err)
		}
	})
	go func() {
		stopped <- listener.serveConnections(t.Context(), func(ctx context.Context, accepted ingress.Connection) {
			defer accepted.Close()
			context.AfterFunc(ctx, func() { accepted.Close() })
			results <- ingress.RecoverPanic(func() error {
				key, err := accepted.ReadStreamKey()
				if err != nil {
					return err
				}
				return accepted.ReceiveMedia(createSink(key))
			})
		})
	}()
	return listener.Addr().(*net.UDPAddr), results
}

func startRelay(t *testing.T, run func(relay net.PacketConn)) string {
	relay, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { relay.Close() })
	go run(relay)
	return relay.LocalAddr().String()
}

// The caller is libsrt, which renews its key every 600 packets. The relay drops every tenth datagram of the first 600, in each direction.
func TestLossesAndKeyRefreshesLoseNoFrame(t *testing.T) {
	t.Parallel()
	recorder := ingresstest.NewRecorder()
	server, results := serveSinks(t, "127.0.0.1:0", func(string) ingress.Sink { return recorder })
	address := startRelay(t, func(relay net.PacketConn) {
		var caller net.Addr
		for buffer, counts := make([]byte, 1500), map[bool]int{}; ; {
			size, source, err := relay.ReadFrom(buffer)
			if err != nil {
				return
			}
			target, isFromCaller := caller, source.String() != server.String()
			if isFromCaller {
				caller, target = source, server
			}
			isKeyMaterial := buffer[0] == 0xFF // libsrt would change its key before it repeats that.
			if counts[isFromCaller]++; counts[isFromCaller]%10 != 0 || counts[isFromCaller] > 600 || isKeyMaterial {
				_, _ = relay.WriteTo(buffer[:size], target) // SRT repeats a lost packet.
			}
		}
	})
	caller := exec.CommandContext(t.Context(), "ffmpeg", "-re", "-i", "-", "-c", "copy", "-muxrate", "6M", "-omit_video_pes_length", "0", "-f", "mpegts",
		"srt://"+address+"?streamid=show.KEY&latency=3000000&linger=5&kmrefreshrate=600&kmpreannounce=250&pbkeylen=32&passphrase="+testPassphrase)
	caller.Stdin = bytes.NewReader(encodeMPEGTS(t, 3, ""))
	if output, err := caller.CombinedOutput(); err != nil {
		t.Fatalf("ffmpeg: %v\n%s", err, output)
	}
	if err := errors.Join(<-results, recorder.Flush()); err != nil || len(recorder.VideoFrames) != 3*mediatest.FrameRate || recorder.DiscontinuityCount != 0 {
		t.Errorf("%d frames, %d discontinuities and the error %v, expected %d frames", len(recorder.VideoFrames), recorder.DiscontinuityCount, err, 3*mediatest.FrameRate)
	}
}

// The callers use a second address of the host, which a wildcard socket must answer from.
func TestPanicEndsOnlyItsOwnConnection(t *testing.T) {
	t.Parallel()
	input, recorder := encodeMPEGTS(t, 1, "-omit_video_pes_length 0"), ingresstest.NewRecorder()
	server, results := serveSinks(t, ":0", func(key string) ingress.Sink { return map[string]ingress.Sink{"good.KEY": recorder}[key] })
	host := map[bool]string{true: "127.0.0.2", false: "127.0.0.1"}[runtime.GOOS == "linux"]
	var callers []gosrt.Conn
	for _, key := range []string{"nil.KEY", "good.KEY"} {
		settings := gosrt.DefaultConfig()
		settings.StreamId, settings.Latency = key, 5*time.Second
		caller, err := gosrt.Dial("srt", net.JoinHostPort(host, strconv.Itoa(server.Port)), settings)
		if err != nil {
			t.Fatal(err)
		}
		defer caller.Close()
		callers = append(callers, caller)
	}
	if _, err := callers[0].Write(input); err != nil {
		t.Fatal(err)
	} else if err := <-results; err == nil || !strings.Contains(err.Error(), "panic") {
		t.Fatalf("the connection with a nil sink has the result %v, expected a panic", err)
	}
	if _, err := callers[1].Write(input); err != nil {
		t.Fatal(err)
	}
	time.Sleep(time.Second) // gosrt discards its unsent packets at Close.
	callers[1].Close()
	if err := <-results; err != nil || len(recorder.VideoFrames) != mediatest.FrameRate {
		t.Errorf("%d frames and the error %v, expected %d and a clean stop", len(recorder.VideoFrames), err, mediatest.FrameRate)
	}
}

func TestRepeatedHandshakeTimestampWrapAndShutdownLoseNoFrame(t *testing.T) {
	t.Parallel()
	input, recorder := encodeMPEGTS(t, 2, "-omit_video_pes_length 0"), ingresstest.NewRecorder()
	server, result := serveSinks(t, "127.0.0.1:0", func(string) ingress.Sink { return recorder })
	address := startRelay(t, func(relay net.PacketConn) { relayWithQuirks(relay, server) })
	settings := gosrt.DefaultConfig()
	settings.StreamId, settings.Latency, settings.ConnectionTimeout = "show.KEY", 2*time.Second, 30*time.Second
	caller, err := gosrt.Dial("srt", address, settings)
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
