// Package privacy decides which streams of a cluster play only with a signed URL. A stream is
// private on every node if any node declares it so. See journal/cluster-privacy.md.
package privacy

import (
	"bytes"
	"log/slog"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/transport/credentials"
)

// Metadata is the node's view of etcd.
type Metadata interface {
	cluster.RosterSource
	// GetFenceID returns "" unless etcd has lost data and awaits a restore.
	GetFenceID() string
	// SetPrivacy publishes cluster.Member.Privacy and PrivacySummary.
	SetPrivacy(declared cluster.PrivacySettings, summary string)
}

// Options configures a Policy.
type Options struct {
	// Self.Privacy is the result of DeclareSettings.
	Self           cluster.Member
	Metadata       Metadata
	ClusterSecrets credentials.Secrets
	// DataDirectory keeps the declarations across restarts. It is "" on a node without a disk.
	DataDirectory string
	Logger        *slog.Logger
}

// Policy is one node's view of the cluster's private streams. It is safe for concurrent use.
type Policy struct {
	options Options
	current atomic.Pointer[rules]

	mu sync.Mutex // Guards the fields below, and orders the updates of current.
	// declarations outlast the member records of their nodes, because etcd can return with old or no data.
	declarations declarationTable
	// published is the summary in this node's member record.
	published declarationTable
	// isRegistered is true once a roster has had this process.
	isRegistered bool
}

// rules is the immutable result of merging one roster.
type rules struct {
	roster       *cluster.Roster
	declarations declarationTable
	patterns     []string
	secrets      credentials.Secrets
}

// NewPolicy reads the declarations that an earlier process has stored, and publishes their summary.
// Call it before the node registers: a node then learns of this one and of its private streams together.
// The caller must call Run.
func NewPolicy(options Options) (*Policy, error) {
	declarations, err := readDeclarations(options.DataDirectory, options.Logger)
	if err != nil {
		return nil, err
	}
	p := &Policy{options: options, declarations: declarations}
	p.current.Store(new(rules))
	p.getRules()
	return p, nil
}

func (r *rules) isPrivate(stream string) bool {
	return slices.ContainsFunc(r.patterns, func(pattern string) bool {
		isMatch, _ := path.Match(pattern, stream) // The declaring node has validated pattern.
		return isMatch
	})
}

func (p *Policy) getRules() *rules {
	if current := p.current.Load(); current.roster == p.options.Metadata.GetRoster() {
		return current
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.current.Load().roster != p.options.Metadata.GetRoster() {
		p.updateRules()
	}
	return p.current.Load()
}

// updateRules merges the roster into the declarations, and applies the result. The caller holds p.mu.
func (p *Policy) updateRules() {
	merged := &rules{roster: p.options.Metadata.GetRoster()}
	members := listMembers(merged.roster)
	otherSummaries := p.mergeMembers(members)
	isRedeclared := !p.isRegistered && p.advanceDeclarationTime()
	registered, isMember := merged.roster.GetMember(p.options.Self.ID)
	p.isRegistered = p.isRegistered || (isMember && registered.BootID == p.options.Self.BootID)
	if p.options.Metadata.GetFenceID() == "" { // A fenced etcd lacks nodes that were never removed.
		p.forgetRemovedNodes(merged.roster, members)
	}
	// A registered pattern applies even if its record seems outdated, as after a backward clock step.
	merged.patterns = p.declarations.listPatterns()
	for _, member := range append(members, p.options.Self) {
		merged.patterns = append(merged.patterns, strings.Fields(member.Privacy.Patterns)...)
	}
	merged.patterns = slices.Compact(slices.Sorted(slices.Values(merged.patterns)))
	merged.declarations, merged.secrets = maps.Clone(p.declarations), p.selectSecrets()
	correctedIDs := p.declarations.listCorrections(otherSummaries)
	summary := p.declarations.buildSummary(correctedIDs)
	if isRedeclared || p.published == nil || !p.isPublishedEquivalent(summary, correctedIDs) {
		p.published = summary
		p.options.Metadata.SetPrivacy(p.options.Self.Privacy, encodeSummary(summary))
	}
	if !slices.Equal(merged.patterns, p.current.Load().patterns) {
		p.options.Logger.Info("private streams have changed", "patterns", merged.patterns, "declared_by", p.declarations.listDeclaringNodes())
	}
	p.current.Store(merged)
}

func listMembers(roster *cluster.Roster) []cluster.Member {
	return slices.Concat(roster.ListMembers(cluster.RoleDirectory, cluster.AllRegions),
		roster.ListMembers(cluster.RoleServer, cluster.AllRegions))
}

// mergeMembers merges the summaries first, so that a node's own record supersedes what others say of it. It
// returns the distinct summaries.
func (p *Policy) mergeMembers(members []cluster.Member) (summaries []declarationTable) {
	isMerged := make(map[string]bool)
	for _, member := range members {
		if isMerged[member.PrivacySummary] {
			continue
		}
		isMerged[member.PrivacySummary] = true
		summary, err := p.declarations.mergeSummary(member.PrivacySummary)
		summaries = append(summaries, summary)
		if err != nil {
			p.options.Logger.Error("a member's summary of private streams is invalid", "member", member.ID, "error", err)
		}
	}
	for _, member := range append(members, p.options.Self) {
		if known, found := p.declarations[member.ID]; found && known.DeclaredAt == member.Privacy.DeclaredAt {
			p.declarations[member.ID] = member.Privacy // forgetRemovedNodes may have withdrawn it while the roster lacked the node.
		}
		p.declarations.mergeDeclaration(member.ID, member.Privacy)
	}
	return summaries
}

// advanceDeclarationTime makes the declaration of a starting node the newest, whatever the clocks of the
// earlier nodes showed. It reports whether it had to change the time.
func (p *Policy) advanceDeclarationTime() bool {
	own, newestFirst := &p.options.Self.Privacy, p.declarations.listNewestFirst()
	if len(newestFirst) == 0 || p.declarations[newestFirst[0]].DeclaredAt <= own.DeclaredAt {
		return false
	}
	own.DeclaredAt = p.declarations[newestFirst[0]].DeclaredAt + 1
	p.declarations.mergeDeclaration(p.options.Self.ID, *own)
	return true
}

// forgetRemovedNodes withdraws the declaration of each former member whose patterns are all in the
// newest declarations of current members. Otherwise a replaced node would keep them private for ever.
func (p *Policy) forgetRemovedNodes(roster *cluster.Roster, members []cluster.Member) {
	isRegistered := make(map[string]bool)
	for _, member := range members {
		if declared := p.declarations[member.ID]; declared.DeclaredAt == member.Privacy.DeclaredAt {
			for pattern := range strings.FieldsSeq(declared.Patterns) {
				isRegistered[pattern] = true
			}
		}
	}
	for _, id := range p.declarations.listDeclaringNodes() {
		_, isMember := roster.GetMember(id)
		declared := p.declarations[id]
		if !isMember && id != p.options.Self.ID && !slices.ContainsFunc(strings.Fields(declared.Patterns), func(pattern string) bool {
			return !isRegistered[pattern]
		}) {
			p.declarations[id] = cluster.PrivacySettings{DeclaredAt: declared.DeclaredAt}
		}
	}
}

// isPublishedEquivalent reports whether the published summary has the effect of summary. The restart of
// a declaring node with unchanged settings therefore makes no other node register again.
func (p *Policy) isPublishedEquivalent(summary declarationTable, correctedIDs []cluster.NodeID) bool {
	if slices.ContainsFunc(correctedIDs, func(id cluster.NodeID) bool { return p.published[id].DeclaredAt == 0 }) {
		return false
	}
	for id, declared := range p.published {
		if declared.Patterns != p.declarations[id].Patterns {
			return false
		}
	}
	for id, declared := range summary {
		if declared.DeclaredAt > max(p.published[id].DeclaredAt, time.Now().UnixMicro()) { // The next starting node must exceed this time.
			return false
		}
	}
	// Each cluster secret counts by itself, because a rotation removes one of them.
	for clusterSecret := range slices.Chunk(p.options.ClusterSecrets, 1) {
		publishedSecrets := openSecrets(clusterSecret, p.published[newestSecretsKey].SealedSecrets)
		if !slices.EqualFunc(publishedSecrets, openSecrets(clusterSecret, summary[newestSecretsKey].SealedSecrets), bytes.Equal) {
			return false
		}
	}
	return slices.Equal(p.published.listPatterns(), summary.listPatterns())
}

// selectSecrets returns the node's own playback secrets, or else the newest that it can decrypt.
func (p *Policy) selectSecrets() credentials.Secrets {
	secrets := openSecrets(p.options.ClusterSecrets, p.options.Self.Privacy.SealedSecrets)
	for _, id := range p.declarations.listNewestFirst() {
		if secrets != nil {
			break
		}
		secrets = openSecrets(p.options.ClusterSecrets, p.declarations[id].SealedSecrets)
	}
	return secrets
}
