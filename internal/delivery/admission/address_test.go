package admission

import (
	"net/netip"
	"testing"

	"bitlark.example/bitlark/internal/placement"
)

func TestOneAddressLeavesCapacityForOthers(t *testing.T) {
	for name, testCase := range map[string]struct {
		addresses                          []string
		kind                               placement.ViewerKind
		freeCount, maxCount, expectedCount int
	}{
		"small server":    {[]string{"192.0.2.1", "::ffff:192.0.2.1"}, placement.ViewerNew, 131, 256, 66},
		"last slot":       {[]string{"192.0.2.1"}, placement.ViewerNew, 1, 256, 1},
		"large server":    {[]string{"192.0.2.1"}, placement.ViewerNew, 3666, 256, 256},
		"one IPv6 prefix": {[]string{"2001:db8::1", "2001:db8::2"}, placement.ViewerNew, 131, 256, 66},
		"two addresses":   {[]string{"192.0.2.1", "192.0.2.2"}, placement.ViewerNew, 131, 256, 88},
		"with tokens":     {[]string{"192.0.2.1"}, placement.ViewerDisplaced, 145, 256, 97},
		"loopback":        {[]string{"127.0.0.1", "::1"}, placement.ViewerNew, 500, 256, 500},
		"turned off":      {[]string{"192.0.2.1"}, placement.ViewerNew, 500, 0, 500},
	} {
		table, admitted := make(AddressTable), []netip.Addr(nil)
		for index := range testCase.freeCount {
			address := netip.MustParseAddr(testCase.addresses[index%len(testCase.addresses)])
			if table.GetUsage(address).CanGrow(testCase.kind, int64(testCase.freeCount-len(admitted))*6e6, testCase.maxCount) {
				table.AddUsage(address, 1, 6e6)
				admitted = append(admitted, address)
			}
		}
		for _, address := range admitted {
			table.AddUsage(address, -1, -6e6)
		}
		if len(admitted) != testCase.expectedCount || len(table) != 0 {
			t.Errorf("%s: %d slots admitted and %d addresses left after their release, expected %d and 0", name, len(admitted), len(table), testCase.expectedCount)
		}
	}
}
