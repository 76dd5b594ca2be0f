package client

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/api"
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

func TestClientsLeaveTheAddressThatAnswers503(t *testing.T) {
	urls := []string{"http://live.example.test"}
	newTransport := func(t *testing.T, handler http.HandlerFunc) rotatingTransport {
		isolated := httptest.NewServer(serveFakeNode(newRejectingNode(http.StatusServiceUnavailable, api.ProblemUnavailable, 0)))
		running := httptest.NewServer(handler)
		listeners := map[string]net.Listener{"127.0.0.1:80": isolated.Listener, "127.0.0.2:80": running.Listener}
		transport := newRotatingTransport(&http.Transport{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, network, listeners[address].Addr().String())
		}})
		transport.rotation.lookUpHost = func(context.Context, string, string) ([]netip.Addr, error) {
			return []netip.Addr{netip.MustParseAddr("127.0.0.1"), netip.MustParseAddr("127.0.0.2")}, nil
		}
		t.Cleanup(isolated.Close)
		t.Cleanup(running.Close)
		return transport
	}
	t.Run("viewer", func(t *testing.T) {
		viewer, _ := NewViewer(ViewerOptions{DirectoryURLs: urls, Stream: "chess", Transport: newTransport(t, serveFakeNode(serveNextSegment))})
		defer viewer.Close(t.Context())
		expectDelivery(t, viewer, "", 10)
	})
	t.Run("entry list", func(t *testing.T) {
		serveList := api.NewJSONHandler(func(*http.Request) (EntryList, error) { return EntryList{}, nil })
		if _, err := FetchEntryList(t.Context(), EntryListOptions{URLs: urls, Transport: newTransport(t, serveList)}); err != nil {
			t.Error(err)
		}
	})
	t.Run("publisher", func(t *testing.T) {
		publisher, _ := NewPublisher(PublisherOptions{URLs: urls, Stream: "chess", Key: "k", Transport: newTransport(t, serveFakeNode(acknowledgeUpload))})
		if _, err := publishSegment(t, publisher); err != nil {
			t.Error(err)
		}
	})
}
