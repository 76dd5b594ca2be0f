package rtmp

import (
	"errors"
	"math"
	"net"
	"time"

	"bitlark.example/bitlark/internal/transport/rawsocket"
)

// readAcknowledgementAge returns the time since the peer's latest data or acknowledgement, or the maximum for a closed socket.
func readAcknowledgementAge(socket tcpSocket) time.Duration {
	info, err := rawsocket.ReadTCPInfo(socket)
	if errors.Is(err, net.ErrClosed) {
		return math.MaxInt64
	} else if err != nil {
		return 0
	}
	return time.Duration(min(info.Last_ack_recv, info.Last_data_recv)) * time.Millisecond
}
