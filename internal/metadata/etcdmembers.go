package metadata

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/metadata/store"
)

// EtcdMember is one member of the etcd cluster.
type EtcdMember struct {
	// Name is "" until the member has started.
	Name    string
	PeerURL string
	id      uint64
	// isLearner is true until the member has a vote.
	isLearner bool
}

// ListEtcdMembers returns the members of the etcd cluster, ascending by PeerURL.
func (m *Maintenance) ListEtcdMembers(ctx context.Context) ([]EtcdMember, error) {
	response, err := store.CallEtcd(ctx, m.client.etcd,
		func(ctx context.Context, client *clientv3.Client) (*clientv3.MemberListResponse, error) {
			return client.MemberList(ctx)
		})
	if err != nil {
		return nil, fmt.Errorf("list etcd members: %w", err)
	}
	return convertEtcdMembers(response.Members), nil
}

// AddEtcdMember announces a member at peerURL, and returns all members. It may be repeated. It
// admits one member at a time, because each counts against the quorum until it has started. The second member
// would be needed for that quorum, so it joins as a learner, and promotes itself.
func (m *Maintenance) AddEtcdMember(ctx context.Context, peerURL string) ([]EtcdMember, error) {
	members, err := m.ListEtcdMembers(ctx) // It also finds a member that answers.
	if err != nil {
		return nil, err
	}
	for _, member := range members {
		if member.Name == "" && member.PeerURL == peerURL {
			return members, nil
		} else if member.Name == "" {
			return nil, fmt.Errorf("the etcd member at %s has not started; start or remove it before adding another", member.PeerURL)
		} else if member.isLearner {
			return nil, fmt.Errorf("the etcd member at %s has not caught up; wait for it or remove it before adding another", member.PeerURL)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, store.RequestTimeout)
	defer cancel()
	client := m.client.etcd.GetPreferredClient()
	addMember := client.MemberAdd
	if len(members) == 1 {
		addMember = client.MemberAddAsLearner
	}
	response, err := addMember(ctx, []string{peerURL})
	if err != nil {
		return nil, fmt.Errorf("add etcd member %q: %w", peerURL, err)
	}
	return convertEtcdMembers(response.Members), nil
}

// RemoveEtcdMember removes the member with the given name or peer URL, and returns the others.
func (m *Maintenance) RemoveEtcdMember(ctx context.Context, nameOrURL string) ([]EtcdMember, error) {
	members, err := m.ListEtcdMembers(ctx)
	if err != nil {
		return nil, err
	}
	index := slices.IndexFunc(members, func(member EtcdMember) bool { return member.Name == nameOrURL || member.PeerURL == nameOrURL })
	if index < 0 {
		return nil, fmt.Errorf("etcd has no member with the name or peer URL %q", nameOrURL)
	}
	ctx, cancel := context.WithTimeout(ctx, store.RequestTimeout)
	defer cancel()
	if _, err := m.client.etcd.GetPreferredClient().MemberRemove(ctx, members[index].id); err != nil {
		return nil, fmt.Errorf("remove etcd member %q: %w", nameOrURL, err)
	}
	return slices.Delete(members, index, index+1), nil
}

func convertEtcdMembers(messages []*etcdserverpb.Member) []EtcdMember {
	members := make([]EtcdMember, len(messages))
	for index, message := range messages {
		members[index] = EtcdMember{
			Name: message.Name, PeerURL: strings.Join(message.PeerURLs, ","), id: message.ID, isLearner: message.IsLearner,
		}
	}
	slices.SortFunc(members, func(a, b EtcdMember) int { return strings.Compare(a.PeerURL, b.PeerURL) })
	return members
}
