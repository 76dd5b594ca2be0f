package peer

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
)

func TestHandshakeOfAnotherProtocolVersionNamesTheNodeAndBothVersions(t *testing.T) {
	key := []byte("key")
	for _, version := range []byte{protocolVersion - 1, protocolVersion + 1} {
		encoded := encodeHandshake(handshake{from: "other", to: "self", protocol: "boot"}, key)
		encoded[0] = version
		_, err := readHandshake(bytes.NewReader(encoded), "self", [][]byte{key})
		if expected := fmt.Sprintf(`node "other" has protocol version %d, expected %d`, version, protocolVersion); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("error = %v, expected %s", err, expected)
		}
	}
}
