package cpu

import (
	"fmt"
	"log/slog"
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

func TestUsedShareFollowsTheQuotaAndOtherProcesses(t *testing.T) {
	for name, test := range map[string]struct {
		coreCount                       int
		maxCores, usedCores, spareCores float64
		hasContention                   bool
		expected                        float64
	}{
		"quota of one core":               {8, 1, 0.8, 7, false, 0.8},
		"own cores":                       {4, 4, 2, 2, true, 0.5},
		"one of three servers on a core":  {1, 1, 0.3, 0.1, true, 0.9},
		"other processes cause no wait":   {1, 1, 0.3, 0.1, false, 0.3},
		"busy machine with spare cores":   {32, 32, 1, 4, true, 0.25},
		"kernel that reports no idleness": {2, 2, 1, 0, true, 0.5},
		"idle process":                    {2, 2, 0, 0.1, true, 0},
	} {
		meter := NewCapacityMeter(nil)
		for index := range 2 * capacitySampleCount {
			elapsed := time.Duration(index) * capacityInterval
			meter.recordSample(capacitySample{
				at: time.Unix(0, 0).Add(elapsed), usedTime: time.Duration(test.usedCores * float64(elapsed)),
				cores: coreTimes{count: test.coreCount, spareTime: time.Duration(test.spareCores * float64(elapsed))},
			}, test.maxCores, test.hasContention)
		}
		if actual := meter.GetUsage().UsedCores / meter.GetUsage().AvailableCores; !(math.Abs(actual-test.expected) < 0.001) {
			t.Errorf("%s: used share = %v, expected %v", name, actual, test.expected)
		}
	}
}

func TestQuotaLimitsTheCoresAndMayChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		meter := NewCapacityMeter(NewMonitor(slog.New(slog.DiscardHandler), NewQueue(), func(time.Time) {}))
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

func TestContentionNeedsSeveralLateProbesAndEnds(t *testing.T) {
	monitor := NewMonitor(slog.New(slog.DiscardHandler), NewQueue(), func(time.Time) {})
	for _, step := range []struct {
		delay    time.Duration
		count    int
		expected bool
	}{
		{MinQueueDelay, minContendedCount - 1, false},
		{MinQueueDelay, 1, true},
		{0, int(contentionMemory / probeInterval), true},
		{0, windowLength, false},
	} {
		for range step.count {
			monitor.recordProbe(step.delay)
		}
		if actual := monitor.hasContention.Load(); actual != step.expected {
			t.Errorf("hasContention = %t after %+v", actual, step)
		}
	}
}
