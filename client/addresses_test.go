package client

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"
)

func TestFirstDialPassesAddressesThatDropPackets(t *testing.T) {
	for name, testCase := range map[string]struct {
		resolved []string
		expected time.Duration
	}{
		"lost host":       {[]string{"192.0.2.1", "192.0.2.9"}, connectionAttemptDelay},
		"refusing host":   {[]string{"192.0.2.3", "192.0.2.9"}, 0},
		"unusable family": {[]string{"2001:db8::1", "2001:db8::2", "192.0.2.9"}, 2 * connectionAttemptDelay},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				rotation := newRotatingTransport(&http.Transport{DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
					switch address {
					case "192.0.2.9:80":
						connection, _ := net.Pipe()
						return connection, nil
					case "192.0.2.3:80":
						return nil, errors.New("connection refused")
					}
					<-ctx.Done()
					return nil, ctx.Err()
				}}).rotation
				rotation.lookUpHost = func(context.Context, string, string) (addresses []netip.Addr, _ error) {
					for _, address := range testCase.resolved {
						addresses = append(addresses, netip.MustParseAddr(address))
					}
					return addresses, nil
				}
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				startedAt := time.Now()
				if _, err := rotation.dialNextAddress(ctx, "tcp", "live.example.test:80"); err != nil || time.Since(startedAt) != testCase.expected {
					t.Errorf("dial = %v after %v, expected a connection after %v", err, time.Since(startedAt), testCase.expected)
				}
			})
		})
	}
}
