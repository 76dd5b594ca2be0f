package metadata

import (
	"encoding/json"
	"reflect"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata/store"
	"bitlark.example/bitlark/internal/segment"
)

// The literals of this file are format version 1, which running clusters store. A change that
// needs to edit one needs a new version, and code that still reads this one.

func checkEncoding[T any](t *testing.T, value T, expected string) {
	t.Helper()
	expected = strings.NewReplacer("\n", "", "\t", "").Replace(expected)
	if actual := store.EncodeValue(value); actual != expected {
		t.Errorf("encoded %T = %s, expected %s", value, actual, expected)
	}
	if actual, err := store.DecodeValue[T](nil, []byte(expected)); err != nil || !reflect.DeepEqual(actual, value) {
		t.Errorf("decoded %T = %+v, %v; expected %+v", value, actual, err, value)
	}
}

func TestKeyNamesOfVersion1(t *testing.T) {
	for actual, expected := range map[string]string{
		store.MemberPrefix: "/bitlark/nodes/member/", store.LeasePrefix: "/bitlark/nodes/lease/",
		activePrefix: "/bitlark/streams/", retiredPrefix: "/bitlark/retired/", digestPrefix: "/bitlark/keys/",
		revocationKey: "/bitlark/revocation", store.GenerationKey: "/bitlark/generation",
	} {
		if actual != expected {
			t.Errorf("etcd key = %q, expected %q", actual, expected)
		}
	}
}

func TestStreamRecordOfVersion1(t *testing.T) {
	checkEncoding(t, StreamRecord{
		Stream: "show", Retired: true, Epoch: 4, Owner: Holder{"a", 1<<64 - 1}, Backup: Holder{"b", 2},
		ReservedLimit: 2000, BitrateBps: 6_000_000, Live: true, BroadcastID: "run-2", EndedBroadcasts: []uint64{77}, FirstNumber: 18,
		Tail: EntryHeader{Section: Section{Epoch: 3, BroadcastID: "run-1", Index: 16, Info: segment.Info{
			Number: 17, PreviousNumber: 16, Discontinuity: true, DiscontinuityCount: 1,
			Duration: 2 * time.Second, ContentType: "video/mp2t", Size: 1500, Digest: segment.Digest{0: 1, 31: 255},
		}}},
		ExpiredThrough: 5, Ranges: []EpochRange{{Epoch: 3, First: 6, Last: 17, Unresolved: true}}, FormerHolders: []cluster.NodeID{"c"},
	}, `{"version":1,"value":{"stream":"show","retired":true,"epoch":4,
		"owner":{"id":"a","boot_id":18446744073709551615},"backup":{"id":"b","boot_id":2},
		"ceiling":2000,"bitrate_bps":6000000,"live":true,"broadcast_id":"run-2","ended_broadcasts":[77],"first_number":18,
		"tail":{"Number":17,"PreviousNumber":16,"Discontinuity":true,"DiscontinuityCount":1,"Duration":2000000000,
			"ContentType":"video/mp2t","Size":1500,"Digest":[1,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,0,255],
			"Epoch":3,"BroadcastID":"run-1","Index":16},
		"expired_through":5,"ranges":[{"epoch":3,"first":6,"last":17,"unresolved":true}],"former_holders":["c"]}}`)
}

func TestOtherValuesOfVersion1(t *testing.T) {
	checkEncoding(t, cluster.Member{
		ID: "a", Role: cluster.RoleServer, Region: "east", Coordinates: cluster.Coordinates{Latitude: 39.5, Longitude: -77.5}, BootID: 7,
		PublicURL: "https://a.example", PeerAddress: "a.example:7070", CapacityBps: 1_000_000_000, Draining: true,
	}, `{"version":1,"value":{"id":"a","role":"server","region":"east","coordinates":{"latitude":39.5,"longitude":-77.5},"boot_id":7,
		"public_url":"https://a.example","peer_address":"a.example:7070","capacity_bps":1000000000,"draining":true}}`)
	checkEncoding(t, Generation{ID: "G", MinNumber: 9}, `{"version":1,"value":{"id":"G","number_floor":9}}`)
	checkEncoding(t, computeKeyDigest("abc"), `{"version":1,"value":"ungWv48Bz+pBQUDeXa4iI7ADYaOWF3qctBD/YfIAFa0="}`)
}

func TestFilesOfVersion1(t *testing.T) {
	for encoded, expected := range map[string]any{
		`{"generation":{"id":"G","number_floor":9},"revision":12}`: &Position{Generation: Generation{ID: "G", MinNumber: 9}, Revision: 12},
		`{"version":1,"created_at":"2027-01-02T03:04:05Z","key_digests":{"show":"AQI="}}`: &Backup{
			Version: 1, CreatedAt: time.Date(2027, time.January, 2, 3, 4, 5, 0, time.UTC), KeyDigests: map[string][]byte{"show": {1, 2}},
		},
	} {
		actual := reflect.New(reflect.TypeOf(expected).Elem()).Interface()
		if err := json.Unmarshal([]byte(encoded), actual); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("decoded %s = %+v, %v; expected %+v", encoded, actual, err, expected)
		}
	}
}

func TestAnotherVersionIsRefused(t *testing.T) {
	if _, err := store.DecodeValue[string](nil, []byte(`{"version":2,"value":"show"}`)); err == nil {
		t.Error("a value of version 2 was decoded, expected an error")
	}
}
