package directory

// FollowRestore makes s the successor of a Service that had formerMetadata.
func (s *Service) FollowRestore(formerMetadata Metadata) {
	former := &Service{options: s.options}
	former.options.Metadata, former.forwarder = formerMetadata, &forwarder{Service: former}
	s.adoptPredecessor(former)
}
