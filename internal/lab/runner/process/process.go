// Package process starts and signals the child processes of a lab run.
package process

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"bitlark.example/bitlark/internal/host/subprocess"
)

// sendTimeout bounds a write to a child that does not read its input, such as a paused one.
const sendTimeout = time.Second

// Options describes a child process.
type Options struct {
	Executable string
	Arguments  []string
	// Directory is the working directory.
	Directory string
	// Environment holds NAME=value entries that are added to the parent's environment.
	Environment []string
	// Output receives the standard output. Log receives the standard error.
	Output, Log io.Writer
}

// Child is a running or exited child process. It reads JSON values from its standard input.
type Child struct {
	process *subprocess.Process
	input   *os.File
	killed  atomic.Bool
}

// StartChild starts a child that the kernel kills when this process dies. The child has its own
// process group, so that an interrupt from the terminal reaches only the parent.
func StartChild(options Options) (*Child, error) {
	inputReader, inputWriter, err := os.Pipe()
	if err != nil {
		return nil, fmt.Errorf("create input pipe: %w", err)
	}
	defer inputReader.Close()
	command := exec.Command(options.Executable, options.Arguments...)
	command.Dir = options.Directory
	command.Env = append(os.Environ(), options.Environment...)
	command.Stdin, command.Stdout, command.Stderr = inputReader, options.Output, options.Log
	started, err := subprocess.StartCommand(command)
	if err != nil {
		inputWriter.Close()
		return nil, err
	}
	go func() {
		<-started.Exited
		inputWriter.Close()
	}()
	return &Child{process: started, input: inputWriter}, nil
}

// SendMessage writes message to the child's standard input as one line of JSON.
func (c *Child) SendMessage(message any) error {
	if err := c.input.SetWriteDeadline(time.Now().Add(sendTimeout)); err != nil {
		return fmt.Errorf("send to process %d: %w", c.process.Pid, err)
	}
	return json.NewEncoder(c.input).Encode(message)
}

// PauseProcess stops the child with SIGSTOP.
func (c *Child) PauseProcess() error { return c.process.Signal(syscall.SIGSTOP) }

// ResumeProcess continues a paused child.
func (c *Child) ResumeProcess() error { return c.process.Signal(syscall.SIGCONT) }

// ReadCPUTime returns the CPU time of the child, or 0 if it has exited.
func (c *Child) ReadCPUTime() time.Duration {
	const schedulerClock = 2
	var value unix.Timespec
	_ = unix.ClockGettime(^int32(c.process.Pid)<<3|schedulerClock, &value) // The ID is that of clock_getcpuclockid(3).
	return time.Duration(value.Nano())
}

// KillProcess sends SIGKILL and returns after the child has exited.
func (c *Child) KillProcess() {
	if !c.HasExited() {
		c.killed.Store(true)
		moveToOwnCores(c.process.Pid)
		_ = c.process.Kill() // It fails only if the child has exited meanwhile.
	}
	<-c.process.Exited
}

// HasExited reports whether the child has exited.
func (c *Child) HasExited() bool {
	select {
	case <-c.process.Exited:
		return true
	default:
		return false
	}
}

// HasExitedByItself reports whether the child has exited without a call of KillProcess.
func (c *Child) HasExitedByItself() bool { return c.HasExited() && !c.killed.Load() }

// WaitForExit returns the exit error after the child has exited.
func (c *Child) WaitForExit() error {
	<-c.process.Exited
	return c.process.ExitErr
}
