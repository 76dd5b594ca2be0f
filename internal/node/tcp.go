package node

import (
	"net"
	"net/netip"
	"syscall"

	"bitlark.example/bitlark/internal/config"
	"bitlark.example/bitlark/internal/host"
	"bitlark.example/bitlark/internal/transport/congestion"
)

// tcpSettings describes the sockets of a server's viewers. The zero value keeps the host's defaults.
type tcpSettings struct {
	congestionControl string
	// congestionControlErr is why the kernel refuses congestionControl.
	congestionControlErr error
}

// configureTCP sets s.tcp and registers its metrics. It reports nothing for a listener on loopback, which loses no packets
// and uses no default route.
func (s *server) configureTCP(settings config.Server) {
	s.tcp.congestionControl = settings.CongestionControl
	readInitialWindow := func() float64 { return 0 }
	if listen, _ := netip.ParseAddrPort(settings.Listen); !listen.Addr().IsLoopback() {
		readInitialWindow = host.NewInitialWindowReader()
		if s.tcp.congestionControlErr = congestion.CheckAlgorithm(settings.CongestionControl); s.tcp.congestionControlErr != nil {
			s.Logger.Warn("congestion control is missing", "error", s.tcp.congestionControlErr)
		}
	}
	s.addGauge("initial_window_packets", "TCP's smallest initial congestion window on a default route; 0 if unknown.", nil, readInitialWindow)
	s.addFlagGauge("congestion_control_missing", "1 if the kernel refuses the congestion-control setting.", func() bool { return s.tcp.congestionControlErr != nil })
}

// applyTo sets what a connection needs before its first packet. Its algorithm depends on the round trip of its handshake.
func (t tcpSettings) applyTo(listener net.Listener) {
	socket, isSocket := listener.(syscall.Conn)
	if isSocket && t.congestionControl == congestion.DefaultAlgorithm && t.congestionControlErr == nil {
		congestion.ShortenTailLossRecovery(socket)
	}
}
