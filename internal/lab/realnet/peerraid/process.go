package peerraid

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"bitlark.example/bitlark/internal/lab/realnet"
	"bitlark.example/bitlark/internal/subprocess"
	"bitlark.example/bitlark/internal/timing"
)

const (
	httpPort     = 80
	startTimeout = 30 * time.Second
)

func formatURL(host *realnet.Host) string { return "http://" + host.FormatAddress(httpPort) }

func (r *run) writeFile(name, content string) (path string, err error) {
	path = filepath.Join(r.directory, name)
	return path, os.WriteFile(path, []byte(content), 0o600)
}

func (r *run) startProcess(host *realnet.Host, name string, argv ...string) error {
	process, err := subprocess.StartProcess(host.WrapCommand(argv...), filepath.Join(r.directory, name+".log"))
	if err == nil {
		r.processes = append(r.processes, process)
	}
	return err
}

// waitUntilHealthy waits until the front host and all servers answer /healthz.
func (r *run) waitUntilHealthy(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	transport := realnet.NewTransport(r.front.Dial)
	defer transport.CloseIdleConnections()
	for _, host := range append([]*realnet.Host{r.front}, r.servers...) {
		for {
			_, err := realnet.FetchBody(ctx, transport, formatURL(host)+"/healthz")
			if err == nil {
				break
			}
			if !timing.SleepFor(ctx, 50*time.Millisecond) {
				return fmt.Errorf("wait for %s, with logs in %s: %w", host.IP, r.directory, err)
			}
		}
	}
	return nil
}
