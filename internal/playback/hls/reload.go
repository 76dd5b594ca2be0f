package hls

import (
	"errors"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/delivery"
	"bitlark.example/bitlark/internal/replica"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timing"
)

// Blocking reloads (draft-pantos-hls-rfc8216bis, 6.2.5.2).
const (
	queryAwaitedPart = "_HLS_part"
	// maxBlockedTargetDurations is the wait after which a blocking reload gets 503.
	maxBlockedTargetDurations = 3
)

// errSegmentAwaited indicates that a blocking reload must wait again.
var errSegmentAwaited = errors.New("the playlist lacks the awaited segment")

// errReloadTimeout marks the 503 of a blocking reload, which is not held like a refusal.
var errReloadTimeout = errors.New("the blocking reload has timed out")

// reloadDirective is what the query of a playlist request asks the server to wait for. The zero value is a plain request.
type reloadDirective struct {
	awaited delivery.PlaylistPosition
	// isRequired is true if a playlist without awaited is no valid response.
	isRequired bool
	// problem is the response to a malformed query, unless the playlist has ended.
	problem error
	// receivedAt is the arrival of the request, and blockedAt the start of its latest wait.
	receivedAt, blockedAt time.Time
}

func parseReloadDirective(query url.Values, hasParts bool) reloadDirective {
	directive := reloadDirective{isRequired: query.Has(api.QueryAwaitedSegment), receivedAt: time.Now()}
	if query.Has(queryAwaitedPart) && !directive.isRequired {
		return reloadDirective{problem: api.NewInvalidRequest("%s requires %s", queryAwaitedPart, api.QueryAwaitedSegment)}
	}
	for _, name := range []string{queryAwaitedPart, api.QueryPolledSegment, api.QueryAwaitedSegment} {
		if !query.Has(name) {
			continue
		}
		value, err := strconv.ParseUint(query.Get(name), 10, 64)
		if err != nil {
			return reloadDirective{problem: api.NewInvalidRequest("%s is %q, expected a decimal integer", name, query.Get(name))}
		}
		if name != queryAwaitedPart {
			directive.awaited.MediaSequence = value
		} else if hasParts { // Otherwise every part is listed with its segment.
			directive.awaited.PartCount = int(min(value, segment.MaxPartCount)) + 1
		}
	}
	return directive
}

// checkPlaylist returns nil if listed, which ends with snapshot, answers the request.
func (d reloadDirective) checkPlaylist(listed mediaPlaylist, snapshot *replica.Snapshot) error {
	maxSequence := listed.infos[len(listed.infos)-1].GetMediaSequence() + delivery.GetMaxReloadLead(snapshot)
	timeout := maxBlockedTargetDurations * listed.targetDuration
	switch {
	case listed.hasEnded:
		return nil
	case !d.isRequired || d.awaited.IsListed(snapshot):
		return d.problem
	case d.awaited.MediaSequence > maxSequence:
		return api.NewInvalidRequest("%s is %d, expected at most %d", api.QueryAwaitedSegment, d.awaited.MediaSequence, maxSequence)
	case time.Since(d.receivedAt) >= timeout:
		return errors.Join(errReloadTimeout, api.NewProblem(http.StatusServiceUnavailable, api.ProblemUnavailable,
			"the broadcaster has not saved media sequence number %d within %v", d.awaited.MediaSequence, timeout).WithRetryAfter(time.Second))
	}
	return errSegmentAwaited
}

// serveBlockingReload alternates between a wait of up to timeouts.HoldTime and the checks of a plain request. A blocked
// viewer therefore keeps its slot, and is moved or refused as early as one that polls.
func (s *Service) serveBlockingReload(writer http.ResponseWriter, request *http.Request, path sessionPath, directive reloadDirective) {
	ctx, targetDuration := request.Context(), s.catalog.getTargetDuration(path)
	directive.blockedAt = time.Now()
	deadline := directive.receivedAt.Add(maxBlockedTargetDurations * targetDuration)
	s.blockReload(ctx, writer, path.getSlotClaims(), directive.awaited, deadline, func(writer http.ResponseWriter, isOutdated bool) {
		var err error
		if isOutdated { // Only a player that still runs repeats the request.
			err = s.newPlainReloadRedirect(path)
		}
		if isAnswered := s.writeSessionFile(writer, request, path, directive, err); !isAnswered {
			timing.SleepFor(ctx, proofPollInterval-time.Since(directive.blockedAt)) // While the proof is overdue, each wait ends at once.
			s.serveBlockingReload(writer, request, path, directive)
		}
	})
}

// newPlainReloadRedirect makes the player repeat its request on this server, without a directive.
func (s *Service) newPlainReloadRedirect(path sessionPath) error {
	return &delivery.Redirect{Target: s.options.Self, Token: path.token, Reason: api.RedirectReasonForward}
}
