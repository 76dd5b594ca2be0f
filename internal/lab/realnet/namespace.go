// Package realnet builds test networks from Linux network namespaces, for measurements on real
// TCP. It needs root, and the commands ip, tc and nsenter. Its namespaces have no link to the
// host's network, and disappear with the last process that uses them.
//
// The kernel shapes each server's link with tbf, and a forwarder in user space adds the client's round trip, rate,
// queue and loss. A result with more than a few percent of late packets is not valid. This command compares CUBIC and
// BBR on lossy, slow, shallow, shared and long links:
//
//	go test ./internal/lab/realnet -run - -bench CongestionControl -benchtime 1x -timeout 1h
package realnet

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// Namespace is an anonymous network namespace.
type Namespace struct {
	file *os.File
}

// NewNamespace returns a namespace that has only a loopback interface.
func NewNamespace() (*Namespace, error) {
	file, err := createNamespace()
	if err != nil {
		return nil, fmt.Errorf("create a network namespace, which needs root: %w", err)
	}
	namespace := &Namespace{file: file}
	if err := namespace.RunCommands("ip link set lo up"); err != nil {
		namespace.Close()
		return nil, err
	}
	return namespace, nil
}

// OpenNamespace refers to the existing namespace at path.
func OpenNamespace(path string) (*Namespace, error) {
	file, err := os.Open(path)
	return &Namespace{file: file}, err
}

// Close releases this process's reference to the namespace.
func (n *Namespace) Close() { n.file.Close() }

// GetPath returns the path by which other processes refer to the namespace, as in
// "ip link set DEVICE netns PATH".
func (n *Namespace) GetPath() string { return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), n.file.Fd()) }

// WrapCommand returns the arguments that run argv inside the namespace, with the same process ID.
func (n *Namespace) WrapCommand(argv ...string) []string {
	return append([]string{"nsenter", "--net=" + n.GetPath()}, argv...)
}

// RunCommands runs each command inside the namespace. Arguments are separated by spaces, and no
// shell is involved.
func (n *Namespace) RunCommands(commands ...string) error {
	for _, command := range commands {
		argv := n.WrapCommand(strings.Fields(command)...)
		if output, err := exec.Command(argv[0], argv[1:]...).CombinedOutput(); err != nil {
			return fmt.Errorf("run %q: %w: %s", command, err, output)
		}
	}
	return nil
}

// SetParameters sets kernel parameters of the namespace. Keys are paths below /proc/sys/net.
func (n *Namespace) SetParameters(values map[string]string) error {
	return runInNamespace(n.file, func() error {
		for key, value := range values {
			if err := os.WriteFile(filepath.Join("/proc/sys/net", key), []byte(value), 0); err != nil {
				return err
			}
		}
		return nil
	})
}

// Dial opens a TCP connection from the namespace. address has a literal IP address.
func (n *Namespace) Dial(ctx context.Context, address string) (conn net.Conn, err error) {
	err = runInNamespace(n.file, func() error {
		conn, err = new(net.Dialer).DialContext(ctx, "tcp4", address)
		return err
	})
	return conn, err
}

// Listen opens a TCP listener in the namespace.
func (n *Namespace) Listen(address string) (listener net.Listener, err error) {
	var config net.ListenConfig
	config.SetMultipathTCP(false)
	err = runInNamespace(n.file, func() error {
		listener, err = config.Listen(context.Background(), "tcp4", address)
		return err
	})
	return listener, err
}
