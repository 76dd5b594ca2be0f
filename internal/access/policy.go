package access

import (
	"bitlark.example/bitlark/internal/access/accesspb"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/transport/credentials"
)

// Policy restricts the playback of one stream. The zero value restricts nothing.
type Policy struct {
	// TakedownEpoch and TakenDownThrough are the Epoch and LastNumber of the stream's latest metadata.Takedown.
	TakedownEpoch, TakenDownThrough uint64
	// IsPrivate is true if the stream matches a pattern of private-streams.
	IsPrivate bool
	// Access is the latest change by the admin API.
	Access cluster.AccessVersion
	// SealedSecrets are the encrypted playback secrets, if NeedsSignature. Those with the highest SecretsVersion apply.
	SealedSecrets  string
	SecretsVersion int64
}

// NeedsSignature reports whether each request needs a signature.
func (p Policy) NeedsSignature() bool { return p.IsPrivate || p.Access.IsPrivate() }

// PolicySource has the policies that a node has applied. Its methods do no I/O.
type PolicySource interface {
	GetPolicy(stream string) Policy
	// GetSecrets returns the secrets that verify signatures.
	GetSecrets() credentials.Secrets
}

// PolicyStore is the PolicySource of a server.
type PolicyStore interface {
	PolicySource
	// MergePolicy returns once the takedown, the access and the secrets of policy, or later ones, are applied.
	// It ignores IsPrivate, which can be withdrawn, and so holds only as long as its lease.
	MergePolicy(stream string, policy Policy)
}

// CombinePolicies returns the policy with the restrictions of both a and b.
func CombinePolicies(a, b Policy) Policy {
	if b.TakedownEpoch > a.TakedownEpoch {
		a.TakedownEpoch, a.TakenDownThrough = b.TakedownEpoch, b.TakenDownThrough
	}
	if b.SecretsVersion > a.SecretsVersion {
		a.SecretsVersion, a.SealedSecrets = b.SecretsVersion, b.SealedSecrets
	}
	a.IsPrivate, a.Access = a.IsPrivate || b.IsPrivate, max(a.Access, b.Access)
	return a
}

// EncodePolicy returns nil for the zero Policy.
func EncodePolicy(policy Policy) *accesspb.Policy {
	if policy == (Policy{}) {
		return nil
	}
	return &accesspb.Policy{
		TakedownEpoch: policy.TakedownEpoch, TakenDownThrough: policy.TakenDownThrough,
		IsPrivate: policy.IsPrivate, AccessVersion: uint64(policy.Access), SealedSecrets: policy.SealedSecrets,
		SecretsVersion: policy.SecretsVersion,
	}
}

// DecodePolicy is the inverse of EncodePolicy.
func DecodePolicy(encoded *accesspb.Policy) Policy {
	return Policy{
		TakedownEpoch: encoded.GetTakedownEpoch(), TakenDownThrough: encoded.GetTakenDownThrough(),
		IsPrivate: encoded.GetIsPrivate(), Access: cluster.AccessVersion(encoded.GetAccessVersion()),
		SealedSecrets: encoded.GetSealedSecrets(), SecretsVersion: encoded.GetSecretsVersion(),
	}
}
