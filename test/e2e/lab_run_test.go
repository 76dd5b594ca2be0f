package e2e

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/lab/report"
	"bitlark.example/bitlark/internal/lab/runner/plan/plantest"
	"bitlark.example/bitlark/internal/lab/runner/result"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

// labRun is a workload file, and a directory for everything that runs of it write.
type labRun struct {
	t          *testing.T
	directory  string
	executable string
}

func newLabRun(t *testing.T, duration time.Duration, background string, events ...string) *labRun {
	t.Helper()
	run := &labRun{t: t, directory: t.TempDir(), executable: testcluster.GetBinaryPath("bitlark-lab")}
	if err := os.WriteFile(filepath.Join(run.directory, "workload.yaml"), plantest.FormatWorkload(duration, background, events...), 0o600); err != nil {
		t.Fatal(err)
	}
	return run
}

// startCommand starts bitlark-lab in the run's directory. Its output is complete after Wait.
func (r *labRun) startCommand(arguments ...string) (*exec.Cmd, *bytes.Buffer) {
	r.t.Helper()
	output := &bytes.Buffer{}
	command := exec.CommandContext(r.t.Context(), r.executable, arguments...)
	command.Dir, command.Stdout, command.Stderr = r.directory, output, output
	command.Env = append(os.Environ(), "BITLARK_LAB_SECRET=secret-of-the-lab-tests")
	if err := command.Start(); err != nil {
		r.t.Fatal(err)
	}
	return command, output
}

func (r *labRun) runCommand(arguments ...string) string {
	r.t.Helper()
	command, output := r.startCommand(arguments...)
	if err := command.Wait(); err != nil {
		r.t.Fatalf("bitlark-lab %s: %v\n%s", strings.Join(arguments, " "), err, output)
	}
	r.t.Log(output)
	return output.String()
}

// runWorkload fails the test on a violated promise, a crashed process or a fault without a victim.
func (r *labRun) runWorkload(flags ...string) *result.Outcome {
	r.t.Helper()
	r.runCommand(append([]string{"run", "workload.yaml", "--data-dir", ".", "--report", "report.json"}, flags...)...)
	return r.readOutcome()
}

func (r *labRun) readOutcome() *result.Outcome {
	r.t.Helper()
	outcome, err := result.ReadOutcome(filepath.Join(r.directory, "report.json"))
	if err != nil {
		r.t.Fatal(err)
	}
	for _, reason := range outcome.Report.InvalidReasons {
		// A late load generator distorts times, which these tests do not assert. Overlapping faults prevent a snapshot.
		if !strings.Contains(reason, "behind its schedule") && !strings.Contains(reason, "its snapshot lacks") {
			r.t.Errorf("run is invalid: %s", reason)
		}
	}
	if checked := outcome.Details.History; checked.DeliveryCount == 0 || checked.FetchCount == 0 {
		r.t.Errorf("checked %d deliveries and %d fetches, expected some of each", checked.DeliveryCount, checked.FetchCount)
	}
	return outcome
}

func (r *labRun) listFiles(pattern string) []string {
	paths, _ := filepath.Glob(filepath.Join(r.directory, pattern)) // The patterns are well formed.
	return paths
}

func checkAllServed(t *testing.T, name string, percentiles report.Percentiles) {
	t.Helper()
	if percentiles.Count == 0 || percentiles.InfiniteCount > 0 {
		t.Errorf("%s has %d samples, %d of them infinite; expected only finite ones", name, percentiles.Count, percentiles.InfiniteCount)
	}
}

func TestLabRunsEveryLoadEventOnTwoHosts(t *testing.T) {
	run := newLabRun(t, 12*time.Second, "",
		"at: 1s, type: raid, to: {rank: 4}, viewers: 40, over: 4s",
		"at: 1s, type: lookups, stream: {rank: 4}, rate: 20, over: 4s",
		"at: 2s, type: broadcaster_restart, stream: {rank: 2}, gap: 5s",
		"at: 6s, type: raid, from: {rank: 1}, to: {rank: 3}, viewers: 10, over: 1s",
		"at: 7s, type: leave, stream: {rank: 4}, share: 0.8, over: 2s",
	)
	subnet := fmt.Sprintf("127.%d.%d.", 1+rand.N(254), rand.N(256))
	startAt := strconv.FormatInt(time.Now().Add(15*time.Second).Unix(), 10)
	listArguments := func(host string) []string {
		return []string{
			"run", "workload.yaml", "--data-dir", ".", "--log-dir", "logs", "--record-history", "--result", "result-" + host,
			"--hosts", subnet + "1," + subnet + "2", "--host-index", host, "--start-at", startAt, "--hls-share", "0.1",
			"--profile-stride", "2",
		}
	}
	second, secondOutput := run.startCommand(listArguments("1")...)
	run.runCommand(listArguments("0")...)
	if err := second.Wait(); err != nil {
		t.Fatalf("second host: %v\n%s", err, secondOutput)
	}
	run.runCommand("merge", "result-0", "result-1", "--report", "report.json", "--table", "table.md")
	table, err := os.ReadFile(filepath.Join(run.directory, "table.md"))
	for _, expected := range []string{
		"| fleet start | start | 2 |", "| 1 s raid+lookups | raid join | 2 |", "| 1 s raid+lookups | raid join | 40 |",
		"| metadata | etcd |", "| server | delivery |", "| server | save |", "| server | proofs |", "| worker | handshakes |",
	} {
		if !strings.Contains(string(table), expected) {
			t.Errorf("table lacks %q (read error: %v):\n%s", expected, err, table)
		}
	}

	outcome := run.readOutcome()
	figures := outcome.Report
	checkAllServed(t, "raid join", figures.RaidJoin)
	if figures.RaidJoin.Count != 50 || figures.Lookup.Count != 80 {
		t.Errorf("report has %d raid joins and %d lookups, expected 50 and 80", figures.RaidJoin.Count, figures.Lookup.Count)
	}
	first, peak, last := figures.Series[0], figures.Series[5], figures.Series[11]
	if peak.RaidViewerCount < first.RaidViewerCount+25 || last.RaidViewerCount > peak.RaidViewerCount/2 {
		t.Errorf("raid stream has %d, %d and %d viewers, expected a rise and a fall", first.RaidViewerCount, peak.RaidViewerCount, last.RaidViewerCount)
	}
	if peak.ViewerCount < 80 || peak.ReplicaCount < 8 || peak.BusiestServerShare == 0 || figures.CopyBytesPerDeliveredByte == 0 {
		t.Errorf("server telemetry is incomplete: %+v, copy ratio %v", peak.ClusterSample, figures.CopyBytesPerDeliveredByte)
	}
	if stages := outcome.Details.RaidJoins.MeanStages; figures.Transport != "tls" || stages["handshake"] < 10 || stages["playlist"] == 0 || stages["body"] < 60 {
		t.Errorf("raid joins over %s have stages %v, expected TLS handshakes, playlists and full-size bodies", figures.Transport, stages)
	}
	checkAllServed(t, "lag from the encoder", figures.EncodedToDelivered)
	for _, host := range outcome.Details.Hosts {
		checkAllServed(t, "raid join of a host's viewers", host.RaidJoins.OfViewers)
	}

	replayed := run.runCommand(append([]string{"check", "--report", "report.json"}, run.listFiles("logs/*.history.jsonl")...)...)
	if expected := fmt.Sprintf("0 violations in %d deliveries", outcome.Details.History.DeliveryCount); !strings.Contains(replayed, expected) {
		t.Errorf("check printed %q, expected %q", replayed, expected)
	}
	if remaining := run.listFiles("bitlark-lab-*"); len(remaining) > 0 {
		t.Errorf("data directories %q remain after the run", remaining)
	}
}

func TestLabViewersFollowAnnouncedRaidOnTheirConnections(t *testing.T) {
	run := newLabRun(t, 5*time.Second, "", "at: 3s, type: raid, from: {rank: 1}, to: {rank: 3}, viewers: 10, over: 1s, notice: 3s")
	outcome := run.runWorkload()
	joins := outcome.Report.RaidJoin
	checkAllServed(t, "raid join", joins)
	// A switch that cancels its request has a mean handshake of at least 20 ms, and no wait for the notice.
	if stages := outcome.Details.RaidJoins.MeanStages; joins.Count != 10 || stages["handshake"] >= 10 || stages["wait"] < 10 {
		t.Errorf("%d raid joins have stages %v, expected 10 that wait for the notice and make no handshake", joins.Count, stages)
	}
}

func TestLabChildrenDieWithTheirParent(t *testing.T) {
	run := newLabRun(t, time.Minute, "")
	countProcesses := func() (count int) {
		links, _ := filepath.Glob("/proc/[0-9]*/cwd")
		for _, link := range links {
			if directory, err := os.Readlink(link); err == nil && strings.HasPrefix(directory, run.directory) {
				count++
			}
		}
		return count
	}
	waitForProcesses := func(minimum, maximum int) {
		testwait.WaitUntil(t, time.Minute, func() error {
			if count := countProcesses(); count < minimum || count > maximum {
				return fmt.Errorf("run has %d processes, expected %d to %d", count, minimum, maximum)
			}
			return nil
		})
	}
	command, _ := run.startCommand("run", "workload.yaml", "--data-dir", ".")
	waitForProcesses(4, 100)
	if err := command.Process.Kill(); err != nil {
		t.Fatal(err)
	}
	_ = command.Wait() // It reports the kill.
	waitForProcesses(0, 0)
}
