package media

import (
	"testing"
	"time"
)

func TestBitrateFollowsMetadataAndRisesWithTheInput(t *testing.T) {
	var estimator BitrateEstimator
	estimator.DeclareBitrate(2e6)
	if actual := estimator.AddSegment(600e3, 2*time.Second); actual != 2.2e6 {
		t.Errorf("bitrate after an initial burst = %d, expected 110%% of the metadata", actual)
	}
	if actual := estimator.AddSegment(4e6, 8*time.Second); actual != 4.4e6 {
		t.Errorf("bitrate after 8 s at 4 Mbit/s = %d, expected 110%% of that", actual)
	}
}

func TestUndeclaredBitrateStaysNearTheRateOfItsParts(t *testing.T) {
	const rateBps, partSize = 4e6, 250e3
	for _, partCount := range []int{4, 16} {
		var estimator BitrateEstimator
		for index := range partCount {
			actual := estimator.AddPart(partSize, 500*time.Millisecond, index == partCount-1)
			if actual < rateBps/4 || index >= 2 && actual < rateBps/2 || actual > rateBps*BitrateMargin {
				t.Errorf("bitrate with part %d of %d = %d, expected it near %v", index, partCount, actual, rateBps)
			}
		}
	}
}
