package nodebench

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"

	"bitlark.example/bitlark/internal/host/subprocess"
	"bitlark.example/bitlark/internal/lab/nodebench/load"
	"bitlark.example/bitlark/internal/transport/credentials"
)

const (
	startTimeout = 30 * time.Second
	stopTimeout  = 5 * time.Second
	pollInterval = 50 * time.Millisecond
)

// trial is one measurement of one server.
type trial struct {
	scenario
	executable string
	directory  string
	// applyLoad measures with the Spec that the server has completed.
	applyLoad   func(context.Context) error
	certificate credentials.CertificateFiles
	processes   []*subprocess.Process
}

// isSupported reports whether a server of kind can take part in selected.
func isSupported(kind string, selected scenario) bool {
	if selected.isMix || selected.Protocol == load.ProtocolLowLatencyHLS {
		return kind == "bitlark"
	}
	switch kind {
	case "varnish":
		return !selected.TLS && selected.WindowConnectionCount == 0 && selected.Protocol != load.ProtocolLookup
	case "mediamtx":
		return selected.Protocol == load.ProtocolHLS && selected.StreamCount == 1
	default:
		return kind == "bitlark" || selected.WindowConnectionCount == 0
	}
}

func (t *trial) runServer(ctx context.Context, kind string) error {
	defer t.stopProcesses()
	// Peers drop root before they read their files.
	if err := os.Chmod(t.directory, 0o755); err != nil {
		return err
	}
	if err := t.writeCertificate(); err != nil {
		return err
	}
	if kind == "bitlark" && t.isMix {
		return t.runMix(ctx)
	} else if kind == "bitlark" {
		return t.runBitlark(ctx)
	}
	return t.runPeer(ctx, kind)
}

func (t *trial) writeCertificate() error {
	host, _, _ := net.SplitHostPort(serverAddress)
	certificate, err := credentials.IssueCertificate(&x509.Certificate{
		NotAfter: time.Now().AddDate(1, 0, 0), IPAddresses: []net.IP{net.ParseIP(host)},
	}, nil)
	if err != nil {
		return err
	}
	t.certificate.Certificate, t.certificate.Key = filepath.Join(t.directory, "certificate.pem"), filepath.Join(t.directory, "key.pem")
	return credentials.WriteKeyPair(t.certificate.Certificate, t.certificate.Key, certificate)
}

func (t *trial) stopProcesses() { subprocess.StopProcesses(stopTimeout, t.processes...) }

func (t *trial) startProcess(name string, argv []string) (*subprocess.Process, error) {
	process, err := subprocess.StartProcess(argv, filepath.Join(t.directory, name+".log"))
	if err == nil {
		t.processes = append(t.processes, process)
	}
	return process, err
}

// startMeasured runs argv on the server's cores, and waits until it listens on serverAddress.
func (t *trial) startMeasured(ctx context.Context, argv []string) error {
	process, err := t.startProcess("measured", coreSet(t.ServerCores).pinCommand(argv...))
	if err != nil {
		return err
	}
	t.ServerPID = process.Pid
	for startedAt := time.Now(); time.Since(startedAt) < startTimeout; {
		if socket, err := net.Dial("tcp", serverAddress); err == nil {
			return socket.Close()
		}
		select {
		case <-process.Exited:
			return errors.New("the server has exited")
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(pollInterval):
		}
	}
	return fmt.Errorf("the server does not listen on %s after %v", serverAddress, startTimeout)
}
