// Package clientaddress determines the address and the region of a request's client.
package clientaddress

import (
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"strings"

	"github.com/gaissmai/bart"
)

// Resolver is immutable and safe for concurrent use.
type Resolver struct {
	trustedProxies bart.Lite
	regions        bart.Table[string]
}

// NewResolver returns a Resolver. Each prefix is in CIDR notation or is a single address.
func NewResolver(trustedProxies []string, prefixesByRegion map[string][]string) (*Resolver, error) {
	resolver := new(Resolver)
	for _, text := range trustedProxies {
		prefix, err := parsePrefix(text)
		if err != nil {
			return nil, fmt.Errorf("trusted-proxies: %w", err)
		}
		resolver.trustedProxies.Insert(prefix)
	}
	for region, texts := range prefixesByRegion {
		for _, text := range texts {
			prefix, err := parsePrefix(text)
			if err != nil {
				return nil, fmt.Errorf("region-map-file: region %q: %w", region, err)
			}
			if other, found := resolver.regions.Get(prefix); found && other != region {
				return nil, fmt.Errorf("region-map-file: prefix %v is in regions %q and %q", prefix, other, region)
			}
			resolver.regions.Insert(prefix, region)
		}
	}
	return resolver, nil
}

// GetAddress returns the client's address. It follows X-Forwarded-For from its last entry, and
// only as far as the senders are trusted proxies.
func (r *Resolver) GetAddress(request *http.Request) netip.Addr {
	address := parseAddress(request.RemoteAddr)
	if !r.trustedProxies.Contains(address) {
		return address
	}
	for _, entry := range slices.Backward(strings.Split(strings.Join(request.Header["X-Forwarded-For"], ","), ",")) {
		forwarded := parseAddress(strings.TrimSpace(entry))
		if !forwarded.IsValid() {
			break
		}
		if address = forwarded; !r.trustedProxies.Contains(address) {
			break
		}
	}
	return address
}

// IsTrustedProxy reports whether address is that of a trusted proxy.
func (r *Resolver) IsTrustedProxy(address netip.Addr) bool { return r.trustedProxies.Contains(address) }

// GetRegion returns the region of the longest prefix that contains the client's address, or "".
func (r *Resolver) GetRegion(request *http.Request) string {
	if r.regions.Size() == 0 {
		return ""
	}
	region, _ := r.regions.Lookup(r.GetAddress(request))
	return region
}

// parseAddress accepts an address with or without a port, and returns the zero value otherwise.
func parseAddress(text string) netip.Addr {
	if withPort, err := netip.ParseAddrPort(text); err == nil {
		return withPort.Addr().Unmap()
	}
	address, _ := netip.ParseAddr(text)
	return address.Unmap()
}

func parsePrefix(text string) (netip.Prefix, error) {
	text = strings.TrimSpace(text)
	if address, err := netip.ParseAddr(text); err == nil {
		return address.Unmap().Prefix(address.Unmap().BitLen())
	}
	prefix, err := netip.ParsePrefix(text)
	if prefix = prefix.Masked(); prefix.Addr().Is4In6() { // parseAddress unmaps each client's address.
		address := prefix.Addr().Unmap()
		return address.Prefix(prefix.Bits() - prefix.Addr().BitLen() + address.BitLen())
	}
	return prefix, err
}
