package validate

import (
	"cmp"
	"maps"
	"math"
	"net/http"
	"slices"
	"time"

	"bitlark.example/bitlark/test/blackbox/history"
)

// neverConfirmed is the instant of an admin call without a confirmation.
const neverConfirmed = time.Duration(math.MaxInt64 / 2)

// steeringRoute lists servers, and has nothing of the stream.
const steeringRoute = "steering.json"

// validateAccess checks the probes of each stream against its admin calls.
func (v *validator) validateAccess() {
	slices.SortStableFunc(v.AccessEvents, func(a, b *history.AccessEvent) int { return cmp.Compare(a.StartedAt, b.StartedAt) })
	calls := map[string][]*history.AccessEvent{}
	for _, e := range v.AccessEvents {
		if e.Kind == history.KindAdminCall {
			isExpected := isConfirmed(e) || e.Canceled || isVersionLookup(e, calls[e.Stream])
			v.checkExcusable(isExpected, v.hasFault(e.StartedAt, e.FinishedAt), "access/call-unconfirmed", &e.Exchange, "no node is failing")
			calls[e.Stream] = append(calls[e.Stream], e)
		}
	}
	// routeProbes has a successful probe of each route, or else any.
	routeProbes := map[string]*history.AccessEvent{}
	for _, e := range v.AccessEvents {
		if e.Kind != history.KindProbe || e.Status == 0 {
			continue
		}
		if routeProbes[e.Route] == nil || e.Status/100 == 2 {
			routeProbes[e.Route] = e
		}
		if e.Route == history.RouteUpload {
			if revokedAt := findConfirmation(calls[e.Stream], history.RouteNewKey, history.RouteTakedown); e.StartedAt > revokedAt {
				v.checkCondition(e.Status/100 != 2, "access/revoked-key-saved", &e.Exchange, "the key was revoked at %v", revokedAt)
			}
		} else {
			v.validatePlaybackProbe(e, calls[e.Stream])
		}
	}
	for _, route := range slices.Sorted(maps.Keys(routeProbes)) {
		v.checkCondition(routeProbes[route].Status/100 == 2, "access/route-never-served", &routeProbes[route].Exchange, "so its refusals prove nothing")
	}
}

func (v *validator) validatePlaybackProbe(e *history.AccessEvent, calls []*history.AccessEvent) {
	if takenDownAt := findConfirmation(calls, history.RouteTakedown); e.StartedAt > takenDownAt+freshnessBound && e.Route != steeringRoute {
		v.checkCondition(e.Status/100 != 2, "access/takedown-served", &e.Exchange, "the takedown was confirmed at %v", takenDownAt)
	}
	sentAt := max(e.HeadersAt, e.LastByteAt)
	privateSince, mayBePrivate := neverConfirmed, false
	for _, call := range calls {
		switch {
		case call.StartedAt > sentAt:
		case call.Route == history.RoutePublic: // An attempt without a confirmation may have been applied too.
			privateSince = neverConfirmed
			mayBePrivate = mayBePrivate && (!isConfirmed(call) || e.StartedAt < call.FinishedAt+freshnessBound)
		case call.Route == history.RoutePrivate:
			if mayBePrivate = true; isConfirmed(call) {
				privateSince = min(privateSince, call.FinishedAt)
			}
		}
	}
	// A higher rendition on a full server also gets 403.
	switch isUnauthorized := e.Status == http.StatusForbidden && e.Problem != "no-capacity"; {
	case e.Credential == history.CredentialValid:
		v.checkCondition(!isUnauthorized, "access/signed-refused", &e.Exchange, "the signature is valid")
	case sentAt > privateSince+freshnessBound:
		v.checkCondition(e.Status != http.StatusOK, "access/unsigned-served", &e.Exchange, "credential %s; private since %v", e.Credential, privateSince)
	case !mayBePrivate && e.Credential == history.CredentialNone:
		v.checkExcusable(!isUnauthorized, v.hasFault(e.StartedAt, e.FinishedAt), "access/public-refused", &e.Exchange, "the stream is public")
	}
}

func isConfirmed(call *history.AccessEvent) bool {
	return call.HasStatus(http.StatusOK, http.StatusCreated, http.StatusNoContent)
}

// isVersionLookup reports whether call is the documented 428 of {"private": false} without Bitlark-If-Version.
// The call that follows a 428 has that header, so it must not get another.
func isVersionLookup(call *history.AccessEvent, earlierCalls []*history.AccessEvent) bool {
	hasVersion := len(earlierCalls) > 0 && earlierCalls[len(earlierCalls)-1].HasStatus(http.StatusPreconditionRequired)
	return call.Route == history.RoutePublic && !hasVersion && call.HasStatus(http.StatusPreconditionRequired) && call.Problem == "version-required"
}

// findConfirmation returns the end of the first confirmed call with one of the routes.
func findConfirmation(calls []*history.AccessEvent, routes ...string) time.Duration {
	for _, call := range calls {
		if isConfirmed(call) && slices.Contains(routes, call.Route) {
			return call.FinishedAt
		}
	}
	return neverConfirmed
}
