package replica

// GetOpenSuccessor returns Open if it directly follows the newest segment, in a running broadcast and in the same container, and
// otherwise nil.
func (s *Snapshot) GetOpenSuccessor() *OpenSegment {
	newest := s.GetNewest()
	if s.Open == nil || newest == nil || s.Ended || s.Open.Info.PreviousNumber != newest.Number ||
		s.Open.Info.GetMediaSequence() != newest.GetMediaSequence()+1 || s.Open.Info.ContentType != newest.ContentType {
		return nil
	}
	return s.Open
}
