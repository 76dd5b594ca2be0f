package metadata

import "bitlark.example/bitlark/internal/cluster"

// SetPrivacy publishes cluster.Member.Privacy and PrivacySummary in the background. Before Run, it makes
// them part of the first registration.
func (c *Membership) SetPrivacy(declared cluster.PrivacySettings, summary string) {
	c.updateSelf(func(self *cluster.Member) { self.Privacy, self.PrivacySummary = declared, summary })
}
