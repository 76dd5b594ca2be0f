package devcluster

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/config"
	"bitlark.example/bitlark/internal/host/ports"
)

// Options describes a development cluster.
type Options struct {
	DataDir              string   `help:"Directory for the data and logs of all nodes." default:"bitlark-data" type:"path"`
	Port                 int      `help:"Port of the first directory node; 0 picks a free one." default:"8080"`
	Regions              int      `help:"Number of regions." default:"3"`
	ServersPerRegion     int      `help:"Number of servers in each region." default:"3"`
	DirectoriesPerRegion int      `help:"Number of directory nodes in each region." default:"2"`
	ServerCapacityMbps   float64  `help:"Egress capacity of each server in Mbit/s." default:"25000"`
	TLS                  bool     `help:"Serve HTTPS on every public port, with a certificate whose authority is ca_file in cluster.json." name:"tls"`
	ServerFlag           []string `help:"Extra flag for each server, as --server-flag=--name=value." sep:"none"`
	DirectoryFlag        []string `help:"Extra flag for each directory node." sep:"none"`
	IngressFlag          []string `help:"Extra flag for each ingress." sep:"none"`
	NoIngress            bool     `help:"Do not start an ingress in each region."`
	// NoOptionalSecrets omits the read token and the playback secret, so that a benchmark can start an earlier release.
	NoOptionalSecrets bool `kong:"-"`
}

const (
	maxNodeCount = 1000
	// regionSpacingDegrees puts the regions on the equator, in the order of their numbers.
	regionSpacingDegrees = 5
	maxRegionCount       = 180 / regionSpacingDegrees
)

func (o Options) checkOptions() error {
	switch {
	case o.DataDir == "":
		return errors.New("data-dir is empty, expected a directory")
	case o.Port < 0 || o.Port > 65535:
		return fmt.Errorf("port is %d, expected 0 to 65535", o.Port)
	case o.Regions < 1 || o.Regions > maxRegionCount:
		return fmt.Errorf("regions is %d, expected 1 to %d", o.Regions, maxRegionCount)
	case o.DirectoriesPerRegion < 1 || o.DirectoriesPerRegion > maxNodeCount/o.Regions:
		return fmt.Errorf("directories-per-region is %d, expected 1 to %d", o.DirectoriesPerRegion, maxNodeCount/o.Regions)
	case o.ServersPerRegion < 1 || o.ServersPerRegion > maxNodeCount/o.Regions:
		return fmt.Errorf("servers-per-region is %d, expected 1 to %d", o.ServersPerRegion, maxNodeCount/o.Regions)
	case o.Regions*o.ServersPerRegion < 2:
		return errors.New("regions and servers-per-region give 1 server, but each segment is saved on 2")
	case !(o.ServerCapacityMbps > 0):
		return fmt.Errorf("server-capacity-mbps is %v, expected a positive number", o.ServerCapacityMbps)
	}
	return nil
}

// layout assigns the addresses and arguments of the nodes.
type layout struct {
	options    Options
	executable string
	allocator  *ports.Allocator
	err        error // The first allocation failure.
}

func (l *layout) buildManifest() (Manifest, error) {
	secretPath := filepath.Join(l.options.DataDir, "cluster-secret")
	tokenPath := GetAdminTokenPath(l.options.DataDir)
	if err := errors.Join(createSecretFile(secretPath), createSecretFile(tokenPath)); err != nil {
		return Manifest{}, err
	}
	adminToken, err := config.ReadAdminToken(tokenPath)
	if err != nil {
		return Manifest{}, err
	}
	readTokenPath := GetReadTokenPath(l.options.DataDir)
	if err := createSecretFile(readTokenPath); err != nil {
		return Manifest{}, err
	}
	manifest := Manifest{AdminToken: adminToken}
	scheme := "http://"
	var certificateFlags, ingressAddresses []string
	if l.options.TLS {
		files, err := PrepareCertificate(l.options.DataDir)
		if err != nil {
			return Manifest{}, err
		}
		scheme, manifest.CAFile = "https://", files.Authority
		certificateFlags = []string{"--tls-cert-file=" + files.Certificate, "--tls-key-file=" + files.Key}
	}
	addNode := func(role cluster.Role, id, region, address string, flags ...string) {
		dataDirectory := filepath.Join(l.options.DataDir, id)
		argv := append([]string{l.executable, string(role), "--id=" + id, "--listen=" + address, "--secret-file=" + secretPath}, certificateFlags...)
		if role != cluster.RoleDirectory {
			argv = append(argv, "--data-dir="+dataDirectory)
		}
		manifest.Nodes = append(manifest.Nodes, Node{
			ID: id, Role: role, Region: region, URL: scheme + address, DataDir: dataDirectory, Argv: append(argv, flags...),
		})
	}

	clientURL, peerURL := "https://"+l.allocateAddress(), "https://"+l.allocateAddress()
	manifest.etcdAccess = config.EtcdAccess{EtcdEndpoints: []string{clientURL}, SecretFile: secretPath}
	addNode(cluster.RoleMetadata, "metadata-0", formatRegion(0), l.allocateAddress(),
		"--client-listen-url="+clientURL, "--client-url="+clientURL, "--peer-listen-url="+peerURL, "--peer-url="+peerURL)

	addMember := func(role cluster.Role, regionIndex, index int, address string, flags ...string) {
		peerAddress := l.allocateAddress()
		addNode(role, fmt.Sprintf("%s-%d-%d", role, regionIndex, index), formatRegion(regionIndex), address, append([]string{
			"--region=" + formatRegion(regionIndex), fmt.Sprintf("--longitude=%d", regionIndex*regionSpacingDegrees),
			"--public-url=" + scheme + address, "--peer-listen=" + peerAddress, "--peer-address=" + peerAddress,
			"--etcd-endpoints=" + clientURL,
		}, flags...)...)
	}
	serverFlags := append([]string{fmt.Sprintf("--capacity-mbps=%v", l.options.ServerCapacityMbps)}, l.options.ServerFlag...)
	for regionIndex := range l.options.Regions {
		directoryFlags := append([]string{"--admin-token-file=" + tokenPath}, l.options.DirectoryFlag...)
		if !l.options.NoOptionalSecrets {
			directoryFlags = slices.Insert(directoryFlags, 1, "--read-token-file="+readTokenPath)
		}
		if !l.options.NoIngress {
			ingressAddresses = append(ingressAddresses, l.allocateAddress())
			directoryFlags = append(directoryFlags, "--ingress-urls=http://"+ingressAddresses[regionIndex])
		}
		for index := range l.options.DirectoriesPerRegion {
			address := l.allocateAddress()
			if len(manifest.DirectoryURLs) == 0 && l.options.Port != 0 {
				address = ports.FormatLoopbackAddress(l.options.Port)
			}
			manifest.DirectoryURLs = append(manifest.DirectoryURLs, scheme+address)
			addMember(cluster.RoleDirectory, regionIndex, index, address, directoryFlags...)
		}
		for index := range l.options.ServersPerRegion {
			addMember(cluster.RoleServer, regionIndex, index, l.allocateAddress(), serverFlags...)
		}
	}
	if !l.options.NoIngress {
		err = l.addIngresses(&manifest, ingressAddresses, certificateFlags)
	}
	return manifest, errors.Join(l.err, err, l.addPlaybackSecret(&manifest))
}

// addPlaybackSecret creates a secret for a new cluster, unless the extra flags or the environment have that setting. The first directory
// node gets it, and the other nodes take it from there.
func (l *layout) addPlaybackSecret(manifest *Manifest) error {
	const flag = "--playback-secret-file"
	extraFlags := strings.Join(slices.Concat(l.options.ServerFlag, l.options.DirectoryFlag), " ")
	if l.options.NoOptionalSecrets || strings.Contains(extraFlags, flag) || os.Getenv("BITLARK_PLAYBACK_SECRET_FILE") != "" {
		return nil
	}
	secretPath := filepath.Join(l.options.DataDir, "playback-secret")
	if !isFilePresent(secretPath) && slices.ContainsFunc(manifest.Nodes, func(node Node) bool { return isFilePresent(node.DataDir) }) {
		return nil // The nodes may have stored a secret from an earlier flag, whose signatures a new one would void.
	}
	manifest.PlaybackSecretFile = secretPath
	first := &manifest.Nodes[slices.IndexFunc(manifest.Nodes, func(node Node) bool { return node.Role == cluster.RoleDirectory })]
	first.Argv = append(first.Argv, flag+"="+manifest.PlaybackSecretFile)
	return createSecretFile(manifest.PlaybackSecretFile)
}

func (l *layout) allocateAddress() (address string) {
	if l.err == nil {
		address, l.err = l.allocator.AllocateAddress()
	}
	return address
}

func formatRegion(index int) string { return fmt.Sprintf("region-%d", index) }

// createSecretFile writes a random secret to path, unless the file exists.
func createSecretFile(path string) error {
	if isFilePresent(path) {
		return nil
	}
	return os.WriteFile(path, []byte(rand.Text()+"\n"), 0o600)
}

// isFilePresent is also true if that is unknown. The first use of the file then reports the error.
func isFilePresent(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}
