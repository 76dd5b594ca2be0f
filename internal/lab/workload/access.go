package workload

import (
	"fmt"
	"math"
)

// Values of Access.Transport and Access.Entry.
const (
	TransportTLS     = "tls"
	TransportPlain   = "plain"
	EntryServers     = "servers"
	EntryDirectories = "directories"
)

const maxInitialWindow = 1000

// Access describes how viewers reach the cluster, under every policy. Its fields are flags of the
// run and sim commands, and keys of their reports.
type Access struct {
	Transport     string  `json:"transport" default:"tls" enum:"tls,plain" help:"Transport of every client: tls (a full TLS 1.3 handshake for each connection) or plain."`
	Entry         string  `json:"entry" default:"servers" enum:"servers,directories" help:"Where a join starts: at servers of an entry list, or at directories."`
	InitialWindow int     `json:"initial_window" default:"64" placeholder:"PACKETS" help:"Initial congestion window of the nodes."`
	HLSShare      float64 `json:"hls_share" name:"hls-share" default:"0" help:"Share of the viewers that send a stock HLS player's requests."`
	ExactJoins    bool    `json:"exact_joins,omitzero" help:"Viewers omit max_stale, so each join asks the stream's holders for the newest number."`
	Parts         bool    `json:"parts,omitzero" help:"Every broadcast has parts of 400 ms, and viewers receive them."`
}

// NewDefaultAccess returns the defaults of the flags.
func NewDefaultAccess() Access {
	return Access{Transport: TransportTLS, Entry: EntryServers, InitialWindow: 64}
}

// ValidateAccess returns an error that names the first invalid flag.
func (a Access) ValidateAccess() error {
	switch {
	case a.Transport != TransportTLS && a.Transport != TransportPlain:
		return fmt.Errorf("transport is %q, expected %s or %s", a.Transport, TransportTLS, TransportPlain)
	case a.Entry != EntryServers && a.Entry != EntryDirectories:
		return fmt.Errorf("entry is %q, expected %s or %s", a.Entry, EntryServers, EntryDirectories)
	case a.InitialWindow < 1 || a.InitialWindow > maxInitialWindow:
		return fmt.Errorf("initial-window is %d, expected 1 to %d", a.InitialWindow, maxInitialWindow)
	case !(a.HLSShare >= 0 && a.HLSShare <= 1):
		return fmt.Errorf("hls-share is %v, expected 0 to 1", a.HLSShare)
	}
	return nil
}

// UsesTLS reports whether clients use HTTPS.
func (a Access) UsesTLS() bool { return a.Transport == TransportTLS }

// FormatURL returns the base URL of the public listener at the host:port address.
func (a Access) FormatURL(address string) string {
	if a.UsesTLS() {
		return "https://" + address
	}
	return "http://" + address
}

// EntersAtServers reports whether joins start with an entry list.
func (a Access) EntersAtServers() bool { return a.Entry == EntryServers }

// IsHLSViewer reports whether the viewer with Viewer.Index viewerIndex is an HLS player. Multiples
// of the golden ratio give every range of indexes nearly the exact share.
func (a Access) IsHLSViewer(viewerIndex int) bool {
	_, fraction := math.Modf(float64(viewerIndex) * math.Phi)
	return fraction < a.HLSShare
}
