package metadata_test

import (
	"errors"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

// collector runs garbage collections at a time that it advances itself.
type collector struct {
	client *metadata.Client
	now    time.Time
}

func (c *collector) collectAfterDays(t *testing.T, dayCounts ...int) {
	t.Helper()
	for _, dayCount := range dayCounts {
		c.now = c.now.Add(time.Duration(dayCount) * 24 * time.Hour)
		requireSuccess(t, c.client.CollectGarbage(t.Context(), c.now))
	}
}

func checkKeyCounts(t *testing.T, h *replayHarness, expectedCounts map[string]int64) {
	t.Helper()
	for prefix, expected := range expectedCounts {
		stored, err := h.direct.Get(t.Context(), "/bitlark/"+prefix, clientv3.WithPrefix(), clientv3.WithCountOnly())
		if requireSuccess(t, err); stored.Count != expected {
			t.Errorf("key count of %s = %d, expected %d", prefix, stored.Count, expected)
		}
	}
}

func waitForMemberState(t *testing.T, client *metadata.Client, isRegistered bool) {
	t.Helper()
	testwait.WaitUntil(t, time.Minute, func() error {
		if member, found := client.GetRoster().GetMember("b"); member.Live || found != isRegistered {
			return errors.New("the roster has an earlier state of server b")
		}
		return nil
	})
}

func TestGarbageCollectionKeepsTheProtectionAgainstLateWrites(t *testing.T) {
	t.Parallel()
	h, commands := newReplayHarness(t), listStreamCommands()
	client, _ := h.startNode("a", metadata.Position{})
	stopped, stop := h.startNode("b", metadata.Position{})
	stop()
	waitForMemberState(t, client, true)
	conflict, _ := errors.AsType[*api.Problem](client.DeleteRaid(api.WithCommand(t.Context(), api.Command{IfVersion: "unknown"}), "s"))
	h.withholdWrite(func() error { return commands["raid"](t.Context(), client, "s") })
	requireSuccess(t, commands["cancel"](t.Context(), client, "s"))

	garbage := collector{client, time.Now()}
	garbage.collectAfterDays(t, 0, 29)
	checkKeyCounts(t, h, map[string]int64{"commands/": 1, "writers/": 2})
	requireSuccess(t, commands["cancel"](t.Context(), client, "recent"))
	garbage.collectAfterDays(t, 1)
	checkKeyCounts(t, h, map[string]int64{"commands/s": 0, "commands/recent": 1, "writers/": 2}) // Server b may still prove a rollback.
	h.checkReplay("the collection of a command log")
	if client.DeleteRaid(api.WithCommand(t.Context(), api.Command{IfVersion: conflict.Version}), "s") == nil {
		t.Errorf("a call with the version %q from before the collected commands was applied, expected a conflict", conflict.Version)
	}

	requireSuccess(t, client.RemoveMember(t.Context(), "b"))
	waitForMemberState(t, client, false)
	garbage.collectAfterDays(t, 30, 30)
	checkKeyCounts(t, h, map[string]int64{"commands/": 0, "removals/": 0, "writers/": 1})
	h.checkReplay("the collection of a removal")
	returned, _ := h.startNode("b", stopped.GetPosition())
	_, err := returned.GetStream(t.Context(), "s")
	requireSuccess(t, err)
}
