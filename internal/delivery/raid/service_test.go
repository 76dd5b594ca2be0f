package raid

import (
	"maps"
	"slices"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/timeouts"
)

func TestTargetsFollowOnlyLaterRaids(t *testing.T) {
	now := time.Now()
	raids := map[string]api.Raid{
		"a":       {To: "b", SwitchAt: now.Add(time.Second)},
		"b":       {To: "c", SwitchAt: now.Add(2 * time.Second)},
		"c":       {To: "a", SwitchAt: now.Add(2 * time.Second)},
		"expired": {To: "a", SwitchAt: now.Add(-timeouts.RaidLinger)},
	}
	for source, expected := range map[string][]string{"a": {"b", "c"}, "c": {"a"}, "expired": nil, "other": nil} {
		targets := listTargets(raids, func(stream string) bool { return stream == source }, now)
		if actual := slices.Sorted(maps.Keys(targets)); !slices.Equal(actual, expected) {
			t.Errorf("targets of %s = %v, expected %v", source, actual, expected)
		}
	}
}
