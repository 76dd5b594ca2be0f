package admin

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
	"bitlark.example/bitlark/internal/streamlog/ownership"
)

type fakeRecipient struct {
	isSealed   bool
	isInformed atomic.Bool
}

func (r *fakeRecipient) ApplyRevocation(metadata.Revocation) error {
	r.isInformed.Store(true)
	return nil
}
func (r *fakeRecipient) SaveRevocation(context.Context, metadata.Revocation) error { return nil }
func (r *fakeRecipient) ReportEpoch(metadata.Revocation) (isSealed, hasVoted bool) {
	return r.isSealed, false
}

// partitionedLinks are the links of the node from. cutLinks has elements such as "directory-owner".
type partitionedLinks struct {
	from     string
	cutLinks []string
	handlers map[string]http.Handler
}

func (l partitionedLinks) RoundTrip(request *http.Request) (*http.Response, error) {
	if l.handlers[request.URL.Host] == nil || slices.Contains(l.cutLinks, l.from+"-"+request.URL.Host) {
		return nil, errors.New("the link is cut")
	}
	recorder := httptest.NewRecorder()
	l.handlers[request.URL.Host].ServeHTTP(recorder, request)
	return recorder.Result(), nil
}

func TestRevocationNeedsTheOwnerUnlessThePairCannotSave(t *testing.T) {
	t.Parallel()
	etcd := metadatatest.StartEtcd(t, 1)
	owner, backup := cluster.Member{ID: "owner", BootID: 1}, cluster.Member{ID: "backup", BootID: 2}
	etcd.StartClient(t, owner)
	etcd.StartClient(t, cluster.Member{ID: "former"})
	etcd.StartClient(t, cluster.Member{ID: "silent"})
	client := etcd.StartClient(t, backup)
	isolated := []string{"directory-owner", "backup-owner"}
	for stream, test := range map[string]struct {
		cutLinks                                 []string
		hasBackupSealed, hasOwnerRestarted       bool
		isRotationConfirmed, isTakedownConfirmed bool
	}{
		"through-backup":  {cutLinks: isolated[:1], isRotationConfirmed: true, isTakedownConfirmed: true},
		"isolated-owner":  {cutLinks: isolated},
		"sealed-backup":   {cutLinks: isolated, hasBackupSealed: true, isRotationConfirmed: true, isTakedownConfirmed: true},
		"duplicate-owner": {cutLinks: isolated, hasOwnerRestarted: true},
	} {
		t.Run(stream, func(t *testing.T) {
			t.Parallel()
			record := metadata.StreamRecord{Stream: stream, Live: true, Owner: metadata.Holder{ID: owner.ID, BootID: 1}, Backup: metadata.Holder{ID: backup.ID, BootID: 2}}
			record.FormerLeaseGroups = []metadata.LeaseGroup{{Members: []metadata.Holder{{ID: "former"}, {ID: "silent"}}}}
			if test.hasOwnerRestarted {
				record.Owner.BootID = 99
			}
			if _, _, err := client.SwapStream(t.Context(), record, metadata.SwapOptions{}); err != nil {
				t.Fatal(err)
			}
			handlers, ownerRecipient := make(map[string]http.Handler), new(fakeRecipient)
			handlers["owner"] = NewRevocationHandler(http.NotFoundHandler(), owner, ownerRecipient, partitionedLinks{"owner", test.cutLinks, handlers})
			handlers["backup"] = NewRevocationHandler(http.NotFoundHandler(), backup, &fakeRecipient{isSealed: test.hasBackupSealed}, partitionedLinks{"backup", test.cutLinks, handlers})
			formerRecipient := new(fakeRecipient)
			handlers["former"] = NewRevocationHandler(http.NotFoundHandler(), cluster.Member{ID: "former"}, formerRecipient, partitionedLinks{})
			revoker := Revoker{Client: client, Transport: partitionedLinks{"directory", test.cutLinks, handlers}}
			checkCall := func(name string, expected bool, call func(context.Context) error) {
				ctx, cancel := context.WithTimeout(t.Context(), commandTimeout)
				defer cancel()
				if err := call(ctx); (err == nil) != expected {
					t.Errorf("%s = %v, expected success to be %t", name, err, expected)
				}
			}
			checkCall("rotation", test.isRotationConfirmed, func(ctx context.Context) error { _, err := revoker.RotateKey(ctx, stream); return err })
			for _, name := range []string{"takedown", "repeated takedown"} {
				checkCall(name, test.isTakedownConfirmed, func(ctx context.Context) error {
					return revoker.TakeDownStream(ctx, stream, ownership.BuildTakedownRecord)
				})
			}
			if !formerRecipient.isInformed.Load() {
				t.Error("the former holder is not informed")
			}
			if actual, expected := ownerRecipient.isInformed.Load(), len(test.cutLinks) == 1; actual != expected {
				t.Errorf("the owner is informed = %t, expected %t", actual, expected)
			}
		})
	}
}
