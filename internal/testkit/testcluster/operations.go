package testcluster

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/devcluster"
)

// NewCommand returns a bitlark command whose environment names this cluster's directory nodes,
// etcd and credentials.
func (c *Cluster) NewCommand(arguments ...string) *exec.Cmd {
	command := exec.CommandContext(c.t.Context(), GetBinaryPath("bitlark"), arguments...)
	server := c.ListNodes(cluster.RoleServer, cluster.AllRegions)[0].ID
	command.Env = append(os.Environ(),
		"BITLARK_URL="+strings.Join(c.DirectoryURLs, ","),
		"BITLARK_ADMIN_TOKEN_FILE="+devcluster.GetAdminTokenPath(c.DataDirectory),
		"BITLARK_ETCD_ENDPOINTS="+c.GetFlag(server, "etcd-endpoints"),
		"BITLARK_SECRET_FILE="+c.GetFlag(server, "secret-file"))
	if c.CAFile != "" {
		command.Env = append(command.Env, "BITLARK_CA_FILE="+c.CAFile)
	}
	return command
}

// RunCommand returns the output of a bitlark command that must succeed.
func (c *Cluster) RunCommand(arguments ...string) string {
	c.t.Helper()
	output, err := c.NewCommand(arguments...).CombinedOutput()
	if err != nil {
		c.t.Fatalf("bitlark %s: %v\n%s", strings.Join(arguments, " "), err, output)
	}
	return strings.TrimSpace(string(output))
}

// CheckCommandFails runs a bitlark command that must fail with expected in its output.
func (c *Cluster) CheckCommandFails(expected string, arguments ...string) {
	c.t.Helper()
	if output, err := c.NewCommand(arguments...).CombinedOutput(); err == nil || !strings.Contains(string(output), expected) {
		c.t.Errorf("bitlark %s = %v, %q; expected a failure with %q", strings.Join(arguments, " "), err, output, expected)
	}
}

// GetFlag returns the value of the flag name of node id, or "".
func (c *Cluster) GetFlag(id, name string) string {
	for _, argument := range c.GetNode(id).Argv {
		if value, found := strings.CutPrefix(argument, "--"+name+"="); found {
			return value
		}
	}
	return ""
}

func (c *Cluster) findNode(id string) *devcluster.Node {
	return &c.Nodes[slices.IndexFunc(c.Nodes, func(node devcluster.Node) bool { return node.ID == id })]
}

// SetBinaryPath selects the bitlark command for the next start of node id.
func (c *Cluster) SetBinaryPath(id, binaryPath string) {
	node := c.findNode(id)
	node.Argv = append([]string{binaryPath}, node.Argv[1:]...)
}

// SetFlags replaces or adds flags, each as --name=value, for the next start of node id.
func (c *Cluster) SetFlags(id string, flags ...string) {
	node := c.findNode(id)
	for _, flag := range flags {
		name, _, _ := strings.Cut(flag, "=")
		isReplaced := func(argument string) bool { return strings.HasPrefix(argument, name+"=") }
		node.Argv = append(slices.DeleteFunc(slices.Clone(node.Argv), isReplaced), flag)
	}
	node.Region = c.GetFlag(id, "region")
}

// DefineNode adds a stopped node with the settings of templateID, new ports, and flags.
// RestartNodes starts it.
func (c *Cluster) DefineNode(id, templateID string, flags ...string) {
	c.t.Helper()
	node := c.GetNode(templateID)
	address, peerAddress := c.AllocateAddress(), c.AllocateAddress()
	scheme, _, _ := strings.Cut(node.URL, "//")
	node.ID, node.URL, node.DataDir, node.PID = id, scheme+"//"+address, filepath.Join(c.DataDirectory, id), 0
	c.Nodes = append(c.Nodes, node)
	c.SetFlags(id, "--id="+id, "--listen="+address)
	if node.Role == cluster.RoleMetadata {
		clientURL, peerURL := "https://"+c.AllocateAddress(), "https://"+peerAddress
		c.SetFlags(id, "--client-listen-url="+clientURL, "--client-url="+clientURL, "--peer-listen-url="+peerURL, "--peer-url="+peerURL)
	} else {
		c.SetFlags(id, "--public-url="+node.URL, "--peer-listen="+peerAddress, "--peer-address="+peerAddress)
	}
	if node.Role != cluster.RoleDirectory {
		c.SetFlags(id, "--data-dir="+node.DataDir)
	}
	c.SetFlags(id, flags...)
}

// SetPublicAddress selects the address for clients at the next start of node id.
func (c *Cluster) SetPublicAddress(id, address string) {
	node := c.findNode(id)
	scheme, _, _ := strings.Cut(node.URL, "//")
	node.URL = scheme + "//" + address
	c.SetFlags(id, "--listen="+address, "--public-url="+node.URL)
}

// AllocateAddress returns a loopback address that stays reserved until the test ends.
func (c *Cluster) AllocateAddress() string {
	c.t.Helper()
	address, err := c.allocator.AllocateAddress()
	c.checkError(err)
	return address
}

// StopNodes sends SIGTERM to the nodes ids at once, and waits for their exit.
func (c *Cluster) StopNodes(ids ...string) {
	c.t.Helper()
	for _, id := range ids {
		c.SignalNode(id, syscall.SIGTERM)
	}
	for _, id := range ids {
		c.WaitForExit(id, startTimeout)
	}
}

// ListIDs returns the IDs of the nodes with one of roles.
func (c *Cluster) ListIDs(roles ...cluster.Role) []string {
	var ids []string
	for _, node := range c.Nodes {
		if slices.Contains(roles, node.Role) {
			ids = append(ids, node.ID)
		}
	}
	return ids
}

// ReadLog returns the output of all processes of node id.
func (c *Cluster) ReadLog(id string) string {
	c.t.Helper()
	content, err := os.ReadFile(devcluster.GetLogPath(c.DataDirectory, id))
	c.checkError(err)
	return string(content)
}
