// Package privacy decides which streams of a cluster play only with a signed URL. A stream is
// private on every node if any node declares it so. See journal/cluster-privacy.md.
package privacy

import (
	"cmp"
	"log/slog"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/credentials"
)

// Options configures a Policy.
type Options struct {
	// Self.Privacy is the result of DeclareSettings.
	Self           cluster.Member
	Roster         cluster.RosterSource
	ClusterSecrets credentials.Secrets
	// DataDirectory keeps the declarations across restarts. It is "" on a node without a disk.
	DataDirectory string
	Logger        *slog.Logger
}

// Policy is one node's view of the cluster's private streams. It is safe for concurrent use.
type Policy struct {
	options Options
	probe   *releasedNodeProbe
	current atomic.Pointer[rules]

	mu sync.Mutex // Guards declarations, and orders the updates of current.
	// declarations has the newest known settings of each node. They outlast the node's member
	// record, because etcd can return with old or no data.
	declarations map[cluster.NodeID]cluster.PrivacySettings
}

// rules is the immutable result of merging one roster.
type rules struct {
	roster   *cluster.Roster
	patterns []string
	secrets  credentials.Secrets
	// restrictions are the declarations that have a pattern.
	restrictions map[cluster.NodeID]cluster.PrivacySettings
	// undeclaredMembers run a release that does not publish its settings.
	undeclaredMembers []cluster.Member
}

// NewPolicy reads the declarations that an earlier process has stored. The caller must call Run.
func NewPolicy(options Options) (*Policy, error) {
	declarations, err := readDeclarations(options.DataDirectory)
	return &Policy{options: options, probe: newReleasedNodeProbe(), declarations: declarations}, err
}

func (r *rules) isPrivate(stream string) bool {
	return slices.ContainsFunc(r.patterns, func(pattern string) bool {
		isMatch, _ := path.Match(pattern, stream) // The declaring node has validated pattern.
		return isMatch
	})
}

func (p *Policy) getRules() *rules {
	if current := p.current.Load(); current != nil && current.roster == p.options.Roster.GetRoster() {
		return current
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	previous, roster := cmp.Or(p.current.Load(), new(rules)), p.options.Roster.GetRoster()
	if previous.roster == roster {
		return previous
	}
	merged := p.mergeRoster(roster)
	if !slices.Equal(merged.patterns, previous.patterns) {
		p.options.Logger.Info("private streams have changed", "patterns", merged.patterns, "declared_by", slices.Sorted(maps.Keys(merged.restrictions)))
	}
	p.current.Store(merged)
	return merged
}

func (p *Policy) mergeRoster(roster *cluster.Roster) *rules {
	merged := &rules{roster: roster, restrictions: make(map[cluster.NodeID]cluster.PrivacySettings)}
	members := slices.Concat([]cluster.Member{p.options.Self},
		roster.ListMembers(cluster.RoleDirectory, cluster.AllRegions), roster.ListMembers(cluster.RoleServer, cluster.AllRegions))
	registered := make(map[string]bool)
	for _, member := range members {
		if member.Privacy.DeclaredAt > p.declarations[member.ID].DeclaredAt {
			p.declarations[member.ID] = member.Privacy
		} else if member.Privacy.DeclaredAt == 0 && member.Live {
			merged.undeclaredMembers = append(merged.undeclaredMembers, member)
		}
		for pattern := range strings.FieldsSeq(member.Privacy.Patterns) {
			registered[pattern] = true
		}
	}
	merged.patterns = slices.Collect(maps.Keys(registered))
	for id, declared := range p.declarations {
		remembered := slices.DeleteFunc(strings.Fields(declared.Patterns), func(pattern string) bool { return registered[pattern] })
		if _, isMember := roster.GetMember(id); !isMember && len(remembered) == 0 {
			delete(p.declarations, id)
		} else if declared.Patterns != "" {
			merged.restrictions[id], merged.patterns = declared, append(merged.patterns, remembered...)
		}
	}
	merged.patterns = slices.Compact(slices.Sorted(slices.Values(merged.patterns)))
	merged.secrets = p.selectSecrets(merged.restrictions)
	return merged
}

// selectSecrets returns the node's own playback secrets, or else those of the newest declaration.
func (p *Policy) selectSecrets(restrictions map[cluster.NodeID]cluster.PrivacySettings) credentials.Secrets {
	newestFirst := slices.SortedFunc(maps.Values(restrictions), func(a, b cluster.PrivacySettings) int { return cmp.Compare(b.DeclaredAt, a.DeclaredAt) })
	for _, declared := range slices.Insert(newestFirst, 0, p.options.Self.Privacy) {
		if secrets := openSecrets(p.options.ClusterSecrets, declared.SealedSecrets); secrets != nil {
			return secrets
		}
	}
	return nil
}
