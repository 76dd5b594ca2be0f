package api

import (
	"net/url"
	"strings"
	"time"
)

// ParseQueryTime returns the RFC 3339 time in the parameter name. It also accepts the plus sign of an offset
// unescaped, which a query decodes as a space.
func ParseQueryTime(query url.Values, name string) (time.Time, error) {
	parsed, err := time.Parse(time.RFC3339, strings.ToUpper(strings.ReplaceAll(query.Get(name), " ", "+")))
	if err != nil {
		return parsed, NewInvalidRequest("%s is %.80q, expected a time in RFC 3339 such as 2027-01-09T20:16:27.424Z", name, query.Get(name))
	}
	return parsed, nil
}
