package node

import (
	"context"

	"bitlark.example/bitlark/internal/access"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/transport/credentials"
)

// policySource is the access.PolicySource of a directory node, whose forwarder applies the takedowns.
type policySource struct{ member *member }

func (p policySource) GetPolicy(stream string) access.Policy {
	return p.member.privacy.BuildPolicy(stream, p.member.metadata.GetKeyTable().GetAccess(stream))
}

func (p policySource) GetSecrets() credentials.Secrets { return p.member.privacy.GetSecrets() }

// policyStore is the access.PolicyStore of a server.
type policyStore struct{ server *server }

func (p policyStore) GetPolicy(stream string) access.Policy {
	policy, takedown := policySource{p.server.member}.GetPolicy(stream), p.server.ingest.GetTakedown(stream)
	policy.TakedownEpoch, policy.TakenDownThrough = takedown.Epoch, takedown.LastNumber
	return policy
}

func (p policyStore) GetSecrets() credentials.Secrets { return p.server.privacy.GetSecrets() }

// MergePolicy applies a takedown to the hub first, because GetPolicy reports it from the ingest service.
func (p policyStore) MergePolicy(stream string, policy access.Policy) {
	if policy.TakedownEpoch > p.server.ingest.GetTakedown(stream).Epoch {
		p.server.hub.ApplyTakedown(stream, policy.TakedownEpoch, policy.TakenDownThrough)
		p.server.ingest.ApplyTakedown(stream, metadata.Takedown{Epoch: policy.TakedownEpoch, LastNumber: policy.TakenDownThrough})
	}
	p.server.privacy.MergeSecrets(policy)
	p.server.metadata.GetKeyTable().MergeAccess(stream, policy.Access)
}

// renewLeases renews the server's lease from etcd until ctx ends.
func (s *server) renewLeases(ctx context.Context) error {
	if !s.metadata.IsHistoryLost() {
		s.process.areTakedownsRecovered.Store(true)
	}
	s.leases.RenewFromEtcd(ctx, func(ctx context.Context) error {
		err := s.metadata.ConfirmAccessPolicy(ctx)
		if err == nil {
			s.process.areTakedownsRecovered.Store(true)
		}
		return err
	})
	return nil
}
