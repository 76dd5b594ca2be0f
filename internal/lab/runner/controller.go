package runner

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/lab/linksim"
	"bitlark.example/bitlark/internal/lab/runner/plan"
	"bitlark.example/bitlark/internal/lab/runner/wire"
	"bitlark.example/bitlark/internal/timing"
)

const (
	// startTimeout bounds the start of the nodes in a run without a start time ahead.
	startTimeout       = 90 * time.Second
	healthPollInterval = 50 * time.Millisecond
	requestTimeout     = 2500 * time.Millisecond
	// maxAdminAttempts is the number of directory nodes that one query tries.
	maxAdminAttempts = 4
)

// controller sends the lab's own requests, which the link emulator neither delays nor cuts.
type controller struct {
	transport *http.Transport
	// admins holds one client for each of a few directory nodes, in different regions if possible.
	admins []*client.Admin
}

func newController(p *plan.Plan, options Options) (*controller, error) {
	emulator, err := linksim.New(linksim.Options{RoundTrips: p.BuildRoundTrips()})
	if err != nil {
		return nil, err
	}
	c := &controller{transport: wire.NewPooledTransport(func(ctx context.Context, address string) (net.Conn, error) {
		return emulator.DialAs(ctx, linksim.Endpoint{Kind: linksim.KindController}, address)
	})}
	directories := p.BuildDirectoryLists()
	for attempt := range maxAdminAttempts {
		urls := directories.GetURLs((options.HostIndex+attempt)%len(directories), attempt)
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
		return fmt.Errorf("/healthz has status %d, expected 200", response.StatusCode)
	}
	return nil
}

// startNodes starts the metadata nodes and then the others, and returns when all are healthy.
func (h *host) startNodes(ctx context.Context) error {
	startedAt := time.Now()
	deadline := h.plan.LoadStart
	if deadline.IsZero() || h.options.Rejoin {
		deadline = startedAt.Add(startTimeout)
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	for _, isMetadata := range []bool{true, false} {
		nodes := slices.DeleteFunc(slices.Clone(h.fleet.nodes), func(node *fleetNode) bool {
			return (node.Role == cluster.RoleMetadata) != isMetadata
		})
		for _, node := range nodes {
			if err := h.fleet.StartNode(node.ID); err != nil {
				return err
			}
		}
		for _, node := range nodes {
			if err := h.waitUntilHealthy(ctx, node); err != nil {
				return err
			}
		}
	}
	fmt.Fprintf(h.options.Progress, "%d of %d nodes run on this host and are ready after %.1f s\n",
		len(h.fleet.nodes), len(h.plan.Nodes), time.Since(startedAt).Seconds())
	return nil
}

func (h *host) waitUntilHealthy(ctx context.Context, node *fleetNode) error {
	for {
		err := h.controller.checkHealth(ctx, node.Node)
		if err == nil {
			return nil
		}
		for _, other := range h.fleet.nodes {
			if crashes := other.listCrashes(); len(crashes) > 0 {
				return errors.New(crashes[0])
			}
		}
		if !timing.SleepFor(ctx, healthPollInterval) {
			return fmt.Errorf("%s is not ready before the start of the load: %w", node.ID, err)
		}
	}
}
