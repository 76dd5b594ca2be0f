package e2e

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"bitlark.example/bitlark/internal/testkit/testcluster"
)

func TestCheckNamesInvalidSettingsOfASite(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	secret := writeTestFile(t, filepath.Join(directory, "secret"), "\ufeffwhsec_MDEyMzQ1Njc4OTAxMjM0NTY3ODkwMTIz\r\n")
	notBase64 := writeTestFile(t, filepath.Join(directory, "text"), "a-passphrase-that-is-not-base64\n")
	const hook = "--webhook-urls=https://site.example/hook"
	for expected, flags := range map[string][]string{
		"id: a":                      {hook, "--webhook-secret-file=" + secret, "--read-token-file=" + notBase64},
		"must be set together":       {hook},
		"secret 1 is not base64":     {hook, "--webhook-secret-file=" + notBase64},
		"an http or https URL":       {"--webhook-urls=site.example/hook", "--webhook-secret-file=" + secret},
		"without a user or password": {"--webhook-urls=https://a:b@site.example", "--webhook-secret-file=" + secret},
		"repeats an earlier one":     {hook, hook, "--webhook-secret-file=" + secret},
		"has the admin token":        {"--read-token-file=" + secret},
	} {
		output, err := exec.CommandContext(t.Context(), testcluster.GetBinaryPath("bitlark"), append([]string{
			"directory", "--check", "--id=a", "--region=main", "--public-url=http://127.0.0.1:8080", "--peer-address=127.0.0.1:7070",
			"--etcd-endpoints=https://127.0.0.1:2379", "--secret-file=" + secret, "--admin-token-file=" + secret,
		}, flags...)...).CombinedOutput()
		if (err == nil) != (expected == "id: a") || !strings.Contains(string(output), expected) {
			t.Errorf("--check with %v = %v, %q; expected %q", flags, err, output, expected)
		}
	}
}
