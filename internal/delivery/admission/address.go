package admission

import (
	"net/netip"

	"bitlark.example/bitlark/internal/placement"
)

// displacedShareFactor widens both limits of an address for a displaced viewer, so that the
// viewers of a failed server fit on the others. A token must not lift the limits altogether,
// because a client can collect any number of tokens.
const displacedShareFactor = 2

// AddressUsage is what one client address holds on a server.
type AddressUsage struct {
	SlotCount   int
	ReservedBps int64
}

// CanGrow reports whether the address may take another slot, or switch one to a higher bitrate.
// freeBps is Budget.GetFreeBps(kind). A maxSlotCount of 0 turns the rule off.
//
// An address may hold as much as it leaves free. So one address gets about half of the capacity
// that the others do not use, on a server of any size, and an address that holds nothing is never
// refused. journal/address-share.md has the alternatives.
func (u AddressUsage) CanGrow(kind placement.ViewerKind, freeBps int64, maxSlotCount int) bool {
	factor := 1
	if kind == placement.ViewerDisplaced {
		factor = displacedShareFactor
	}
	return maxSlotCount == 0 || (u.SlotCount < factor*maxSlotCount && u.ReservedBps <= int64(factor)*freeBps)
}

// AddressTable holds the usage of each IPv4 address and IPv6 /64. Loopback and the zero Addr are
// exempt. It is not safe for concurrent use.
type AddressTable map[netip.Addr]AddressUsage

// GetUsage returns the usage that address counts against.
func (t AddressTable) GetUsage(address netip.Addr) AddressUsage { return t[GetAddressKey(address)] }

// AddUsage adds to the usage of address. Negative values release.
func (t AddressTable) AddUsage(address netip.Addr, slotCount int, reservedBps int64) {
	key := GetAddressKey(address)
	if usage := (AddressUsage{t[key].SlotCount + slotCount, t[key].ReservedBps + reservedBps}); key.IsValid() &&
		(usage.SlotCount > 0 || usage.ReservedBps > 0) {
		t[key] = usage
	} else {
		delete(t, key)
	}
}

// GetAddressKey returns the same value for the addresses that count as one client, and the zero value for loopback.
func GetAddressKey(address netip.Addr) netip.Addr {
	address = address.Unmap()
	switch {
	case address.IsLoopback():
		return netip.Addr{}
	case address.Is6():
		return netip.PrefixFrom(address, 64).Masked().Addr()
	default:
		return address
	}
}
