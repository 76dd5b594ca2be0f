package cpu

import (
	"fmt"
	"io/fs"
	"math"
	"path"
	"slices"
	"strings"
)

// readQuota returns the lowest CPU quota, in cores, of the process's control group and its ancestors, or +Inf. GOMAXPROCS
// does not show it: Go rounds a quota up, to at least 2. root is the root of the file system.
func readQuota(root fs.FS) float64 {
	quota := math.Inf(1)
	groups, _ := fs.ReadFile(root, "proc/self/cgroup") // Other systems than Linux have none.
	for line := range strings.Lines(string(groups)) {
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		var mount string
		var fileNames []string
		switch {
		case len(fields) < 3 || !path.IsAbs(fields[2]):
			continue
		case fields[1] == "":
			mount, fileNames = "sys/fs/cgroup", []string{"cpu.max"}
		case slices.Contains(strings.Split(fields[1], ","), "cpu"):
			mount, fileNames = "sys/fs/cgroup/cpu", []string{"cpu.cfs_quota_us", "cpu.cfs_period_us"}
		default:
			continue
		}
		// A container can have its own group at the mount point, although its path is that of the host.
		for group := path.Clean(fields[2]); ; group = path.Dir(group) {
			if quota = min(quota, readGroupQuota(root, path.Join(mount, group), fileNames)); group == "/" {
				break
			}
		}
	}
	return quota
}

// readGroupQuota returns +Inf unless the files have a positive time and its period. "max" and -1 mean no quota.
func readGroupQuota(root fs.FS, directory string, fileNames []string) float64 {
	var text string
	for _, name := range fileNames {
		content, _ := fs.ReadFile(root, path.Join(directory, name)) // A group without the controller has no such file.
		text += string(content) + " "
	}
	var runtime, period int64
	if _, err := fmt.Sscan(text, &runtime, &period); err != nil || runtime <= 0 || period <= 0 {
		return math.Inf(1)
	}
	return float64(runtime) / float64(period)
}
