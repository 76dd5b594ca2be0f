package runner

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
)

func (h *host) createDirectories() error {
	if h.options.LogDirectory != "" {
		if err := os.MkdirAll(h.options.LogDirectory, 0o755); err != nil {
			return fmt.Errorf("create log directory: %w", err)
		}
	}
	name := fmt.Sprintf("bitlark-lab-%s-%d", h.plan.Hosts[h.options.HostIndex], max(h.plan.LoadStart.Unix(), 0))
	directory := filepath.Join(cmp.Or(h.options.DataDirectory, os.TempDir()), name)
	if err := os.Mkdir(directory, 0o700); err != nil && (!h.options.Rejoin || !errors.Is(err, fs.ErrExist)) {
		return fmt.Errorf("create data directory: %w", err)
	}
	h.directory = directory
	h.files.SecretFile, h.files.BackboneFile = filepath.Join(directory, "secret"), filepath.Join(directory, "backbone")
	h.files.CertificateFile, h.files.KeyFile = filepath.Join(directory, "public.crt"), filepath.Join(directory, "public.key")
	return errors.Join(os.WriteFile(h.files.SecretFile, []byte(h.options.Secret), 0o600),
		h.identity.WriteHostCertificate(h.plan.Hosts[h.options.HostIndex], h.files.CertificateFile, h.files.KeyFile))
}

// releaseResources kills every process, saves the logs and removes the data.
func (h *host) releaseResources() error {
	logs := make([]string, len(h.processes))
	for index, supervised := range h.processes {
		logs[index] = supervised.log.String() // Taken first, to omit the reactions to the shutdown.
	}
	var kills sync.WaitGroup
	for _, supervised := range h.processes {
		kills.Go(supervised.killProcess)
	}
	kills.Wait()
	failures := []error{os.RemoveAll(h.directory)}
	for index, supervised := range h.processes {
		if h.options.LogDirectory != "" {
			failures = append(failures, os.WriteFile(h.getLogPath(supervised.name+".log"), []byte(logs[index]), 0o644))
		}
	}
	return errors.Join(failures...)
}

func (h *host) getLogPath(name string) string { return filepath.Join(h.options.LogDirectory, name) }

func (h *host) getResultPath(worker *supervisedProcess) string {
	return filepath.Join(worker.options.Directory, "result")
}
