package host

import (
	"os"
	"regexp"
	"strconv"
	"testing"

	"golang.org/x/sys/unix"
)

func TestDescriptorTableCoversTheLimitOfOpenFiles(t *testing.T) {
	GrowDescriptorTable()
	var files unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &files); err != nil {
		t.Fatal(err)
	}
	status, err := os.ReadFile("/proc/self/status")
	if err != nil {
		t.Fatal(err)
	}
	actual, _ := strconv.ParseUint(string(regexp.MustCompile(`FDSize:\s*(\d+)`).FindSubmatch(status)[1]), 10, 64)
	if expected := min(files.Cur, maxReservedDescriptorCount); actual < expected {
		t.Errorf("the table has %d descriptors, expected at least %d", actual, expected)
	}
}
