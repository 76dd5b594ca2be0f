package cluster

import (
	"strings"
	"testing"
)

func TestGetLinkMergesDeclarations(t *testing.T) {
	roster := NewRoster([]Member{
		{ID: "a1", Role: RoleDirectory, Region: "a", Links: "*=100 b=500:7"},
		{ID: "a2", Role: RoleDirectory, Region: "a", Links: "*=200 d=0"},
		{ID: "b1", Role: RoleDirectory, Region: "b", Links: "a=400:3"},
		{ID: "c1", Role: RoleDirectory, Region: "c"},
		{ID: "d1", Role: RoleDirectory, Region: "d"},
	})
	const defaultCost = 2 // All regions have the same position.
	for _, test := range []struct {
		first, second string
		capacityMbps  int64
		cost          float64
	}{{"a", "b", 400, 7}, {"a", "c", 100, defaultCost}, {"a", "d", 0, defaultCost}, {"b", "c", 0, defaultCost}} {
		expected := Link{CapacityBps: test.capacityMbps * 1e6, Cost: test.cost, RoundTrip: baseRoundTrip}
		if forward, backward := roster.GetLink(test.first, test.second), roster.GetLink(test.second, test.first); forward != expected || backward != expected {
			t.Errorf("link between %s and %s = %+v and %+v, expected %+v", test.first, test.second, forward, backward, expected)
		}
	}
}

func TestParseLinksRejectsInvalidItems(t *testing.T) {
	for _, text := range []string{"a", "=1", "a=", "a=-1", "a=NaN", "a=1e30", "a=10G", "a=1:", "a=1:0", "a=1:Inf", "a=1:2:3", "a=1 a=2"} {
		if links, err := ParseLinks(strings.Fields(text)); err == nil {
			t.Errorf("ParseLinks(%q) = %v, expected an error", text, links)
		}
	}
}

func FuzzParseLinks(f *testing.F) {
	f.Add("*=100 b=0.5:7")
	f.Fuzz(func(t *testing.T, text string) {
		links, _ := ParseLinks(strings.Fields(text))
		for region, link := range links {
			if region == "" || link.CapacityBps < 0 || !(link.Cost >= 0 && link.Cost <= maxLinkCost) {
				t.Fatalf("ParseLinks(%q) has %+v for region %q, expected a name and values within the limits", text, link, region)
			}
		}
	})
}
