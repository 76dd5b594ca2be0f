package hlsupload

import (
	"testing"

	"bitlark.example/bitlark/internal/testkit/timingtest"
	"bitlark.example/bitlark/internal/timeouts"
)

func TestTimingsKeepTheirInequalities(t *testing.T) {
	timingtest.CheckInequalities(t, map[string]timingtest.Inequality{
		"an arriving predecessor gets more time than an absent one": {Shorter: reorderTimeout, Longer: arrivalTimeout},
		"a file is listed as blocked before its successor gives up": {Shorter: blockedDelay + timeouts.PathAllowance, Longer: reorderTimeout},
		"a later run has time to start its broadcast":               {Shorter: maxRunDelay + keyCheckTimeout, Longer: saveTimeout},
	})
}
