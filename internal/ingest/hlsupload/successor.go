package hlsupload

import (
	"cmp"
)

// getLatestService returns s, or the Service that has replaced it after a restore of etcd.
func (s *Service) getLatestService() *Service {
	if s.options.Latest == nil {
		return s
	}
	return cmp.Or(s.options.Latest.Load(), s)
}
