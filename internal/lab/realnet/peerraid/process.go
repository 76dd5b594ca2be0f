package peerraid

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"bitlark.example/bitlark/internal/host/subprocess"
	"bitlark.example/bitlark/internal/lab/realnet"
	"bitlark.example/bitlark/internal/timing"
)

const (
	httpPort          = 80
	startTimeout      = 30 * time.Second
	startPollInterval = 50 * time.Millisecond
)

func (r *run) formatHostURL(host *realnet.Host) string {
	return r.FormatURL(host.FormatAddress(httpPort))
}

func (r *run) writeFile(name, content string) (path string, err error) {
	path = filepath.Join(r.directory, name)
	return path, os.WriteFile(path, []byte(content), 0o600)
}

func (r *run) getCertificatePath(host *realnet.Host) string {
	return filepath.Join(r.directory, host.IP+".pem")
}

// getKeyPath returns the path at which HAProxy looks for the key of a certificate.
func (r *run) getKeyPath(host *realnet.Host) string { return r.getCertificatePath(host) + ".key" }

func (r *run) addHost(rateBps int64) (*realnet.Host, error) {
	host, err := r.network.AddHost(rateBps)
	if err != nil || r.identity == nil {
		return host, err
	}
	return host, r.identity.WriteHostCertificate(host.IP, r.getCertificatePath(host), r.getKeyPath(host))
}

func (r *run) startProcess(host *realnet.Host, name string, argv ...string) error {
	process, err := subprocess.StartProcess(host.WrapCommand(argv...), filepath.Join(r.directory, name+".log"))
	if err == nil {
		r.processes = append(r.processes, process)
	}
	return err
}

// waitUntilHealthy waits until hosts answer /healthz.
func (r *run) waitUntilHealthy(ctx context.Context, hosts ...*realnet.Host) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	transport := realnet.NewTransport(r.front.Dial, r.identity)
	defer transport.CloseIdleConnections()
	for _, host := range hosts {
		for {
			_, err := realnet.FetchBody(ctx, transport, r.formatHostURL(host)+"/healthz")
			if err == nil {
				break
			}
			if !timing.SleepFor(ctx, startPollInterval) {
				return fmt.Errorf("wait for %s, with logs in %s: %w", host.IP, r.directory, err)
			}
		}
	}
	return nil
}
