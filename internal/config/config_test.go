package config

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

const validServerYAML = `id: 007
region: no
data_dir: /var/lib/bitlark
public-url: https://edge.example
peer-address: edge.example:7070
capacity-mbps: 25000
etcd-endpoints: ["https://a.example:2379", "https://b.example:2379"]
`

func writeFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func parseServer(t *testing.T, content string, arguments ...string) (Server, error) {
	var commands struct {
		Server struct {
			Settings Server `embed:""`
			Config   File   `env:"-"`
			Check    bool   `env:"-"`
		} `cmd:""`
	}
	parser := kong.Must(&commands, NewEnvironmentVariables(), NewIntegerMapper())
	if _, err := parser.Parse(append([]string{"server", "--config", writeFile(t, content)}, arguments...)); err != nil {
		return Server{}, err
	}
	return commands.Server.Settings, commands.Server.Settings.CheckSettings()
}

func TestFlagOverridesEnvironmentOverridesFile(t *testing.T) {
	t.Setenv("BITLARK_CAPACITY_MBPS", "500")
	t.Setenv("BITLARK_LISTEN", ":1")
	settings, err := parseServer(t, "\ufeff"+strings.ReplaceAll(validServerYAML, "\n", "\r\n"), "--listen=:2")
	if err != nil {
		t.Fatal(err)
	}
	if settings.ID != "007" || settings.Region != "no" || settings.CapacityMbps != 500 || settings.Listen != ":2" ||
		settings.PeerListen != ":7070" || !slices.Equal(settings.EtcdEndpoints, []string{"https://a.example:2379", "https://b.example:2379"}) {
		t.Fatalf("unexpected settings %+v", settings)
	}
}

func TestErrorNamesTheKey(t *testing.T) {
	for line, expected := range map[string]string{
		"capacity: 1":              `line 8: unknown key "capacity"`,
		"data-dir: /tmp":           `"data-dir" is set twice`,
		"region: east":             `"region" already defined`,
		"latitude: north":          "latitude",
		"latitude: 91":             "latitude is 91",
		"listen: [a, b]":           `key "listen"`,
		"tls-cert-file: a.pem":     "tls-key-file",
		"listen:":                  `listen is ""`,
		"private-streams: [Paid]":  `private-streams has "Paid"`,
		"private-streams: paid-*":  "playback-secret-file",
		"failure-domain: Rack 1":   `failure-domain is "Rack 1"`,
		"drain-timeout: 90":        "drain-timeout",
		"max-bitrate-mbps: NaN":    "max-bitrate-mbps",
		"---\nlisten: localhost:1": "more than one",
	} {
		if _, err := parseServer(t, validServerYAML+line); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error for %q = %v, expected it to contain %q", line, err, expected)
		}
	}
}

func TestSecretFile(t *testing.T) {
	secrets, err := Common{SecretFile: writeFile(t, "\ufeff0123456789abcdef \r\n\r\nfedcba9876543210")}.ReadSecrets()
	if err != nil || len(secrets) != 2 || string(secrets[0]) != "0123456789abcdef" {
		t.Errorf("secrets = %q, %v; expected two without white space", secrets, err)
	}
	for _, path := range []string{"", writeFile(t, "\n"), writeFile(t, "short"), writeFile(t, "# The previous secret:\n0123456789abcdef")} {
		if _, err := (Common{SecretFile: path}).ReadSecrets(); err == nil || !strings.Contains(err.Error(), "secret-file") {
			t.Errorf("error for %q = %v, expected it to name secret-file", path, err)
		}
	}
}

func TestWildcardAddressIsNotAdvertised(t *testing.T) {
	for _, flag := range []string{"--public-url=http://0.0.0.0:8080", "--peer-address=[::]:7070"} {
		if _, err := parseServer(t, validServerYAML, flag); err == nil || !strings.Contains(err.Error(), "others can reach") {
			t.Errorf("error for %s = %v, expected a rejection of the host", flag, err)
		}
	}
}

func TestEmptyListSetsNothing(t *testing.T) {
	settings, err := parseServer(t, validServerYAML+"trusted-proxies: []\nprivate-streams:\n")
	if err != nil || len(settings.TrustedProxies) > 0 || len(settings.PrivateStreams) > 0 {
		t.Errorf("settings = %+v, %v; expected empty lists", settings, err)
	}
}

func TestEmptyRegionMapIsRejected(t *testing.T) {
	if _, err := (Directory{RegionMapFile: writeFile(t, "")}).ReadRegionMap(); err == nil || !strings.Contains(err.Error(), "has no region") {
		t.Errorf("error = %v, expected that the file has no region", err)
	}
}

func FuzzSettingsFile(f *testing.F) {
	f.Add(validServerYAML)
	f.Add("id: &name a\nregion: *name\ntrusted-proxies: [{a: b}]\n---\n")
	f.Fuzz(func(t *testing.T, content string) {
		if settings, err := parseServer(t, content); err == nil && (settings.ID == "" || !(settings.CapacityMbps > 0)) {
			t.Errorf("accepted settings %+v", settings)
		}
	})
}
