package e2e

import (
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"bitlark.example/bitlark/internal/testkit/testcluster"
)

// Two streams of 1.5 MB segments stall for 12 s. One also has slow viewers on shaped links, and viewers that pause,
// stall and lie. The black-box check compares the streams' times from the encoder, and judges every honest viewer.
func TestSlowStalledAndLyingViewersDelayNoSaveAndNoViewer(t *testing.T) {
	command := exec.CommandContext(t.Context(), "go", "run", "../blackbox", "local",
		"--binary", testcluster.GetBinaryPath("bitlark"), "--output-directory", filepath.Join(t.TempDir(), "run"),
		"--faults=", "--control-stream", "--viewers=2", "--bitrate-bps=6000000", "--server-capacity-mbps=2000",
		"--upload-stall=12s", "--duration=32s", "--adversaries=slow,very-slow,visiting,pausing,stalled,lying")
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %v\n%s", command, err, output)
	}
	if !regexp.MustCompile(`(?m)^disturbed.* delivery .* max 1[1-9]\.`).Match(output) {
		t.Errorf("no fast viewer received the oldest segment of the backlog:\n%s", output)
	}
	// order/backlog-skipped replaces order/skipped only while a viewer is slower than the backlog's saves.
	for _, check := range []string{"isolation/behind-control", "isolation/save-delayed", "freshness/late", "order/skipped"} {
		if !regexp.MustCompile(check + ` +0 failed, +0 excused`).Match(output) {
			t.Errorf("check %s never applied:\n%s", check, output)
		}
	}
}
