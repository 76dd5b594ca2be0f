package cluster_test

import (
	"reflect"
	"testing"

	"bitlark.example/bitlark/internal/cluster"
)

func TestRosterSortsAndCopiesItsMembers(t *testing.T) {
	a := cluster.Member{ID: "a", Role: cluster.RoleServer, Region: "east"}
	b := cluster.Member{ID: "b", Role: cluster.RoleServer, Region: "west"}
	c := cluster.Member{ID: "c", Role: cluster.RoleServer, Region: "east"}
	d := cluster.Member{ID: "d", Role: cluster.RoleDirectory, Region: "east"}
	members := []cluster.Member{d, c, a, b}
	roster := cluster.NewRoster(members)
	clear(members)
	for region, expected := range map[string][]cluster.Member{"east": {a, c}, "west": {b}, "north": nil, cluster.AllRegions: {a, b, c}} {
		if actual := roster.ListMembers(cluster.RoleServer, region); !reflect.DeepEqual(actual, expected) {
			t.Errorf("servers of region %q = %v, expected %v", region, actual, expected)
		}
	}
	for id, expected := range map[cluster.NodeID]cluster.Member{"a": a, "b": b, "c": c, "d": d, "unknown": {}} {
		if actual, found := roster.GetMember(id); found != (expected.ID == id) || !reflect.DeepEqual(actual, expected) {
			t.Errorf("GetMember(%q) = %v, %v; expected %v", id, actual, found, expected)
		}
	}
}
