package config

import (
	"fmt"
	"strings"
	"testing"
)

func TestPriorityURLNeedsItsListenerAndThePublicHostName(t *testing.T) {
	for _, test := range []struct{ listen, url, expected string }{
		{"", "", "<nil>"},
		{":8443", "", "<nil>"},
		{":8443", "https://a.example:8443", "<nil>"},
		{"", "https://a.example:8443", "without priority-listen"},
		{"8443", "", "priority-listen"},
		{":8443", "http://a.example:8443", "the scheme and the host name"},
		{":8443", "https://b.example:8443", "the scheme and the host name"},
	} {
		settings := Node{PublicURL: "https://a.example", PriorityListen: test.listen, PriorityURL: test.url}
		if actual := fmt.Sprint(settings.checkPriorityListener()); !strings.Contains(actual, test.expected) {
			t.Errorf("error for priority-listen %q and priority-url %q = %s, expected %q", test.listen, test.url, actual, test.expected)
		}
	}
}
