package metadata_test

import (
	"reflect"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
)

func TestStoredRunHistoryBecomesAMarkThatExpires(t *testing.T) {
	t.Parallel()
	const key = "/bitlark/encoders/s"
	etcd := metadatatest.StartEtcd(t, 1)
	direct, client := openMaintenance(t, etcd).GetEtcdClient(), etcd.StartClient(t, newMember("a"))
	_, err := direct.Put(t.Context(), key, `{"version":1,"value":{"runs":[{"key_digest":"AQ==","last":{"run_name":5,"index":90}},
		{"id":"hls-7","key_digest":"AQ==","last":{"run_name":7,"index":3},"end_index":8,"section":"Ag=="}],"sections":[{"run_name":7,"body":"Ag=="}]}}`)
	requireSuccess(t, err)
	actual, err := client.GetEncoder(t.Context(), "s")
	expected := metadata.EncoderRecord{Revision: actual.Revision, KeyDigest: []byte{1}, RunName: 7, MinIndex: 9, InitSections: map[string][]byte{"": {2}}}
	if err != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("GetEncoder = %+v, %v, expected %+v", actual, err, expected)
	}
	_, err = client.SwapEncoder(t.Context(), "s", actual)
	requireSuccess(t, err)
	stored, err := direct.Get(t.Context(), key)
	requireSuccess(t, err)
	if lease, err := direct.TimeToLive(t.Context(), clientv3.LeaseID(stored.Kvs[0].Lease)); err != nil || lease.GrantedTTL != 25*3600 {
		t.Errorf("lease = %+v, %v, expected one of 25 hours", lease, err)
	}
}
