package config

import (
	"errors"
	"fmt"
	"net/url"
)

func (n Node) checkPriorityListener() error {
	if n.PriorityListen == "" {
		if n.PriorityURL != "" {
			return fmt.Errorf("priority-url is %q, expected none without priority-listen", n.PriorityURL)
		}
		return nil
	}
	err := checkListenAddress("priority-listen", n.PriorityListen)
	if n.PriorityURL == "" {
		return err
	}
	err = errors.Join(err, checkBaseURL("priority-url", n.PriorityURL))
	priority, priorityErr := url.Parse(n.PriorityURL)
	public, publicErr := url.Parse(n.PublicURL)
	// Both listeners have one certificate, and a publisher sends its key to no other scheme.
	if priorityErr == nil && publicErr == nil && (priority.Scheme != public.Scheme || priority.Hostname() != public.Hostname()) {
		err = errors.Join(err, fmt.Errorf("priority-url is %q, expected the scheme and the host name of public-url %q", n.PriorityURL, n.PublicURL))
	}
	return err
}
