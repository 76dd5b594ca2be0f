package ports

import "testing"

func TestBlocksAvoidTheEphemeralRange(t *testing.T) {
	for _, ephemeral := range []portRange{{32768, 60999}, {16384, 32767}, {16000, 65535}, {16384, 65535}, {49152, 65535}, {1024, 60999}} {
		lockPorts := listLockPorts(ephemeral)
		if len(lockPorts) < minBlockCount {
			t.Errorf("ephemeral range %v leaves %d blocks, expected at least %d", ephemeral, len(lockPorts), minBlockCount)
		}
		for _, port := range lockPorts {
			if last := port + blockSize - 1; last > lastPort || (last >= ephemeral.first && port <= ephemeral.last) {
				t.Fatalf("block %d to %d overlaps the ephemeral range %v or exceeds port %d", port, last, ephemeral, lastPort)
			}
		}
	}
}

func TestFullEphemeralRangeStillYieldsBlocks(t *testing.T) {
	if len(listLockPorts(portRange{1024, lastPort})) == 0 {
		t.Fatal("listLockPorts returned no block, expected those inside the range")
	}
}
