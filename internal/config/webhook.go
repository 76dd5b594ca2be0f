package config

import (
	"errors"
	"fmt"
	"net/url"
	"slices"
)

// checkWebhooks does not quote a URL, which may contain a credential.
func (d Directory) checkWebhooks() (err error) {
	if (len(d.WebhookURLs) == 0) != (d.WebhookSecretFile == "") {
		err = errors.New("webhook-urls and webhook-secret-file must be set together")
	}
	for index, text := range d.WebhookURLs {
		if parsed, parseErr := url.Parse(text); parseErr != nil || parsed.Hostname() == "" || parsed.User != nil || parsed.Scheme != "http" && parsed.Scheme != "https" {
			err = errors.Join(err, fmt.Errorf("item %d of webhook-urls is invalid, expected an http or https URL with a host, and without a user or password", index+1))
		} else if slices.Contains(d.WebhookURLs[:index], text) {
			err = errors.Join(err, fmt.Errorf("item %d of webhook-urls repeats an earlier one", index+1))
		}
	}
	return err
}
