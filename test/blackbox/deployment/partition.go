//go:build unix

package deployment

import (
	"errors"
	"fmt"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
)

// firstGroupID is the group ID of the first node, once EnablePartitions has given each its own.
const firstGroupID = 60000

var listenPortPattern = regexp.MustCompile(`--[a-z-]*listen[a-z-]*=\S*:(\d+)`)

// EnablePartitions restarts the servers and directory nodes with a group ID each, and marks the connections that
// each opens. etcd opens none. It needs root, and changes only the network namespace of this process.
func (l *Local) EnablePartitions() error {
	rules := []string{
		"add table ip blackbox",
		"add chain ip blackbox callers { type filter hook output priority 0; }",
		"add chain ip blackbox partition { type filter hook input priority 0; }",
	}
	nodes := l.FilterNodes(func(node Node) bool { return node.Role != RoleMetadata })
	for index, node := range l.Nodes {
		l.groupIDs[node.ID] = uint32(firstGroupID + index)
		rules = append(rules, fmt.Sprintf("add rule ip blackbox callers ct state new meta skgid %d ct mark set %[1]d", l.groupIDs[node.ID]))
	}
	if err := errors.Join(applyFirewallRules(rules...), l.StopNodes(nodes, syscall.SIGKILL)); err != nil {
		return err
	}
	return l.StartNodes(nodes)
}

// PartitionNodes drops the packets of all connections between a node of one side and a node of the other.
// Clients and ingresses still reach every node.
func (l *Local) PartitionNodes(side, otherSide []Node) error {
	return applyFirewallRules(l.formatDropRule(side, otherSide), l.formatDropRule(otherSide, side))
}

// HealPartition ends the partition.
func (l *Local) HealPartition() error { return applyFirewallRules("flush chain ip blackbox partition") }

func (l *Local) formatDropRule(callers, listeners []Node) string {
	var marks, ports []string
	for _, node := range callers {
		marks = append(marks, fmt.Sprint(l.groupIDs[node.ID]))
	}
	for _, node := range listeners {
		for _, match := range listenPortPattern.FindAllStringSubmatch(strings.Join(node.Argv, " "), -1) {
			ports = append(ports, match[1])
		}
	}
	return fmt.Sprintf("add rule ip blackbox partition ct mark { %s } meta l4proto tcp ct original proto-dst { %s } counter drop",
		strings.Join(marks, ", "), strings.Join(ports, ", "))
}

func applyFirewallRules(rules ...string) error {
	command := exec.Command("nft", "-f", "-")
	command.Stdin = strings.NewReader(strings.Join(rules, "\n") + "\n")
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("nft %s: %w: %s", rules[0], err, output)
	}
	return nil
}
