package peer

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/transport/credentials"
)

// protocolVersion covers all messages between nodes. The encoding of the handshake is the same in every version.
const protocolVersion = 3

// handshake is the first message of a connection. It has no reply, so it costs no round trip.
// Its encoding is a version byte, a 16-bit length, the fields joined by NUL, and their MAC.
type handshake struct {
	from     cluster.NodeID
	to       cluster.NodeID
	protocol string
}

func encodeHandshake(message handshake, key []byte) []byte {
	fields := []byte(string(message.from) + "\x00" + string(message.to) + "\x00" + message.protocol)
	prefix := binary.BigEndian.AppendUint16([]byte{protocolVersion}, uint16(len(fields)))
	return slices.Concat(prefix, fields, credentials.ComputeMAC(key, fields))
}

// readHandshake returns a handshake that is addressed to self and signed by one of keys.
func readHandshake(reader io.Reader, self cluster.NodeID, keys [][]byte) (handshake, error) {
	var prefix [3]byte
	if _, err := io.ReadFull(reader, prefix[:]); err != nil {
		return handshake{}, fmt.Errorf("read handshake: %w", err)
	}
	length := int(binary.BigEndian.Uint16(prefix[1:]))
	body := make([]byte, length+sha256.Size)
	if _, err := io.ReadFull(reader, body); err != nil {
		return handshake{}, fmt.Errorf("read handshake: %w", err)
	}
	verifyMAC := func(key []byte) bool { return hmac.Equal(body[length:], credentials.ComputeMAC(key, body[:length])) }
	fields := strings.Split(string(body[:length]), "\x00")
	if !slices.ContainsFunc(keys, verifyMAC) || len(fields) != 3 {
		return handshake{}, errors.New("handshake is not signed with a cluster secret")
	}
	message := handshake{from: cluster.NodeID(fields[0]), to: cluster.NodeID(fields[1]), protocol: fields[2]}
	if prefix[0] != protocolVersion {
		return handshake{}, fmt.Errorf("node %q has protocol version %d, expected %d; run one release on all servers and directory nodes",
			message.from, prefix[0], protocolVersion)
	}
	if message.to != self {
		return handshake{}, fmt.Errorf("handshake is addressed to node %q, expected %q", message.to, self)
	}
	return message, nil
}
