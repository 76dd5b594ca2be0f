package api

// PathIngressStatus returns the IngressStatus of an ingress.
const PathIngressStatus = "/v1/ingress/status"

// IngressStatus describes one ingress. For one that does not answer, ID is the host and port of its URL.
type IngressStatus struct {
	ID                string    `json:"id"`
	State             NodeState `json:"state"`
	BroadcastCount    int       `json:"broadcast_count"`
	MaxBroadcastCount int       `json:"max_broadcast_count"`
	Warnings          []string  `json:"warnings,omitempty"`
}
