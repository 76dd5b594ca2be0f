package metadata

import "bitlark.example/bitlark/internal/cluster"

// SetPrivacySummary publishes cluster.Member.PrivacySummary in the background. Before Run, it makes
// summary part of the first registration.
func (c *Client) SetPrivacySummary(summary string) {
	c.updateSelf(func(self *cluster.Member) { self.PrivacySummary = summary })
}
