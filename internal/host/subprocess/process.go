// Package subprocess runs child processes that do not outlive their parent, and sends signals to them. `bitlark dev`, the lab,
// the end-to-end tests and the independent check all start and fail their nodes through it, so it imports nothing of the product.
package subprocess

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"time"
)

// Process is a running or exited child.
type Process struct {
	*os.Process
	// Exited is closed once the child has exited.
	Exited <-chan struct{}
	// ExitErr is the result of exec.Cmd.Wait. It is valid once Exited is closed.
	ExitErr error
}

// StartProcess runs argv in its own process group, and appends its output to logPath.
func StartProcess(argv []string, logPath string) (*Process, error) {
	return StartLoggedCommand(exec.Command(argv[0], argv[1:]...), logPath)
}

// StartLoggedCommand is StartProcess for a prepared command.
func StartLoggedCommand(command *exec.Cmd, logPath string) (*Process, error) {
	if err := os.MkdirAll(filepath.Dir(logPath), 0o700); err != nil {
		return nil, err
	}
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command.Stdout, command.Stderr = logFile, logFile
	return StartCommand(command)
}

// StartCommand runs command in its own process group. Of command.SysProcAttr it keeps only the credential.
func StartCommand(command *exec.Cmd) (*Process, error) {
	attributes := newProcessAttributes()
	if command.SysProcAttr != nil {
		attributes.Credential = command.SysProcAttr.Credential
	}
	command.SysProcAttr = attributes
	if err := command.Start(); err != nil {
		return nil, fmt.Errorf("start %q: %w", command.Path, err)
	}
	exited := make(chan struct{})
	process := &Process{Process: command.Process, Exited: exited}
	go func() {
		process.ExitErr = command.Wait()
		close(exited)
	}()
	return process, nil
}

// StopProcesses interrupts all processes, paused ones too, and kills those that outlast timeout.
func StopProcesses(timeout time.Duration, processes ...*Process) {
	var stops sync.WaitGroup
	for _, process := range processes {
		stops.Go(func() {
			_ = process.Signal(os.Interrupt) // Fails only if the process has exited.
			_ = process.Signal(syscall.SIGCONT)
			select {
			case <-process.Exited:
			case <-time.After(timeout):
				_ = process.Kill()
				<-process.Exited
			}
		})
	}
	stops.Wait()
}
