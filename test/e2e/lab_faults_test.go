package e2e

import (
	"bytes"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/lab/history"
	"bitlark.example/bitlark/internal/lab/runner/result"
	"bitlark.example/bitlark/internal/testkit/testcluster"
)

// These tests are short versions of workloads/faults. The lab exits 1 on any violated promise.

// runFaultsDuringRaid adds events to a raid on the smallest stream that lasts for the whole run.
func runFaultsDuringRaid(t *testing.T, duration time.Duration, events ...string) *result.Outcome {
	t.Helper()
	raid := "at: 0s, type: raid, to: {rank: 4}, viewers: 60, over: " + (duration - 4*time.Second).String()
	outcome := newLabRun(t, duration, "", append([]string{raid}, events...)...).runWorkload()
	checkAllServed(t, "raid join", outcome.Report.RaidJoin)
	return outcome
}

func checkViewersWereReleased(t *testing.T, outcome *result.Outcome) {
	t.Helper()
	if outcome.Report.MovedViewerCount == 0 && len(outcome.Details.AdmittedRefusalCounts) == 0 {
		t.Error("no viewer was redirected or refused, expected the servers that were cut off to give up their viewers")
	}
}

func TestLabKeepsPromisesWhileNodesAreKilledAndPaused(t *testing.T) {
	outcome := runFaultsDuringRaid(t, 34*time.Second,
		"at: 2s, type: pause, target: {role: ingest_owner, of: {rank: 4}}, for: 10s",
		"at: 4s, type: kill, target: {role: directory, region: 0, count: 1}, restart_after: 5s",
		"at: 14s, type: kill, target: {role: ingest_backup, of: {rank: 4}}, restart_after: 2s, wipe_disk: true",
		"at: 21s, type: pause, target: {role: replica_source, of: {rank: 4}}, for: 5s",
		"at: 29s, type: kill, target: {role: full_server}",
	)
	checkAllServed(t, "displaced resume", outcome.Report.DisplacedResume)
	checkAllServed(t, "failover acknowledgement", outcome.Report.FailoverAcknowledgement)
}

// Each role gets the fault that it does not get in TestLabKeepsPromisesWhileNodesAreKilledAndPaused.
// The pauses of 13 s outlast the etcd lease.
func TestLabKeepsPromisesWhileTheOtherRolesAreKilledAndPaused(t *testing.T) {
	outcome := runFaultsDuringRaid(t, 34*time.Second,
		"at: 2s, type: kill, target: {role: ingest_owner, of: {rank: 4}}, restart_after: 2s",
		"at: 3s, type: pause, target: {role: directory, region: 0, count: 1}, for: 13s",
		"at: 8s, type: pause, target: {role: ingest_backup, of: {rank: 4}}, for: 4s",
		"at: 14s, type: kill, target: {role: replica_source, of: {rank: 4}}, restart_after: 2s",
		"at: 19s, type: pause, target: {role: full_server}, for: 13s",
	)
	checkAllServed(t, "displaced resume", outcome.Report.DisplacedResume)
}

func TestLabKeepsPromisesDuringPartitions(t *testing.T) {
	outcome := runFaultsDuringRaid(t, 34*time.Second,
		"at: 1s, type: partition, target: {role: ingest_owner, of: {rank: 4}}, for: 8s, direction: outbound",
		"at: 11s, type: partition, target: {role: full_server}, for: 8s, direction: inbound",
		"at: 22s, type: partition, target: {region: 2}, for: 8s",
		"at: 22s, type: link_delay, regions: [0, 1], rtt: 100ms, for: 8s",
	)
	checkViewersWereReleased(t, outcome)
}

func TestLabKeepsPromisesWhileAServerIsCutOffAndRegionsAreCutOneWay(t *testing.T) {
	outcome := runFaultsDuringRaid(t, 34*time.Second,
		"at: 1s, type: partition, target: {role: full_server}, for: 8s",
		"at: 11s, type: partition, target: {region: 1}, for: 8s, direction: outbound",
		"at: 22s, type: partition, target: {region: 2}, for: 8s, direction: inbound",
	)
	checkViewersWereReleased(t, outcome)
}

func TestLabKeepsPromisesUnderRandomFaults(t *testing.T) {
	outcome := newLabRun(t, 40*time.Second, "").runWorkload("--random-faults", "1s")
	if actual := len(outcome.Details.Faults); actual < 2 {
		t.Errorf("the seed gave %d faults on nodes, expected at least 2", actual)
	}
}

func TestLabViewersDoNotNoticeTheLossOfEtcdAndDirectories(t *testing.T) {
	outcome := runFaultsDuringRaid(t, 14*time.Second,
		"at: 1s, type: kill, target: {role: metadata}",
		"at: 4s, type: kill, target: {role: directory, region: 0}",
	)
	if verdict := outcome.Details.History; len(verdict.ExcusedCounts) > 0 {
		t.Errorf("admitted viewers noticed the faults: %v", verdict.ExcusedCounts)
	}
	checkAllServed(t, "upload acknowledgement", outcome.Report.UploadAcknowledgement)
}

func TestLabKeepsPromisesAcrossARestartOfEveryNode(t *testing.T) {
	runFaultsDuringRaid(t, 24*time.Second, "at: 2s, type: kill, target: {role: host}, restart_after: 1s")
}

func TestLabDropsNoViewerInOverload(t *testing.T) {
	figures := newLabRun(t, 16*time.Second, "slow_viewer_share: 0.05", "at: 1s, type: raid, to: {rank: 4}, viewers: 540, over: 10s").runWorkload().Report
	if figures.RefusedRaidJoinCount == 0 || figures.SlowViewerSkippedSegmentCount == 0 {
		t.Errorf("%d joins were refused and slow viewers skipped %d segments, expected some of each",
			figures.RefusedRaidJoinCount, figures.SlowViewerSkippedSegmentCount)
	}
}

func TestLabReportsADropDuringADirectoryOutage(t *testing.T) {
	run := newLabRun(t, 4*time.Second, "", "at: 1s, type: kill, target: {role: directory, region: 0}, restart_after: 2s")
	faultAt := run.runWorkload().Details.FaultIntervals[0].Start

	var log bytes.Buffer
	recorder := history.NewRecorder(history.Options{Log: &log})
	viewer := recorder.NewViewer(history.ViewerInfo{ID: 1})
	for index, exchange := range []history.Exchange{{Status: http.StatusOK, Number: 1}, {Status: http.StatusServiceUnavailable, HasRetryHint: true}} {
		at := faultAt.Add(time.Duration(index) * time.Second)
		exchange.Stream, exchange.Host, exchange.Timing = "planted", "healthy:1", history.Timing{SentAt: at, HeadersAt: at, FinishedAt: at}
		viewer.RecordExchange(exchange)
	}
	if err := errors.Join(recorder.FlushLog(), os.WriteFile(filepath.Join(run.directory, "planted.jsonl"), log.Bytes(), 0o600)); err != nil {
		t.Fatal(err)
	}
	command, output := run.startCommand("check", "--report", "report.json", "planted.jsonl")
	if err := command.Wait(); err == nil || !strings.Contains(output.String(), "VIOLATED: 1 x overload/dropped") {
		t.Errorf("check = %v, expected one dropped viewer:\n%s", err, output)
	}
}

func TestLabReadmitsDisplacedViewersWhenTheirServerReturnsToAFullCluster(t *testing.T) {
	run := newLabRun(t, 28*time.Second, "",
		"at: 0s, type: raid, to: {rank: 4}, viewers: 600, over: 3s",
		"at: 6s, type: kill, target: {role: full_server}, restart_after: 8s",
	)
	// With the race detector, 600 joins in 3 s make the load generator late on three cores, which invalidates
	// the run. TestLabDropsNoViewerInOverload fills a cluster with it.
	run.executable = testcluster.BuildUninstrumented(t, "bitlark-lab")
	outcome := run.runWorkload()
	if len(outcome.Details.AdmittedRefusalCounts) == 0 {
		t.Error("no displaced viewer was refused, expected a full cluster")
	}
	checkAllServed(t, "displaced resume", outcome.Report.DisplacedResume)
}
