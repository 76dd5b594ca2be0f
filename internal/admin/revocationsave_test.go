package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
)

type stalledRecipient struct{ fakeRecipient }

func (r *stalledRecipient) SaveRevocation(ctx context.Context, _ metadata.Revocation) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestRevocationIsConfirmedOnlyByTheDisksOfTwoFailureDomains(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		// domains has one letter for each server, in the order of their ranks.
		domains        string
		stalledIndexes []int
		expected       error
	}{
		"a stalled server is passed":   {"aab", []int{0}, nil},
		"one disk":                     {"abc", []int{1, 2}, errUnconfirmed},
		"two disks of one domain":      {"aab", []int{2}, errUnconfirmed},
		"two disks of the only domain": {"aaa", []int{0}, nil},
		"one disk of the only domain":  {"aaa", []int{0, 1}, errUnconfirmed},
		"the disk of the only server":  {"a", nil, nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			etcd := metadatatest.StartEtcd(t, 1)
			var servers []cluster.Member
			for index := range test.domains {
				servers = append(servers, cluster.Member{ID: cluster.NodeID(fmt.Sprint("server-", index)), Role: cluster.RoleServer})
			}
			links := partitionedLinks{handlers: make(map[string]http.Handler)}
			revoker := Revoker{Transport: links}
			for index, server := range cluster.RankMembers("show", servers) {
				server.FailureDomain = test.domains[index : index+1]
				revoker.Client = etcd.StartClient(t, server)
				var recipient Recipient = new(fakeRecipient)
				if slices.Contains(test.stalledIndexes, index) {
					recipient = new(stalledRecipient)
				}
				links.handlers[string(server.ID)] = NewRevocationHandler(http.NotFoundHandler(), server, recipient, nil)
			}
			timeout := commandTimeout
			if test.expected != nil {
				timeout = time.Second
			}
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			if actual := revoker.saveRevocation(ctx, metadata.Revocation{Stream: "show"}); !errors.Is(actual, test.expected) {
				t.Errorf("saveRevocation = %v, expected %v", actual, test.expected)
			}
		})
	}
}

func TestServerOfASmallFailureDomainIsAskedSecond(t *testing.T) {
	servers := append(slices.Repeat([]cluster.Member{{FailureDomain: "large", Live: true}}, 200), cluster.Member{FailureDomain: "small", Live: true})
	for index := range servers {
		servers[index].ID = cluster.NodeID(fmt.Sprint(index))
	}
	servers[0].Live = false
	if actual := interleaveDomains(servers, selectDomainFunction(servers)); actual[0].ID != "1" || actual[1].ID != "200" {
		t.Errorf("first servers = %s and %s, expected 1 and 200", actual[0].ID, actual[1].ID)
	}
}
