// Package config defines and validates the settings of each node role.
package config

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
)

// Common holds the settings of every role.
type Common struct {
	ID         string `help:"Unique name of this node, which it keeps across restarts."`
	Listen     string `help:"Address of the public HTTP listener." default:":8080"`
	SecretFile string `help:"File with the cluster secrets, one on each line. The first signs; all verify." type:"path"`

	PublicTLS TLSFiles `embed:"" prefix:"tls-"`
}

// Node holds the settings of a server or a directory node.
type Node struct {
	Common `embed:""`

	Region    string  `help:"Name of this node's region."`
	Latitude  float64 `help:"Latitude of the region in degrees, to order regions by distance."`
	Longitude float64 `help:"Longitude of the region in degrees."`

	PublicURL      string   `help:"Base URL at which clients reach this node."`
	PriorityListen string   `help:"Address of a second listener, for publishers and operators. Its TLS handshakes do not wait behind those of viewers."`
	PriorityURL    string   `help:"Base URL of priority-listen, which a server names in upload_urls. Default: public-url."`
	TrustedProxies []string `help:"Addresses or prefixes of the proxies whose X-Forwarded-For header is trusted."`

	MaxSegmentBytes int `help:"Size limit of one upload." default:"16777216"`

	PeerListen  string `help:"Address of the internal listener." default:":7070"`
	PeerAddress string `help:"host:port at which other nodes reach the internal listener."`
	// PeerPlaintext saves one round trip on each new internal connection and the encryption of
	// copies. It is off because uploads carry stream keys between nodes. Turn it on only in a
	// trusted network; the lab does, so that its link emulator can see segment bodies. See
	// journal/peer-transport.md.
	PeerPlaintext bool           `help:"Do not encrypt internal connections. All nodes must agree."`
	PeerTLS       MutualTLSFiles `embed:"" prefix:"peer-"`

	EtcdEndpoints []string       `help:"Client URLs of the etcd members, nearest first."`
	EtcdTLS       MutualTLSFiles `embed:"" prefix:"etcd-"`

	// PrivateStreams is empty by default because stock players then need no more than a stream's
	// name. Set it on all servers and directory nodes. See journal/signed-playback.md.
	PrivateStreams     []string `help:"Names or patterns, such as paid-*, of the streams that play only with a signed URL."`
	PlaybackSecretFile string   `help:"File with the secrets that sign playback URLs, one on each line." type:"path"`
}

// Server holds the settings of a server.
type Server struct {
	Node `embed:""`

	DataDir            string  `help:"Directory of the segment log." type:"path"`
	CapacityMbps       float64 `help:"Payload egress capacity in Mbit/s." default:"1000"`
	MaxBitrateMbps     float64 `help:"Highest bitrate that a broadcast may declare, and the default, in Mbit/s." default:"10"`
	MaxSlotsPerAddress int     `help:"Viewer slots that one client address may hold on this server; 0 is unlimited. Loopback is exempt." default:"256"`

	CongestionControl string `help:"TCP congestion control towards viewers and nodes from a round trip of 2 ms, on Linux. If the kernel refuses it, the server warns and uses the host's default." default:"bbr"`

	DrainTimeout time.Duration `help:"How long SIGTERM waits for the handover before the server exits anyway." default:"90s"`

	FailureDomain string `help:"Name of the servers that can fail together, such as a machine, rack or zone. A segment's two copies, and a stream's voters, are in different ones. Default: the host of peer-address."`
}

// Directory holds the settings of a directory node.
type Directory struct {
	Node `embed:""`

	AdminTokenFile string `help:"File with the admin token." type:"path"`
	ReadTokenFile  string `help:"File with a token that allows only the GET requests of the admin API." type:"path"`
	RegionMapFile  string `help:"YAML file that maps each region to a list of viewer address prefixes." type:"path"`

	WebhookURLs       []string `help:"URLs to which each event is posted. One of the directory nodes that list a URL sends to it." name:"webhook-urls"`
	WebhookSecretFile string   `help:"File with the secrets that sign webhook requests, in base64, one on each line. All of them sign." type:"path"`

	IngressURLs []string `help:"Base URLs of the HTTP listeners of this region's ingresses, for the status and the dashboard." name:"ingress-urls"`

	RegionLinks []string `help:"Links to other regions, as REGION=MBPS or REGION=MBPS:COST. REGION may be *. Default: no limit, and the round trip in ms as the cost."`
}

// NewDefault returns the default settings of one role.
func NewDefault[T Server | Directory | Metadata | Ingress]() T {
	var settings T
	if err := kong.ApplyDefaults(&settings); err != nil {
		panic(fmt.Sprintf("default tags of %T are invalid: %v", settings, err))
	}
	return settings
}

// ReadRegionMap returns the address prefixes of each region. It is empty without RegionMapFile.
func (d Directory) ReadRegionMap() (prefixesByRegion map[string][]string, err error) {
	if d.RegionMapFile == "" {
		return nil, nil
	}
	err = ReadYAMLFile(d.RegionMapFile, &prefixesByRegion)
	if err == nil && len(prefixesByRegion) == 0 {
		err = errors.New("file has no region")
	}
	for region := range prefixesByRegion {
		err = errors.Join(err, checkName("region", region))
	}
	if err != nil {
		return nil, fmt.Errorf("region-map-file %q: %w", d.RegionMapFile, err)
	}
	return prefixesByRegion, nil
}

func (n Node) checkNode() error {
	problems := []error{
		checkName("id", n.ID),
		checkName("region", n.Region),
		checkRange("latitude", n.Latitude, -90, 90),
		checkRange("longitude", n.Longitude, -180, 180),
		checkBaseURL("public-url", n.PublicURL),
		checkRange("max-segment-bytes", n.MaxSegmentBytes, 1, 128<<20),
		n.PublicTLS.checkFiles("tls-"),
		n.PeerTLS.checkFiles("peer-"),
		checkListenAddress("listen", n.Listen),
		checkListenAddress("peer-listen", n.PeerListen),
		checkAddress("peer-address", n.PeerAddress),
		checkEtcdSettings(n.EtcdEndpoints, n.EtcdTLS),
	}
	problems = append(problems, n.checkPriorityListener())
	for _, pattern := range n.PrivateStreams {
		if checkName("", strings.NewReplacer("*", "a", "?", "a").Replace(pattern)) != nil {
			problems = append(problems, fmt.Errorf("private-streams has %q, expected a-z, 0-9, _ and -, with * or ? as wildcards", pattern))
		}
	}
	if len(n.PrivateStreams) > 0 && n.PlaybackSecretFile == "" {
		problems = append(problems, errors.New("private-streams needs playback-secret-file"))
	}
	if n.PeerTLS.CAFile != "" && (n.PeerTLS.CertFile == "" || n.PeerPlaintext) {
		problems = append(problems, errors.New("peer-ca-file needs peer-cert-file, and excludes peer-plaintext"))
	}
	if n.PublicTLS.CertFile != "" && strings.HasPrefix(n.PublicURL, "http:") {
		problems = append(problems, fmt.Errorf("public-url is %q, expected https because tls-cert-file is set", n.PublicURL))
	}
	return errors.Join(problems...)
}

// CheckSettings reports every invalid setting by its key.
func (d Directory) CheckSettings() error {
	return errors.Join(d.checkNode(), checkBaseURLs("ingress-urls", d.IngressURLs), d.checkRegionLinks(), d.checkWebhooks())
}

func (d Directory) checkRegionLinks() error {
	links, err := cluster.ParseLinks(d.RegionLinks)
	if err != nil {
		return fmt.Errorf("region-links: %w", err)
	}
	for region := range links {
		if region != cluster.AllRegions {
			err = errors.Join(err, checkName("a region of region-links", region))
		}
	}
	return err
}

// CheckSettings reports every invalid setting by its key.
func (s Server) CheckSettings() error {
	return errors.Join(
		s.checkNode(),
		checkRequired("data-dir", s.DataDir),
		checkFailureDomain(s.FailureDomain),
		checkRange("capacity-mbps", s.CapacityMbps, 1e-6, 1e7),
		checkRange("max-bitrate-mbps", s.MaxBitrateMbps, 1e-6, 1e4),
		checkRange("max-slots-per-address", s.MaxSlotsPerAddress, 0, 1<<30),
		checkRange("drain-timeout", s.DrainTimeout, 0, 24*time.Hour),
	)
}

func checkName(key, value string) error {
	if folded, err := api.ParseStreamName(value); err != nil || folded != value {
		return fmt.Errorf("%s is %q, expected 1 to %d characters of a-z, 0-9, _ and -", key, value, api.MaxNameLength)
	}
	return nil
}
