package api

import (
	"cmp"
	"net/http"
	"strconv"
)

// GetPageLimit returns the QueryLimit of request, or MaxPageSize. The error is a *Problem.
func GetPageLimit(request *http.Request) (int, error) {
	text := request.URL.Query().Get(QueryLimit)
	limit, err := strconv.Atoi(cmp.Or(text, strconv.Itoa(MaxPageSize)))
	if err != nil || limit < 1 || limit > MaxPageSize {
		return 0, NewInvalidRequest("%s is %.32q, expected 1 to %d", QueryLimit, text, MaxPageSize)
	}
	return limit, nil
}
