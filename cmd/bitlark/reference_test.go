package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
	"github.com/prometheus/client_golang/prometheus"

	"bitlark.example/bitlark/internal/config"
	"bitlark.example/bitlark/internal/devcluster"
	"bitlark.example/bitlark/internal/node"
	"bitlark.example/bitlark/internal/testkit/golden"
	"bitlark.example/bitlark/internal/transport/httpserver"
)

// referenceRow is one row of a generated table, without its roles.
type referenceRow struct{ name, details string }

// formatTables returns one table for each set of roles, in the order of the headings.
func formatTables(header string, rolesByRow map[referenceRow][]string) (text string) {
	rowsByHeading := make(map[string][]string)
	for row, roles := range rolesByRow {
		heading := strings.Join(slices.Compact(roles), ", ")
		rowsByHeading[heading] = append(rowsByHeading[heading], fmt.Sprintf("| `%s` | %s |\n", row.name, row.details))
	}
	separator := strings.Repeat("|---", strings.Count(header, "|")-1) + "|"
	for _, heading := range slices.Sorted(maps.Keys(rowsByHeading)) {
		text += fmt.Sprintf("\n## %s\n\n%s\n%s\n%s", heading, header, separator, strings.Join(slices.Sorted(slices.Values(rowsByHeading[heading])), ""))
	}
	return text
}

func TestSettingsReferenceIsCurrent(t *testing.T) {
	rolesByRow := make(map[referenceRow][]string)
	for _, command := range kong.Must(&commands{}).Model.Children {
		if !slices.Contains(nodeCommands, command.Name) {
			continue
		}
		for _, flag := range command.Flags {
			row := referenceRow{flag.Name, "| " + flag.Help}
			if flag.Default != "" {
				row.details = "`" + flag.Default + "` " + row.details
			}
			rolesByRow[row] = append(rolesByRow[row], command.Name)
		}
	}
	golden.CheckFile(t, "../../docs/reference/settings.md", "# Settings\n\n"+
		"Each heading names the roles that have its settings. [Configuration](configuration.md) says how to set them.\n"+
		"`go test ./cmd/bitlark -update` generates this page.\n"+formatTables("| Key | Default | Meaning |", rolesByRow))
}

const metricsIntroduction = "# Metrics\n\n" +
	"Each heading names the roles that have its metrics. Every node also has Go's `go_` and `process_` metrics. A metadata node has\n" +
	"etcd's own, those of its certificate, and `bitlark_node_etcd_alarms`, which is above 0 while etcd refuses writes.\n" +
	"[Monitoring](../operate/monitoring.md) says how to collect them. `go test ./cmd/bitlark -update` generates this page.\n"

// A node registers its metrics before it needs etcd, and returns there if it has been asked to stop.
func TestMetricsReferenceIsCurrent(t *testing.T) {
	server, directory := config.NewDefault[config.Server](), config.NewDefault[config.Directory]()
	server.ID, server.Region, server.DataDir, server.SecretFile = "node", "region", t.TempDir(), filepath.Join(t.TempDir(), "secret")
	const address = "127.0.0.1:0"
	server.Listen, server.PeerListen, server.PeerAddress = address, address, address
	server.PublicURL, server.EtcdEndpoints = "https://"+address, []string{"https://" + address}
	certificate, err := devcluster.PrepareCertificate(t.TempDir())
	if err = errors.Join(err, os.WriteFile(server.SecretFile, []byte("secret-of-this-test"), 0o600)); err != nil {
		t.Fatal(err)
	}
	server.PublicTLS = config.TLSFiles{CertFile: certificate.Certificate, KeyFile: certificate.Key}
	directory.Node, directory.AdminTokenFile = server.Node, server.SecretFile

	ingress := config.Ingress{ID: "node", Listen: address, DirectoryURLs: []string{server.PublicURL}}

	rolesByRow := make(map[referenceRow][]string)
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	addMetrics := func(roles string, run func(node.Environment) error) {
		registry := prometheus.NewRegistry()
		if err := run(node.Environment{Metrics: registry, StopRequested: canceled.Done(), Logger: slog.New(slog.DiscardHandler)}); err != nil {
			t.Fatal(err)
		}
		for _, row := range describeMetrics(registry) {
			rolesByRow[row] = append(rolesByRow[row], roles)
		}
	}
	addMetrics("server", func(environment node.Environment) error { return node.RunServer(t.Context(), server, environment) })
	addMetrics("directory", func(environment node.Environment) error {
		return node.RunDirectory(t.Context(), directory, environment)
	})
	addMetrics("ingress", func(environment node.Environment) error { return node.RunIngress(canceled, ingress, environment) })
	addMetrics("server, directory", func(environment node.Environment) error { // They serve HTTP only after their registration.
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return err
		}
		return httpserver.Serve(canceled, listener, nil, httpserver.Options{Metrics: environment.Metrics, Logger: environment.Logger})
	})
	golden.CheckFile(t, "../../docs/reference/metrics.md", metricsIntroduction+formatTables("| Metric | Meaning |", rolesByRow))
}

// describeMetrics reads descriptors, because Gather omits a counter with labels until its first event.
func describeMetrics(registry *prometheus.Registry) (rows []referenceRow) {
	descriptors := make(chan *prometheus.Desc)
	go func() {
		defer close(descriptors)
		registry.Describe(descriptors)
	}()
	pattern := regexp.MustCompile(`fqName: "(bitlark_\w+)", help: "(.*?)", .*constLabels: \{(.*)\}, variableLabels: \{(.*)\}\}`)
	labelValuePattern := regexp.MustCompile(`="[^"]*"`)
	for descriptor := range descriptors {
		if match := pattern.FindStringSubmatch(descriptor.String()); match != nil {
			labels := strings.Trim(labelValuePattern.ReplaceAllString(match[3], "")+","+match[4], ",")
			rows = append(rows, referenceRow{strings.TrimSuffix(match[1]+"{"+labels+"}", "{}"), match[2]})
		}
	}
	return rows
}
