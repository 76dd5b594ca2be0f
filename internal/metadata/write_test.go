package metadata_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/metadata/metadatatest"
	"bitlark.example/bitlark/internal/metadata/store"
	"bitlark.example/bitlark/internal/streamlog/ownership"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

type streamCommand func(ctx context.Context, client *metadata.Client, stream string) error

func listStreamCommands() map[string]streamCommand {
	return map[string]streamCommand{
		"key": func(ctx context.Context, client *metadata.Client, stream string) error {
			_, err := client.RotateKey(ctx, stream)
			return err
		},
		"takedown": func(ctx context.Context, client *metadata.Client, stream string) error {
			return client.TakeDownStream(ctx, stream, ownership.BuildTakedownRecord)
		},
		"access": func(ctx context.Context, client *metadata.Client, stream string) error {
			return client.SetStreamAccess(ctx, stream, true)
		},
		"raid": func(ctx context.Context, client *metadata.Client, stream string) error {
			return client.StoreRaid(ctx, stream, api.Raid{To: "target"}, time.Hour)
		},
		"cancel": func(ctx context.Context, client *metadata.Client, stream string) error {
			return client.DeleteRaid(ctx, stream)
		},
	}
}

func TestLateCopiesOfAllWritesChangeNothing(t *testing.T) {
	t.Parallel()
	for _, repeats := range []bool{false, true} {
		t.Run(fmt.Sprint("each write is repeated at once: ", repeats), func(t *testing.T) {
			t.Parallel()
			h := newReplayHarness(t)
			h.repeats.Store(repeats)
			client, stop := h.startNode("a", metadata.Position{})
			writeStreams(t, h, client)
			writeEvents(t, h, client)
			writeMembers(t, h, client)
			(&collector{client, time.Now()}).collectAfterDays(t, 0, 30)
			h.checkReplay("a garbage collection")
			_ = store.RaiseColdStartMinimum(t.Context(), clientv3.NewKVFromKVClient(h.wrapKV(clientv3.RetryKVClient(h.direct)), nil), time.Now()) // With repeats, the applied write fails.
			h.checkReplay("a cold start")
			writeUptime(t, h)
			stop()
			writeRestores(t, h, client.GetPosition())
			checkAllKeysWereWritten(t, h)
		})
	}
}

func writeStreams(t *testing.T, h *replayHarness, client *metadata.Client) {
	commands := listStreamCommands()
	commands["confirm"] = func(ctx context.Context, client *metadata.Client, stream string) error {
		revocation, err := client.ReadRevocation(ctx, stream)
		return errors.Join(err, client.ConfirmTakedown(ctx, revocation))
	}
	for _, step := range strings.Fields("key swap access cancel raid cancel raid raid key takedown confirm key swap retire swap access takedown takedown key") {
		if command := commands[step]; command != nil {
			requireSuccess(t, command(t.Context(), client, "s"))
		} else {
			record, err := client.GetStream(t.Context(), "s")
			requireSuccess(t, err)
			record.Retired, record.Epoch, record.Owner.ID = step == "retire", record.Epoch+1, "a"
			swapRecord(t, client, record)
		}
		h.checkReplay(step)
	}
	for range 2 {
		requireSuccess(t, client.PublishWindows(t.Context(), []string{"s"}, time.Hour))
		h.checkReplay("the publication of a window")
		encoder, err := client.GetEncoder(t.Context(), "s")
		requireSuccess(t, err)
		encoder.RunName++
		returnedEncoder, err := client.SwapEncoder(t.Context(), "s", encoder)
		requireSuccess(t, err)
		h.checkReplay("a swap of the encoder")
		swapped, err := client.GetEncoder(t.Context(), "s")
		requireSuccess(t, err)
		if swapped.Revision <= encoder.Revision || swapped.RunName != encoder.RunName || !reflect.DeepEqual(returnedEncoder, swapped) {
			t.Errorf("SwapEncoder returned %+v and GetEncoder %+v, expected the successor of %+v", returnedEncoder, swapped, encoder)
		}
		encoder.RunName = 0
		returnedEncoder, err = client.SwapEncoder(t.Context(), "s", encoder)
		if err != nil || !reflect.DeepEqual(returnedEncoder, swapped) {
			t.Errorf("SwapEncoder at an outdated revision returned %+v and %v, expected %+v", returnedEncoder, err, swapped)
		}
		h.checkReplay("a conflicting swap of the encoder")
	}
}

func writeMembers(t *testing.T, h *replayHarness, client *metadata.Client) {
	for range 2 {
		other, stop := h.startNode("b", metadata.Position{})
		other.SetPrivacy(cluster.PrivacySettings{Patterns: "paid-*"}, "")
		other.SetDraining()
		testwait.WaitUntil(t, time.Minute, func() error {
			if member, _ := other.GetRoster().GetMember("b"); !member.Draining {
				return errors.New("member b is not draining")
			}
			return nil
		})
		h.checkReplay("a registration")
		stop()
		h.checkReplay("a stop")
		requireSuccess(t, client.RemoveMember(t.Context(), "b"))
		h.checkReplay("a removal")
	}
	// The predecessor keeps its lease, so only the removal can stop a copy of its first registration.
	predecessor := h.etcd.NewOptions(t, newMember("c"))
	first, err := metadata.NewClient(predecessor)
	requireSuccess(t, err)
	first.WrapKV(h.wrapKV)
	ctx, cancel := context.WithCancel(t.Context())
	go func() { _ = first.WaitForRegistration(ctx); cancel() }()
	requireSuccess(t, first.Run(ctx))
	h.lastBootID += predecessor.Self.BootID
	_, stop := h.startNode("c", metadata.Position{})
	stop()
	requireSuccess(t, client.RemoveMember(t.Context(), "c"))
	h.checkReplay("the removal of a successor")
}

func writeRestores(t *testing.T, h *replayHarness, position metadata.Position) {
	backup, err := h.maintenance.CreateBackup(t.Context(), time.Now())
	requireSuccess(t, err)
	backup.KeyDigests["lost"] = make([]byte, 32)
	position.Revision += 1000
	formerHolder, stop := h.startNode("a", position)
	h.checkReplay("a fence")
	for epoch := range uint64(2) {
		requireSuccess(t, formerHolder.RepublishRecords(t.Context(), []metadata.StreamRecord{{Stream: "held", Epoch: epoch + 1}}))
		formerHolder.GetKeyTable().MergeEntries(metadata.KeyEntries{"removed": {Takedown: metadata.Takedown{Epoch: epoch + 1}}})
		requireSuccess(t, formerHolder.RepublishKeys(t.Context()))
		h.checkReplay("a write-back")
	}
	stop()
	for _, step := range []string{"the restore of a fenced etcd", "the restore of an intact etcd"} {
		request := func() error { return h.maintenance.RequestRestore(t.Context(), time.Now(), backup) }
		h.withholdWrite(request)
		requireSuccess(t, request())
		h.retained = metadata.RetainedHistory{Servers: []cluster.NodeID{"a", "former"}, Ends: []metadata.EndedBroadcast{{Stream: "held", Hash: 7}}}
		client, stop := h.startNode("a", position)
		requireSuccess(t, client.ReportRecords(t.Context()))
		stop()
		requireSuccess(t, h.maintenance.RemoveFormerServers(t.Context(), "former"))
		_, err := h.maintenance.FinishRestore(t.Context())
		requireSuccess(t, err)
		h.checkReplay(step)
		client, stop = h.startNode("a", position)
		for _, stream := range []string{"lost", "removed"} {
			requireSuccess(t, listStreamCommands()["takedown"](t.Context(), client, stream))
		}
		record, err := client.GetStream(t.Context(), "held")
		requireSuccess(t, err)
		swapRecord(t, client, record)
		h.checkReplay("writes after " + step)
		if step == "the restore of an intact etcd" {
			writeRelays(t, h, client)
		}
		stop()
	}
}

func writeRelays(t *testing.T, h *replayHarness, client *metadata.Client) {
	direct := metadatatest.StartClient(t, h.etcd.NewOptions(t, newMember("unrecorded")))
	requireSuccess(t, direct.RegisterLargeFleet(t.Context()))
	for failedRevision := range int64(2) {
		if failedRevision != 0 {
			failedRevision = client.GetPosition().Revision
		}
		client.ClaimRelay(t.Context(), failedRevision)
		h.checkReplay("the claim of a relay")
	}
}

// checkAllKeysWereWritten fails if metadata, store or recovery defines a key that the recorded writes lack.
func checkAllKeysWereWritten(t *testing.T, h *replayHarness) {
	h.mu.Lock()
	defer h.mu.Unlock()
	var written []string
	for _, write := range h.writes {
		written = append(written, listWrittenKeys(write)...)
	}
	var paths []string
	for _, pattern := range []string{"*.go", "store/*.go", "../recovery/*.go"} {
		matches, err := filepath.Glob(pattern)
		requireSuccess(t, err)
		paths = append(paths, matches...)
	}
	definedCount := 0
	for _, path := range paths {
		source, err := os.ReadFile(path)
		requireSuccess(t, err)
		for _, match := range regexp.MustCompile(`KeyRoot \+ "([^"]+)"`).FindAllStringSubmatch(string(source), -1) {
			definedCount++
			if !slices.ContainsFunc(written, func(key string) bool { return strings.HasPrefix(key, "/bitlark/"+match[1]) }) {
				t.Errorf("no step of the test writes the key %q of %s", match[1], path)
			}
		}
	}
	if definedCount == 0 {
		t.Error("the source defines no key under KeyRoot")
	}
}

func TestFailedCommandCannotFollowALaterOne(t *testing.T) {
	t.Parallel()
	h := newReplayHarness(t)
	client, _ := h.startNode("a", metadata.Position{})
	for failedName, failed := range listStreamCommands() {
		for laterName, later := range listStreamCommands() {
			stream := failedName + "-" + laterName
			h.withholdWrite(func() error { return failed(t.Context(), client, stream) })
			requireSuccess(t, later(t.Context(), client, stream))
			h.checkReplay(stream)
		}
	}
}

func TestNoRaidFollowsATakedown(t *testing.T) {
	t.Parallel()
	client, commands := metadatatest.StartEtcd(t, 1).StartClient(t, newMember("a")), listStreamCommands()
	requireSuccess(t, commands["takedown"](t.Context(), client, "s"))
	err := commands["raid"](t.Context(), client, "s")
	if problem, isProblem := errors.AsType[*api.Problem](err); !isProblem || problem.Type != api.ProblemStreamOffline {
		t.Errorf("raid after a takedown = %v, expected %s", err, api.ProblemStreamOffline)
	}
}
