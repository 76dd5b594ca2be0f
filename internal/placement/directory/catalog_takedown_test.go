package directory

import (
	"slices"
	"testing"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
)

func TestRecordFromBeforeATakedownIsNotListed(t *testing.T) {
	var service Service
	service.recordTakedowns(map[string]metadata.Takedown{"banned": {Epoch: 3}, "reinstated": {Epoch: 3}})
	for stream, epoch := range map[string]uint64{"banned": 2, "reinstated": 4} {
		service.locations.Store(stream, &cluster.StreamLocation{Stream: stream, Epoch: epoch, Live: true})
	}
	if actual, expected := service.ListLiveStreams(), []string{"reinstated"}; !slices.Equal(actual, expected) {
		t.Errorf("live streams = %q, expected %q", actual, expected)
	}
}
