package clientaddress

import (
	"net/http"
	"testing"
)

func TestForwardedAddressIsTrustedOnlyFromProxies(t *testing.T) {
	resolver, err := NewResolver([]string{"192.0.2.1", "192.0.2.128/25"},
		map[string][]string{"east": {"198.51.100.0/24", "2001:db8::/32"}, "west": {"198.51.100.128/25"}})
	if err != nil {
		t.Fatal(err)
	}
	for _, testCase := range []struct{ remote, forwarded, expectedAddress, expectedRegion string }{
		{"198.51.100.1:1", "198.51.100.200", "198.51.100.1", "east"},
		{"192.0.2.1:1", "198.51.100.200", "198.51.100.200", "west"},
		{"192.0.2.1:1", "198.51.100.200, 203.0.113.9, 192.0.2.130", "203.0.113.9", ""},
		{"[::ffff:192.0.2.1]:1", "[2001:db8::1]:443", "2001:db8::1", "east"},
		{"192.0.2.1:1", "198.51.100.200, unknown", "192.0.2.1", ""},
		{"192.0.2.1:1", "", "192.0.2.1", ""},
	} {
		request := &http.Request{RemoteAddr: testCase.remote, Header: http.Header{"X-Forwarded-For": {testCase.forwarded}}}
		address, region := resolver.GetAddress(request).String(), resolver.GetRegion(request)
		if address != testCase.expectedAddress || region != testCase.expectedRegion {
			t.Errorf("%+v: address %s, region %q", testCase, address, region)
		}
	}
}

func TestMappedPrefixMatchesItsIPv4Addresses(t *testing.T) {
	resolver, err := NewResolver([]string{"::ffff:192.0.2.1"}, map[string][]string{"east": {"::ffff:198.51.100.0/120"}})
	if err != nil {
		t.Fatal(err)
	}
	if region := resolver.GetRegion(&http.Request{RemoteAddr: "192.0.2.1:1", Header: http.Header{"X-Forwarded-For": {"198.51.100.7"}}}); region != "east" {
		t.Errorf("region = %q, expected east", region)
	}
}

func TestInvalidRegionMapIsRejected(t *testing.T) {
	for _, prefixesByRegion := range []map[string][]string{
		{"east": {"198.51.100.0/33"}},
		{"east": {"198.51.100.0/24"}, "west": {"198.51.100.7/24"}},
	} {
		if _, err := NewResolver(nil, prefixesByRegion); err == nil {
			t.Errorf("region map %v is accepted, expected an error", prefixesByRegion)
		}
	}
}

func FuzzForwardedHeader(f *testing.F) {
	f.Add("198.51.100.7, [2001:db8::1]:443, 10.0.0.2")
	f.Add(",unknown,::ffff:10.0.0.1%eth0")
	resolver, err := NewResolver([]string{"10.0.0.0/8"}, nil)
	if err != nil {
		f.Fatal(err)
	}
	f.Fuzz(func(t *testing.T, forwarded string) {
		header := http.Header{"X-Forwarded-For": {forwarded}}
		if actual := resolver.GetAddress(&http.Request{RemoteAddr: "192.0.2.1:1", Header: header}); actual.String() != "192.0.2.1" {
			t.Errorf("address of an untrusted sender = %v, expected 192.0.2.1", actual)
		}
		if actual := resolver.GetAddress(&http.Request{RemoteAddr: "10.0.0.1:1", Header: header}); !actual.IsValid() {
			t.Error("address behind a trusted proxy is invalid")
		}
	})
}
