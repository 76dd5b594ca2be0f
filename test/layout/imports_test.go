// Package layout_test enforces the import rules between the packages of CONTRIBUTING.md.
package layout_test

import (
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

const modulePrefix = "bitlark.example/bitlark/"

// importRule forbids the packages that match importers to import those that match forbidden.
type importRule struct {
	reason, importers, forbidden string
}

const protocolPackages = `internal/(ingest/(hlsupload|native)|ingress/(rtmp|srt)|playback/(hls|web))`

// launcherPackage starts and signals the processes of every test system. Only launcherClient may import it against a rule.
const launcherPackage, launcherClient = `internal/host/subprocess`, `test/blackbox/deployment`

var importRules = []importRule{
	{"a protocol does not know another", protocolPackages, protocolPackages},
	{"the core does not know a protocol", `internal/(delivery|replica|placement|metadata|access|segment|cluster|streamlog|transport)(/.*)?`, protocolPackages},
	{"a decision does no I/O", `internal/(streamlog/ownership|placement|delivery/(admission|selection|retry))`,
		`os|net|google.golang.org/grpc.*|go.etcd.io/.*|internal/(transport|host)(/.*)?`},
	{"copies and storage do not know HTTP", `internal/(replica|segment|streamlog/segmentlog)`, `net/http`},
	{"only metadata and recovery call etcd", `internal/(access|admin|delivery|ingest|ingress|node|placement|playback|replica|streamlog)(/.*)?`, `go.etcd.io/etcd/client/.*`},
	{"the connection and the recovery know no subject of etcd", `internal/(recovery|metadata/store)`, `internal/metadata`},
	{"only commands, the lab and test clusters assemble nodes", `client|internal/(access|admin|delivery|ingest|ingress|metadata|placement|playback|replica|streamlog)(/.*)?`, `internal/node`},
	{"the product does not depend on the lab", `cmd/bitlark|client|internal/[^l].*`, `internal/lab(/.*)?`},
	{"the independent check uses only public interfaces", `test/blackbox(/.*)?`, `internal/.*`},
	{"the launcher knows nothing of the product", launcherPackage, `client|internal/.*`},
}

func matchesPackage(pattern, name string) bool {
	return regexp.MustCompile("^(" + pattern + ")$").MatchString(name)
}

func TestPackagesFollowTheImportRules(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, "../../...").Output()
	if err != nil {
		t.Fatalf("go list: %v", err)
	}
	for _, rule := range importRules {
		importerCount := 0
		for line := range strings.Lines(strings.ReplaceAll(string(output), modulePrefix, "")) {
			names := strings.Fields(line)
			if !matchesPackage(rule.importers, names[0]) {
				continue
			}
			importerCount++
			for _, imported := range names[1:] {
				if matchesPackage(rule.forbidden, imported) && (names[0] != launcherClient || imported != launcherPackage) {
					t.Errorf("%s imports %s, against the rule that %s", names[0], imported, rule.reason)
				}
			}
		}
		if importerCount == 0 {
			t.Errorf("no package matches %q, expected at least one", rule.importers)
		}
	}
}
