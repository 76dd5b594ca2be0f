package privacy

import (
	"slices"

	"bitlark.example/bitlark/internal/access"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/transport/credentials"
)

// GetPolicy implements access.PolicySource, without takedowns.
func (p *Policy) GetPolicy(stream string) access.Policy {
	current := p.getRules()
	if !current.isPrivate(stream) {
		return access.Policy{}
	}
	newest := current.declarations[newestSecretsKey]
	return access.Policy{IsPrivate: true, SealedSecrets: newest.SealedSecrets, SecretsVersion: newest.DeclaredAt}
}

// GetSecrets implements access.PolicySource.
func (p *Policy) GetSecrets() credentials.Secrets { return p.getRules().secrets }

// MergeSecrets keeps the playback secrets of another server's policy, if they are the newest.
func (p *Policy) MergeSecrets(policy access.Policy) {
	if policy.SecretsVersion <= p.getRules().declarations[newestSecretsKey].DeclaredAt {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.declarations.mergeDeclaration(newestSecretsKey, cluster.PrivacySettings{DeclaredAt: policy.SecretsVersion, SealedSecrets: policy.SealedSecrets})
	p.updateRules()
}

// IsConfirmedBy reports whether member has published every pattern that this node knows. It publishes each once it applies it.
func (p *Policy) IsConfirmedBy(member cluster.Member) bool {
	summary, _ := make(declarationTable).mergeSummary(member.PrivacySummary) // An invalid summary confirms nothing.
	confirmed := summary.listPatterns()
	return !slices.ContainsFunc(p.getRules().declarations.listPatterns(), func(pattern string) bool { return !slices.Contains(confirmed, pattern) })
}
