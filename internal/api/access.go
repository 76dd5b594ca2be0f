package api

// RouteSetAccess makes a stream private or public. Its body is an AccessRequest.
const RouteSetAccess = "PUT /v1/admin/streams/{stream}/access"

// ProblemAccessConflict indicates that the nodes' settings exclude the requested access.
const ProblemAccessConflict ProblemType = "urn:bitlark:access-conflict"

// AccessRequest is the body of RouteSetAccess.
type AccessRequest struct {
	// Private is required.
	Private *bool `json:"private"`
}
