package heap

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"
	"unsafe"
)

// readMappingFlags returns the VmFlags of the mapping that contains address.
func readMappingFlags(t *testing.T, address uintptr) string {
	t.Helper()
	mappings, err := os.ReadFile("/proc/self/smaps")
	if err != nil {
		t.Fatal(err)
	}
	var start, end uintptr
	for line := range strings.Lines(string(mappings)) {
		if flags, isFlags := strings.CutPrefix(line, "VmFlags:"); isFlags && start <= address && address < end {
			return flags
		}
		if name, _, _ := strings.Cut(line, " "); !strings.HasSuffix(name, ":") {
			_, _ = fmt.Sscanf(name, "%x-%x", &start, &end)
		}
	}
	return ""
}

func TestHeapGrowsIntoReservedHugePages(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("the kernel has no transparent huge pages")
	}
	ReserveHugePages()
	allocated := make([]byte, 4*regionBlockBytes)
	if flags := readMappingFlags(t, uintptr(unsafe.Pointer(&allocated[len(allocated)-1]))); !strings.Contains(flags, " hg") {
		t.Errorf("flags of a later allocation = %q, expected hg", flags)
	}
	runtime.KeepAlive(allocated)
}
