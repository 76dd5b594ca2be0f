package metadata_test

import (
	"errors"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

func TestReadReportsAFullEtcd(t *testing.T) {
	t.Parallel()
	client := metadatatest.StartEtcd(t, 1).StartClient(t, newMember("a"))
	swapRecord(t, client, metadata.StreamRecord{Stream: "s"})
	if getRecord(t, client, "s").Store.IsReadOnly {
		t.Fatal("the record is read-only without an alarm")
	}
	requireSuccess(t, client.RaiseSpaceAlarm(t.Context()))
	testwait.WaitUntil(t, 10*time.Second, func() error {
		if !getRecord(t, client, "s").Store.IsReadOnly {
			return errors.New("the record is writable, expected it to be read-only")
		}
		return nil
	})
}
