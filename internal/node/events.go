package node

import (
	"context"
	"fmt"
	"net/http"

	"bitlark.example/bitlark/internal/access"
	"bitlark.example/bitlark/internal/config"
	"bitlark.example/bitlark/internal/events"
	"bitlark.example/bitlark/internal/events/webhook"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/transport/http1"
)

// CheckWebhookSecrets returns the error with which webhook-secret-file would stop the start of a directory node.
func CheckWebhookSecrets(settings config.Directory) error {
	_, err := loadWebhookSigner(settings)
	return err
}

// loadWebhookSigner returns nil if settings have no webhook.
func loadWebhookSigner(settings config.Directory) (webhook.Signer, error) {
	if len(settings.WebhookURLs) == 0 {
		return nil, nil
	}
	secrets, err := config.ReadSecretFile("webhook-secret-file", settings.WebhookSecretFile)
	if err != nil {
		return nil, err
	}
	signer, err := webhook.NewSigner(secrets)
	if err != nil {
		return nil, fmt.Errorf("webhook-secret-file %q: %w", settings.WebhookSecretFile, err)
	}
	return signer, nil
}

// addEventServices adds the event feed and a sender for each of webhookURLs to a directory node.
func (m *member) addEventServices(mux *access.Mux, webhookURLs []string, signer webhook.Signer) {
	feed := events.NewFeed(events.Options{Self: m.self.ID, Roster: m.metadata, Store: m.metadata.EventStore, Logger: m.Logger, Metrics: m.Metrics})
	feed.RegisterRoutes(mux)
	transport, metrics := http1.CloneTransport(http.DefaultTransport.(*http.Transport)), webhook.NewMetrics(m.Metrics)
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost = 0, webhook.MaxConcurrentRequests
	m.addServices(feed.Run, func(ctx context.Context) error { <-ctx.Done(); transport.CloseIdleConnections(); return nil })
	for _, url := range webhookURLs {
		m.addServices(webhook.NewSender(webhook.Options{
			Self: metadata.Holder{ID: m.self.ID, BootID: m.self.BootID}, URL: url, Signer: signer, Transport: transport,
			Store: m.metadata, WaitForEvents: feed.WaitForEvents, Logger: m.Logger, Metrics: metrics,
		}).Run)
	}
}
