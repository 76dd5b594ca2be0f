package privacy

import (
	"slices"

	"bitlark.example/bitlark/internal/access"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/transport/credentials"
)

// GetPolicy implements access.PolicySource, without takedowns and changes by the admin API.
func (p *Policy) GetPolicy(stream string) access.Policy { return p.BuildPolicy(stream, 0) }

// BuildPolicy is GetPolicy for a stream whose latest change by the admin API is version.
func (p *Policy) BuildPolicy(stream string, version cluster.AccessVersion) access.Policy {
	current := p.getRules()
	policy := access.Policy{IsPrivate: current.isPrivate(stream), Access: version}
	if policy.NeedsSignature() {
		newest := current.declarations[newestSecretsKey]
		policy.SealedSecrets, policy.SecretsVersion = newest.SealedSecrets, newest.DeclaredAt
	}
	return policy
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
	p.declarations.mergeDeclaration(newestSecretsKey, cluster.PrivacySettings{
		DeclaredAt: policy.SecretsVersion, SealedSecrets: policy.SealedSecrets,
	})
	p.updateRules()
}

// IsConfirmedBy reports whether member has published every pattern that this node knows. It publishes each once it applies it.
func (p *Policy) IsConfirmedBy(member cluster.Member) bool {
	summary, _ := make(declarationTable).mergeSummary(member.PrivacySummary) // An invalid summary confirms nothing.
	confirmed := summary.listPatterns()
	return !slices.ContainsFunc(p.getRules().declarations.listPatterns(), func(pattern string) bool {
		return !slices.Contains(confirmed, pattern)
	})
}
