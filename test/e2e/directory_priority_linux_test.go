package e2e

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"syscall"
	"testing"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/testkit/testcluster"
)

// With equal priorities, the directory nodes of an overloaded cluster take the cores that they share with its servers.
func TestEveryThreadOfADirectoryNodeYieldsToServers(t *testing.T) {
	t.Parallel()
	// The system call returns 20 minus the nice value, so at least 1.
	ownPriority, err := syscall.Getpriority(syscall.PRIO_PROCESS, 0)
	if err != nil {
		t.Fatal(err)
	}
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	for role, expected := range map[cluster.Role]int{cluster.RoleServer: ownPriority, cluster.RoleDirectory: max(ownPriority-10, 1)} {
		threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", c.ListNodes(role, "region-0")[0].PID))
		if err != nil {
			t.Fatal(err)
		}
		for _, thread := range threads {
			threadID, _ := strconv.Atoi(thread.Name())
			if actual, err := syscall.Getpriority(syscall.PRIO_PROCESS, threadID); actual != expected && !errors.Is(err, syscall.ESRCH) {
				t.Errorf("nice value of thread %d of a %s = %d, %v; expected %d", threadID, role, 20-actual, err, 20-expected)
			}
		}
	}
}
