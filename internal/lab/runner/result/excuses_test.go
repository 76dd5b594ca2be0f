package result

import (
	"reflect"
	"testing"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/lab/runner/plan"
	"bitlark.example/bitlark/internal/lab/runner/plan/plantest"
)

func TestFaultTouchesOnlyWhatDependsOnItsNodes(t *testing.T) {
	p := plantest.NewPlan(t, "at: 5s, type: kill, target: {role: server, count: 1}")
	const owner, backup, relay, leaf, sibling = "server-ashburn-0", "server-ashburn-1", "server-chicago-0", "server-chicago-1", "server-san-jose-0"
	snapshot, everyStream := make(Snapshot), make(map[string][]string)
	for _, stream := range p.Scenario.Streams {
		snapshot[stream.Name], everyStream[stream.Name] = Placement{Owner: owner, Backup: backup}, nil
	}
	replicated, unknown := p.Scenario.Streams[0].Name, p.Scenario.Streams[1].Name
	snapshot[replicated] = Placement{Owner: owner, Backup: backup, Sources: map[string]string{relay: owner, leaf: relay, sibling: backup}}
	delete(snapshot, unknown)
	delete(everyStream, unknown)
	siblingHost := p.ListNodes(func(node plan.Node) bool { return node.ID == sibling })[0].GetAddress(plan.PortPublic)

	for victim, expected := range map[cluster.NodeID]map[string][]string{
		backup:                everyStream,
		relay:                 {replicated: {siblingHost}},
		"directory-ashburn-0": {},
	} {
		merger := NewMerger(p)
		merger.addFault(Fault{Snapshot: snapshot})
		merger.addFault(Fault{Nodes: []cluster.NodeID{victim}})
		if actual := merger.listCheckedFaults(nil)[0]; !reflect.DeepEqual(actual.Streams, expected) || len(actual.Hosts) != 1 ||
			actual.UnknownStreams[unknown] != (len(expected) > 0) {
			t.Errorf("kill of %s = %+v, expected one host and the streams %v", victim, actual, expected)
		}
	}
}

func TestMergedSnapshotKeepsThePlacementWithSources(t *testing.T) {
	beforeFault := Snapshot{"news": {Owner: "owner", Backup: "backup", Sources: map[string]string{"relay": "owner"}}}
	afterFault := Snapshot{"news": {Owner: "owner", Backup: "backup"}}
	for _, snapshots := range [][]Snapshot{{beforeFault, afterFault}, {afterFault, beforeFault}} {
		merger := NewMerger(plantest.NewPlan(t))
		for _, snapshot := range snapshots {
			merger.addFault(Fault{Snapshot: snapshot})
		}
		if actual := merger.sum.Faults[0].Snapshot; !reflect.DeepEqual(actual, beforeFault) {
			t.Errorf("merge of %v = %v, expected %v", snapshots, actual, beforeFault)
		}
	}
}
