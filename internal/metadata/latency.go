package metadata

import "time"

// GetCallLatency returns the recent mean time of a successful call to etcd. The renewals of the lease keep it current.
func (c *Client) GetCallLatency() time.Duration { return c.etcd.GetCallLatency() }
