package requestbody

import (
	"errors"
	"testing"

	"bitlark.example/bitlark/internal/metadata"
)

func TestOneStreamHoldsAtMostHalfOfTheHeldMemory(t *testing.T) {
	budget := NewBudget(minBodyLimitBytes)
	var uploads []*Upload
	for _, test := range []struct {
		stream      string
		keyErr      error
		expectedMiB int
	}{
		{"a", nil, 254}, {"a", metadata.ErrIssuedKeyUnverified, 0}, {"b", metadata.ErrIssuedKeyUnverified, 127}, {"c", nil, 63}, {"d", nil, 63},
		{"e", nil, 1}, {"a", errors.New("no answer"), 63}, {"b", errors.New("no answer"), 63}, {"c", errors.New("no answer"), 1},
	} {
		heldMiB := 0
		for ; ; heldMiB++ {
			upload := budget.BeginCheckedUpload(test.stream, "key", test.keyErr)
			if upload.ReserveBytes(1<<20) != nil || !upload.HoldBody() {
				upload.Close()
				break
			}
			uploads = append(uploads, upload)
		}
		if heldMiB != test.expectedMiB {
			t.Errorf("stream %s with the key error %v holds %d MiB, expected %d", test.stream, test.keyErr, heldMiB, test.expectedMiB)
		}
	}
	for _, upload := range uploads {
		upload.Close()
	}
	for _, released := range []pool{budget.verified, budget.issued, budget.unverified} {
		if released.usedBytes != 0 || released.held.usedBytes != 0 || len(released.accounts)+len(released.held.bytesByAccount) != 0 {
			t.Errorf("pool = %+v, expected it empty", released)
		}
	}
}
