package cpu

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// readCoreTimes returns the zero value if the kernel does not tell them.
func readCoreTimes() (times coreTimes) {
	var allowed unix.CPUSet
	system, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return times
	}
	statistics, _ := system.Stat() // After an error it has no cores.
	for index, core := range statistics.CPU {
		if allowed.IsSet(int(index)) {
			times.count++
			times.spareTime += time.Duration((core.Idle + core.Iowait + core.Nice) * float64(time.Second))
		}
	}
	return times
}
