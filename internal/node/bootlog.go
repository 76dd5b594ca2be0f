package node

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/jsonfile"
)

const (
	logDirectoryName = "segments"
	bootLogFileName  = "boots.json"
	maxBootCount     = 64
)

// bootLog has the processes that have held one lock, which the kernel grants to one at a time. The holder
// of that lock therefore knows that the others have ended. A copy of data-dir, or a reboot, has another lock.
type bootLog struct {
	LockID  string           `json:"lock_id"`
	BootIDs []cluster.BootID `json:"boot_ids"`
}

// recordBoot returns the earlier processes that have provably ended. The segment log must be open. After an error, a
// restart of both holders of a stream only waits for its voters.
func (s *server) recordBoot(dataDirectory string) []cluster.BootID {
	stopped, err := appendBoot(dataDirectory, s.self.BootID)
	if err != nil {
		s.Logger.Warn("state file not saved", "path", filepath.Join(dataDirectory, bootLogFileName), "error", err)
	}
	return stopped
}

func appendBoot(dataDirectory string, bootID cluster.BootID) (stopped []cluster.BootID, err error) {
	kernelBootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return nil, err
	}
	var locked unix.Stat_t
	if err := unix.Stat(filepath.Join(dataDirectory, logDirectoryName), &locked); err != nil {
		return nil, err
	}
	path, lockID := filepath.Join(dataDirectory, bootLogFileName), fmt.Sprint(strings.TrimSpace(string(kernelBootID)), "/", locked.Dev, "/", locked.Ino)
	stored, err := readState[bootLog](path)
	if err == nil && stored.LockID == lockID {
		stopped = stored.BootIDs[max(len(stored.BootIDs)-maxBootCount, 0):]
	}
	return stopped, jsonfile.WriteValue(path, bootLog{lockID, append(stopped, bootID)})
}
