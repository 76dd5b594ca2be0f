package config

import (
	"fmt"
	"regexp"
)

// failureDomainPattern accepts host names and IP addresses. It excludes capitals and spaces, with which two spellings
// of one name would count as two failure domains.
var failureDomainPattern = regexp.MustCompile(`^[a-z0-9_.:-]{0,253}$`)

func checkFailureDomain(name string) error {
	if !failureDomainPattern.MatchString(name) {
		return fmt.Errorf("failure-domain is %q, expected at most 253 characters of a-z, 0-9, _, ., : and -", name)
	}
	return nil
}
