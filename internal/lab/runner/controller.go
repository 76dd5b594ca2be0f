package runner

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/lab/labtls"
	"bitlark.example/bitlark/internal/lab/linksim"
	"bitlark.example/bitlark/internal/lab/runner/plan"
	"bitlark.example/bitlark/internal/lab/runner/wire"
)

const (
	requestTimeout = 2500 * time.Millisecond
	// maxAdminAttempts is the number of directory nodes that one query tries.
	maxAdminAttempts = 4
	// maxIdleConnections spares a directory node a handshake for each of a snapshot's concurrent requests.
	maxIdleConnections = 256
)

// controller sends the lab's own requests, which the link emulator neither delays nor cuts.
type controller struct {
	dial      func(ctx context.Context, address string) (net.Conn, error)
	transport *http.Transport
	// admins holds one client for each of a few directory nodes, in different regions if possible.
	admins []*client.Admin
}

func newController(p *plan.Plan, options Options, identity *labtls.Identity) (*controller, error) {
	emulator, err := linksim.New(linksim.Options{RoundTrips: p.BuildRoundTrips()})
	if err != nil {
		return nil, err
	}
	c := &controller{dial: func(ctx context.Context, address string) (net.Conn, error) {
		return emulator.DialAs(ctx, linksim.Endpoint{Kind: linksim.KindController}, address)
	}}
	c.transport = wire.NewPooledTransport(c.dial)
	c.transport.DialTLSContext, c.transport.TLSClientConfig = nil, identity.ClientConfig
	c.transport.MaxIdleConnsPerHost = maxIdleConnections
	directories := p.BuildDirectoryLists(plan.PortPriority)
	for attempt := range maxAdminAttempts {
		urls := directories.GetURLs((options.HostIndex+attempt)%len(directories), options.HostIndex/len(directories)+attempt)
		admin, err := client.NewAdmin(client.AdminOptions{DirectoryURLs: urls[:1], Token: options.Secret, Transport: c.transport})
		if err != nil {
			return nil, err
		}
		c.admins = append(c.admins, admin)
	}
	return c, nil
}

func (c *controller) getStream(ctx context.Context, stream string) (client.StreamStatus, error) {
	var failures []error
	for _, admin := range c.admins {
		attemptContext, cancel := context.WithTimeout(ctx, requestTimeout)
		status, err := admin.GetStream(attemptContext, stream)
		cancel()
		if err == nil {
			return status, nil
		}
		failures = append(failures, err)
	}
	return client.StreamStatus{}, errors.Join(failures...)
}

func (c *controller) checkHealth(ctx context.Context, node plan.Node) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, node.GetURL(plan.PortPublic)+"/healthz", nil)
	if err != nil {
		return err
	}
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		problem, _ := io.ReadAll(response.Body) // The status suffices if the body fails.
		return fmt.Errorf("/healthz has status %d, expected 200: %s", response.StatusCode, problem)
	}
	return nil
}
