package metadata_test

import (
	"context"
	"errors"
	"testing"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
	"bitlark.example/bitlark/internal/transport/credentials"
)

func TestIssuedKeyIsRecognizedWithoutEtcd(t *testing.T) {
	etcd := metadatatest.StartEtcd(t, 1)
	startClient := func(id cluster.NodeID, secrets ...[]byte) *metadata.Client {
		options := etcd.NewOptions(t, cluster.Member{ID: id, Role: cluster.RoleServer, Region: "eu"})
		options.Secrets = credentials.Secrets(secrets)
		return metadatatest.StartClient(t, options)
	}
	issuer, verifier := startClient("issuer", []byte("old")), startClient("verifier", []byte("new"), []byte("old"))
	key := rotateKey(t, issuer, "show")
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	for _, test := range []struct {
		stream, key string
		isIssued    bool
	}{{"show", key, true}, {"other", key, false}, {"show", "0" + key[1:], false}, {"show", "abc", false}} {
		if err := verifier.VerifyKey(canceled, test.stream, test.key); err == nil || errors.Is(err, metadata.ErrIssuedKeyUnverified) != test.isIssued {
			t.Errorf("VerifyKey(%q, %q) = %v, expected an error with an issued key = %v", test.stream, test.key, err, test.isIssued)
		}
	}
	requireSuccess(t, verifier.VerifyKey(t.Context(), "show", key))
}
