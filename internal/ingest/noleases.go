package ingest

import (
	"bitlark.example/bitlark/internal/access"
	"bitlark.example/bitlark/internal/credentials"
)

// noPolicies is the access.PolicyStore of a Service without Options.Leases.
type noPolicies struct{}

func (noPolicies) GetPolicy(string) access.Policy    { return access.Policy{} }
func (noPolicies) GetSecrets() credentials.Secrets   { return nil }
func (noPolicies) MergePolicy(string, access.Policy) {}
