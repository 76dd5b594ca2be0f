package privacy

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"bitlark.example/bitlark/internal/cluster"
)

// newestSecretsKey is no node's ID. Its entry has the newest playback secrets and no pattern, so those
// secrets outlast the declaration that brought them.
const newestSecretsKey cluster.NodeID = ""

// declarationTable has the newest known declaration of each node that has ever listed a private stream.
// A declaration without patterns stays, because it supersedes the older ones that other nodes pass on.
type declarationTable map[cluster.NodeID]cluster.PrivacySettings

// mergeDeclaration stores declared unless t has a newer declaration of node id.
func (t declarationTable) mergeDeclaration(id cluster.NodeID, declared cluster.PrivacySettings) {
	if known, found := t[id]; declared.DeclaredAt > known.DeclaredAt && (found || declared.Patterns != "") {
		t[id] = declared
	}
	if declared.SealedSecrets != "" && declared.DeclaredAt > t[newestSecretsKey].DeclaredAt {
		t[newestSecretsKey] = cluster.PrivacySettings{DeclaredAt: declared.DeclaredAt, SealedSecrets: declared.SealedSecrets}
	}
}

// mergeSummary merges the result of another node's encodeSummary, and returns it decoded.
func (t declarationTable) mergeSummary(encoded string) (summary declarationTable, err error) {
	if err := json.Unmarshal([]byte(cmp.Or(encoded, "{}")), &summary); err != nil {
		return nil, err
	}
	for id, declared := range summary {
		// The withdrawal of a removed node's declaration has the time of that declaration.
		if id != newestSecretsKey && declared.Patterns == "" && declared.DeclaredAt >= t[id].DeclaredAt {
			t[id] = declared
		}
		t.mergeDeclaration(id, declared)
	}
	return summary, nil
}

// listNewestFirst returns the keys of t, descending by the time of the declaration.
func (t declarationTable) listNewestFirst() []cluster.NodeID {
	return slices.SortedFunc(maps.Keys(t), func(a, b cluster.NodeID) int {
		return cmp.Or(cmp.Compare(t[b].DeclaredAt, t[a].DeclaredAt), cmp.Compare(a, b))
	})
}

// listPatterns returns the distinct patterns of t, ascending.
func (t declarationTable) listPatterns() (patterns []string) {
	for _, declared := range t {
		patterns = append(patterns, strings.Fields(declared.Patterns)...)
	}
	slices.Sort(patterns)
	return slices.Compact(patterns)
}

// listDeclaringNodes returns the nodes that list a pattern, ascending.
func (t declarationTable) listDeclaringNodes() []cluster.NodeID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(t)), func(id cluster.NodeID) bool { return t[id].Patterns == "" })
}

// listCorrections returns the nodes for which one of summaries has outdated patterns. The summary of a
// stopped node is never updated, so running nodes must pass on what supersedes it.
func (t declarationTable) listCorrections(summaries []declarationTable) (ids []cluster.NodeID) {
	for _, summary := range summaries {
		for id, declared := range summary {
			if declared.Patterns != "" && declared.Patterns != t[id].Patterns {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

// buildSummary returns the newest secrets, and the newest declaration of each pattern. It has the
// effect of t, and its size does not depend on the number of nodes that repeat one setting. It also has
// the declarations of correctedIDs.
func (t declarationTable) buildSummary(correctedIDs []cluster.NodeID) declarationTable {
	summary, covered := make(declarationTable), make(map[string]bool)
	addDeclaration := func(id cluster.NodeID) {
		summary[id] = cluster.PrivacySettings{DeclaredAt: t[id].DeclaredAt, Patterns: t[id].Patterns}
	}
	for _, id := range correctedIDs {
		addDeclaration(id)
	}
	for _, id := range t.listNewestFirst() {
		for pattern := range strings.FieldsSeq(t[id].Patterns) {
			if !covered[pattern] {
				covered[pattern] = true
				addDeclaration(id)
			}
		}
	}
	if newest, found := t[newestSecretsKey]; found { // An admin call can make a stream private without any pattern.
		summary[newestSecretsKey] = newest
	}
	return summary
}

func encodeSummary(summary declarationTable) string {
	encoded, _ := json.Marshal(summary) // Strings and integers always encode.
	return string(encoded)
}
