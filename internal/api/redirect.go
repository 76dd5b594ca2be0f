package api

// HeaderRedirectReason says why a viewer is redirected.
const HeaderRedirectReason = "Bitlark-Redirect-Reason"

// Values of HeaderRedirectReason.
const (
	// RedirectReasonLookup is the answer of a directory node.
	RedirectReasonLookup = "lookup"
	// RedirectReasonPlacement means that the server lacks the stream, and another has it.
	RedirectReasonPlacement = "placement"
	// RedirectReasonFull means that the server has no capacity for the viewer.
	RedirectReasonFull = "full"
	// RedirectReasonAddressLimit means that the client's address has its share of the server.
	RedirectReasonAddressLimit = "address_limit"
	// RedirectReasonStale means that the server has no recent freshness proof.
	RedirectReasonStale = "stale"
	// RedirectReasonMove is a planned move to a reserved slot.
	RedirectReasonMove = "move"
	// RedirectReasonForward means that the token's slot has already gone to another server.
	RedirectReasonForward = "forward"
)
