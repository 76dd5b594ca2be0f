package httpserver

import (
	"syscall"
	"testing"
)

func TestPipesLeaveMostOfTheReservedFiles(t *testing.T) {
	const fileLimit = 1024
	var original syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &original); err != nil {
		t.Fatal(err)
	}
	setLimit := func(limit syscall.Rlimit) {
		if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
			t.Fatal(err)
		}
	}
	setLimit(syscall.Rlimit{Cur: fileLimit, Max: original.Max})
	cache := newPipeCache()
	setLimit(original)

	partCount := 0
	for range 64 {
		body := make([]byte, minSharedSize)
		for sendCount := 1; sendCount <= minSendCount; sendCount++ {
			parts, release := cache.acquireParts(body)
			defer release()
			partCount += len(parts)
		}
	}
	if limit := fileLimit / reservedFileDivisor / 4; partCount == 0 || partCount > limit {
		t.Errorf("the cache holds %d pipes, expected 1 to %d", partCount, limit)
	}
}
