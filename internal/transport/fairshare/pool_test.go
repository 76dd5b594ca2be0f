package fairshare

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"
)

func parseClient(format string, arguments ...any) Client {
	return NewAddressClient(netip.MustParseAddr(fmt.Sprintf(format, arguments...)))
}

func TestFullPoolIsSharedEqually(t *testing.T) {
	const slotCount = 200
	for name, test := range map[string]struct {
		getFirstClient     func(index int) Client
		second             Client
		expectedSecondSize int
	}{
		"IPv4 addresses":       {func(int) Client { return parseClient("192.0.2.1") }, parseClient("192.0.2.2"), 100},
		"mapped IPv4 address":  {func(int) Client { return parseClient("::ffff:192.0.2.1") }, parseClient("192.0.2.1"), 0},
		"hosts of one /64":     {func(index int) Client { return parseClient("2001:db8::%x", index) }, parseClient("2001:db8:0:1::1"), 100},
		"networks of one /48":  {func(index int) Client { return parseClient("2001:db8:0:%x::", index) }, parseClient("2001:db8:1::1"), 100},
		"within the allowance": {func(index int) Client { return parseClient("192.0.2.%d", index/addressAllowance) }, parseClient("192.0.2.255"), 0},
		"loopback is exempt":   {func(int) Client { return parseClient("127.0.0.2") }, parseClient("192.0.2.1"), 0},
		"exempt newcomer":      {func(int) Client { return parseClient("192.0.2.1") }, Client{}, slotCount - addressAllowance},
		"stream and address":   {func(int) Client { return NewStreamClient("a") }, parseClient("192.0.2.1"), 72},
	} {
		pool, revokedCount, secondSize := NewPool(slotCount), 0, 0
		for index := range slotCount {
			if pool.AcquireSlot(test.getFirstClient(index), func() { revokedCount++ }) == nil {
				t.Fatalf("%s: slot %d of a pool that is not full was refused", name, index)
			}
		}
		for range 2 * slotCount {
			if pool.AcquireSlot(test.second, func() { t.Errorf("%s: the second client has lost a slot", name) }) != nil {
				secondSize++
			}
		}
		if secondSize != test.expectedSecondSize || revokedCount != secondSize {
			t.Errorf("%s: the second client has %d slots after %d revocations, expected %d", name, secondSize, revokedCount, test.expectedSecondSize)
		}
	}
}

func TestTableAgreesWithACountOfItsItems(t *testing.T) {
	var table Table[int]
	random, entries := rand.New(rand.NewPCG(1, 2)), make([][]*Entry[int], 10)
	for step := range 20000 {
		site := random.IntN(len(entries))
		if count := len(entries[site]); count > 0 && random.IntN(2) == 0 {
			table.RemoveEntry(entries[site][0])
			table.RemoveEntry(entries[site][0])
			entries[site] = entries[site][1:]
		} else {
			entries[site] = append(entries[site], table.AddItem(parseClient("2001:db8:%x:%x::", site, random.IntN(3)), site, random.Int64()))
		}
		expectedExcess, largestCount := 0, 0
		for _, own := range entries {
			expectedExcess, largestCount = expectedExcess+max(len(own)-addressAllowance, 0), max(largestCount, len(own))
		}
		victim, found := table.SelectVictim()
		if table.GetExcessCount() != expectedExcess || found != (expectedExcess > 0) || found && len(entries[victim]) != largestCount {
			t.Fatalf("step %d: excess = %d and the victim has %d items, expected %d and %d",
				step, table.GetExcessCount(), len(entries[victim]), expectedExcess, largestCount)
		}
	}
	for _, own := range entries {
		for _, entry := range own {
			table.RemoveEntry(entry)
		}
	}
	if len(table.groups) > 0 || len(table.root.children) > 0 {
		t.Errorf("the empty table has %d groups, expected none", len(table.groups))
	}
}
