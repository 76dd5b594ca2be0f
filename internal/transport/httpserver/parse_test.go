package httpserver

import (
	"bufio"
	"net/http"
	"reflect"
	"strings"
	"testing"
)

const browserRequest = "GET /hls/a%20b/s/t/1/x/2.ts?sig=1&b HTTP/1.1\r\nhost: example:443\r\nAccept: */*\r\naccept:\t a, b \t\r\n" +
	"Connection: keep-alive\r\nEmpty:\r\nPragma: no-cache\r\nCache-Control: no-cache\r\n\r\n"

func FuzzSimpleRequestEqualsThatOfStandardParser(f *testing.F) {
	for _, seed := range []string{
		simpleRequest, browserRequest, "DELETE //a/../b? HTTP/1.1\r\nHost: a\r\nConnection: x, Close\r\nConnection: y\r\n\r\n",
		"GET / HTTP/1.1\r\nHost: a\r\nA: b\r\n c\r\n\r\n", "GET / HTTP/1.1\r\nHost: a\r\nA: b\nContent-Length: 1\r\n\r\n",
		"GET / HTTP/1.0\r\nA: HTTP/1.1\r\nHost: a\r\n\r\n", "GET /%zz HTTP/1.1\r\nHost: a\r\n\r\n", "GET / HTTP/1.1\r\nHost: a\r\n", "",
	} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, input string) {
		var parser requestParser
		parser.parseSimpleRequest([]byte(browserRequest)) // Nothing of it may remain.
		actual := parser.parseSimpleRequest([]byte(input))
		if actual == nil {
			return
		}
		reader := bufio.NewReader(strings.NewReader(input))
		expected, err := http.ReadRequest(reader)
		if _, readErr := reader.ReadByte(); err != nil || readErr == nil {
			t.Fatalf("accepted %q, which is not exactly one request: %v", input, err)
		}
		if actual.Header["Cache-Control"] == nil && actual.Header.Get("Pragma") == "no-cache" {
			delete(expected.Header, "Cache-Control") // net/http adds it.
		}
		if !reflect.DeepEqual(actual, expected) {
			t.Errorf("request of %q = %+v, expected %+v", input, actual, expected)
		}
	})
}

func TestParserAllocatesNothingForAField(t *testing.T) {
	parser, input := new(requestParser), []byte("GET /a?b HTTP/1.1\r\nHost: a\r\nAccept: */*\r\nOrigin: b\r\nBitlark-Transfer: 1\r\n\r\n")
	actual := testing.AllocsPerRun(10, func() {
		if parser.parseSimpleRequest(input) == nil {
			t.Fatalf("parseSimpleRequest(%q) = nil", input)
		}
	})
	if actual > 3 {
		t.Errorf("%v allocations, expected 3: the line, the fields and the URL", actual)
	}
}
