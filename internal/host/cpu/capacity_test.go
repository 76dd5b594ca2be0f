package cpu

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"
	"testing/synctest"
	"time"
)

func TestQuotaIsTheLowestOfTheControlGroups(t *testing.T) {
	for name, test := range map[string]struct {
		files    map[string]string
		expected float64
	}{
		"no control groups": {nil, math.Inf(1)},
		"container":         {map[string]string{"proc/self/cgroup": "0::/\n", "sys/fs/cgroup/cpu.max": "100000 100000\n"}, 1},
		"no quota":          {map[string]string{"proc/self/cgroup": "0::/\n", "sys/fs/cgroup/cpu.max": "max 100000\n"}, math.Inf(1)},
		"lower quota of a parent": {map[string]string{
			"proc/self/cgroup": "0::/a/b:c\n", "sys/fs/cgroup/a/b:c/cpu.max": "400000 100000\n", "sys/fs/cgroup/a/cpu.max": "125000 50000\n",
		}, 2.5},
		"version 1 with the host's path": {map[string]string{
			"proc/self/cgroup":                   "4:cpuset:/\n3:cpu,cpuacct:/docker/1f\n0::/\n",
			"sys/fs/cgroup/cpu/cpu.cfs_quota_us": "50000\n", "sys/fs/cgroup/cpu/cpu.cfs_period_us": "100000\n",
		}, 0.5},
		"version 1 without a quota": {map[string]string{
			"proc/self/cgroup": "1:cpu:/\n", "sys/fs/cgroup/cpu/cpu.cfs_quota_us": "-1\n", "sys/fs/cgroup/cpu/cpu.cfs_period_us": "100000\n",
		}, math.Inf(1)},
	} {
		root := fstest.MapFS{}
		for fileName, content := range test.files {
			root[fileName] = &fstest.MapFile{Data: []byte(content)}
		}
		if actual := readQuota(root); actual != test.expected {
			t.Errorf("%s: quota = %v, expected %v", name, actual, test.expected)
		}
	}
}

func FuzzReadQuota(f *testing.F) {
	f.Add("0::/a/../b\n1:cpu:/\n", "100000 100000\n")
	f.Fuzz(func(t *testing.T, groups, limit string) {
		root := fstest.MapFS{"proc/self/cgroup": {Data: []byte(groups)}, "sys/fs/cgroup/cpu.max": {Data: []byte(limit)}}
		if quota := readQuota(root); !(quota > 0) {
			t.Errorf("quota = %v, expected a positive number", quota)
		}
	})
}

func TestUsageIsTheMeanOfOneSegmentDuration(t *testing.T) {
	meter := NewCapacityMeter()
	for index := range 2 * capacitySampleCount {
		elapsed, expected := time.Duration(index)*capacityInterval, Usage{UsedCores: 0.5, MaxCores: 2}
		if index+1 < capacitySampleCount {
			expected.UsedCores = 0
		}
		meter.recordSample(capacitySample{at: time.Unix(0, 0).Add(elapsed), usedTime: elapsed / 2}, expected.MaxCores)
		if actual := meter.GetUsage(); actual != expected {
			t.Errorf("usage after %v = %+v, expected %+v", elapsed, actual, expected)
		}
	}
}

func TestQuotaLimitsTheCoresAndMayChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		meter := NewCapacityMeter()
		directory := t.TempDir()
		if err := os.CopyFS(directory, fstest.MapFS{"proc/self/cgroup": {Data: []byte("0::/\n")}, "sys/fs/cgroup/cpu.max": {}}); err != nil {
			t.Fatal(err)
		}
		meter.root = os.DirFS(directory)
		go func() { _ = meter.Run(t.Context()) }() // It never fails.
		for _, expected := range []float64{0.5, 1} {
			if err := os.WriteFile(filepath.Join(directory, "sys/fs/cgroup/cpu.max"), fmt.Appendln(nil, expected*1000, 1000), 0o600); err != nil {
				t.Fatal(err)
			}
			time.Sleep(quotaInterval + capacityInterval)
			if synctest.Wait(); meter.GetUsage().MaxCores != expected {
				t.Errorf("usage = %+v, expected MaxCores %v", meter.GetUsage(), expected)
			}
		}
	})
}
