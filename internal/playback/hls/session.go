package hls

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/delivery/egress"
	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
)

// Values of the resource label.
const (
	resourceEntry          = "entry"
	resourcePlaylist       = "playlist"
	resourceSegment        = "segment"
	resourceInitialization = "initialization"
	resourceUnknown        = "unknown"
)

// parseFileName returns the resource that file names, and its segment number or discontinuity count.
func parseFileName(file string) (resource string, number uint64) {
	if file == playlistFile {
		return resourcePlaylist, 0
	}
	stem, extension, _ := strings.Cut(file, ".")
	digits, isInitialization := strings.CutPrefix(stem, initializationPrefix)
	number, err := strconv.ParseUint(digits, 10, 64)
	switch {
	case err == nil && isInitialization && extension == "mp4":
		return resourceInitialization, number
	case err == nil && !isInitialization && (extension == "ts" || extension == "m4s"):
		return resourceSegment, number
	}
	return resourceUnknown, 0
}

func (s *Service) handleSessionFile(writer http.ResponseWriter, request *http.Request) {
	path, _, err := parseSessionPath(request, s.options.Signer)
	var directive reloadDirective
	if err == nil && request.URL.RawQuery != "" && request.PathValue("file") == playlistFile {
		directive = parseReloadDirective(request.URL.Query())
	}
	if directive.mediaSequence != 0 {
		s.serveBlockingReload(writer, request.Clone(request.Context()), path, directive) // The server reuses the original request.
		return
	}
	s.writeSessionFile(writer, request, path, directive, err)
}

// writeSessionFile sends the requested file, or err if that is not nil. It sends nothing while directive awaits a segment.
func (s *Service) writeSessionFile(writer http.ResponseWriter, request *http.Request, path sessionPath, directive reloadDirective, err error) (isAnswered bool) {
	api.SetPlaybackHeaders(writer.Header())
	writer.Header().Set("Cache-Control", "private") // A shared cache would serve a segment after its signature has expired.
	file := request.PathValue("file")
	resource, number := parseFileName(file)
	if err == nil {
		// Chromium's own player, which sends Range, fails if a reload just after its start has no
		// new segment. Players that time their reloads, such as hls.js, do not send it.
		needsUnseenSegment := resource == resourcePlaylist && directive.mediaSequence == 0 && request.Header.Get("Range") != ""
		if needsUnseenSegment {
			s.extendSlot(path.getSlotClaims(), timeouts.SlotLease)
			s.catalog.waitForUnseenSegment(request.Context(), path.stream, path.viewerID)
		}
		if err = s.serveSessionFile(writer, request, path, resource, number, directive); errors.Is(err, errSegmentAwaited) {
			for _, name := range []string{api.HeaderRaid, api.HeaderRaidDelay, api.HeaderRaidID} { // The raid may be canceled during the next wait.
				delete(writer.Header(), name)
			}
			return false
		} else if err == nil && needsUnseenSegment {
			s.catalog.markSeen(path.stream, path.viewerID)
		}
	}
	if resource == resourceSegment && s.options.ReportFetch != nil {
		s.options.ReportFetch(path.stream, number, err)
	}
	s.finishRequest(writer, request, resource, err, func(token string) string {
		path.token = token
		targetDuration := s.catalog.getTargetDuration(path)
		s.redirects.recordRedirect(path.stream, targetDuration)
		if resource == resourcePlaylist {
			setTargetDuration(request.URL, targetDuration)
		}
		if path.firstNumber != 0 { // The next server may lag.
			path.firstNumber = max(path.firstNumber, s.catalog.getProgress(path.stream, path.viewerID).firstNumber)
		}
		return path.buildPath(file)
	})
	return true
}

func (s *Service) handleLeave(writer http.ResponseWriter, request *http.Request) {
	api.SetPlaybackHeaders(writer.Header())
	_, claims, err := parseSessionPath(request, s.options.Signer)
	if err != nil {
		api.WriteError(writer, err)
		return
	}
	s.options.Delivery.ReleaseSlot(claims)
	writer.WriteHeader(http.StatusNoContent)
}

func (s *Service) serveSessionFile(writer http.ResponseWriter, request *http.Request, path sessionPath, resource string, number uint64, directive reloadDirective) error {
	if resource == resourceUnknown {
		return api.NewProblem(http.StatusNotFound, api.ProblemNotFound, "an HLS session has no file %q", request.PathValue("file"))
	}
	holdTime := segmentHoldTime
	if resource == resourcePlaylist {
		holdTime = playlistHoldTime
	}
	ctx, receivedAt := request.Context(), time.Now()
	viewer := newSessionRequest(path.stream, path.token, path.region, request.URL.Query())
	viewer.BlockedAt = directive.blockedAt
	respond := func(session Session) error {
		switch resource {
		case resourcePlaylist:
			return s.servePlaylist(writer, request, session, path, directive, receivedAt)
		case resourceSegment:
			return serveSegment(ctx, writer, session, number)
		default:
			return s.serveInitialization(ctx, writer, session, path.stream, number)
		}
	}
	// Each attempt has a new session, so that the wait for a listing does not outdate the snapshot.
	for {
		waitTime := time.Since(receivedAt)
		switch err := s.runSession(request, viewer, holdTime, respond); {
		case !isIncomplete(err):
			return err
		case waitTime > listingHoldTime || ctx.Err() != nil:
			return api.NewProblem(http.StatusServiceUnavailable, api.ProblemUnavailable,
				"the playlist of stream %s cannot continue within %v: %v", path.stream, listingHoldTime, err).WithRetryAfter(time.Second)
		case errors.Is(err, errListingNeeded):
			s.catalog.refreshIndex(ctx, path.stream)
		default:
			timing.SleepFor(ctx, proofPollInterval)
		}
	}
}

func (s *Service) servePlaylist(writer http.ResponseWriter, request *http.Request, session Session, path sessionPath, directive reloadDirective, receivedAt time.Time) error {
	isProven := !session.GetProofTime().Before(receivedAt)
	snapshot, err := session.WaitUntilCurrent(request.Context())
	if err != nil {
		return err
	}
	notice := session.GetRaidNotice()
	notice.SetHeaders(writer.Header(), snapshot.Ended)
	if len(snapshot.Segments) == 0 {
		return api.NewOfflineProblem(path.stream)
	}
	session.CommitSlot()
	listed, err := s.catalog.continuePlaylist(path, snapshot, session.GetAdmissionTime(), isProven)
	if err != nil {
		return err
	}
	if reloadInterval := computeReloadInterval(listed.targetDuration); reloadInterval > timeouts.SlotLease {
		s.extendSlot(path.getSlotClaims(), reloadInterval)
	}
	// A browser caches the 301 of a move for one exact URL, so a player that was redirected must keep its
	// query constant. An announced switch needs an idle connection.
	isSwitchDue := notice.To != "" && time.Until(notice.SwitchAt) <= timeouts.SilenceTimeout
	if err := directive.checkPlaylist(listed); errors.Is(err, errSegmentAwaited) && isSwitchDue {
		return s.newPlainReloadRedirect(path)
	} else if err != nil {
		return err
	}
	canBlockReload := path.targetDuration == 0 && !isSwitchDue
	writeDocument(writer, playlistContentType, formatMediaPlaylist(listed.infos, listed.targetDuration, canBlockReload, listed.hasEnded))
	return nil
}

func fetchSegment(ctx context.Context, session Session, number uint64) (*segment.Segment, error) {
	fetched, err := session.FetchSegment(ctx, number)
	return fetched, api.ConvertReadError(err, number)
}

func serveSegment(ctx context.Context, writer http.ResponseWriter, session Session, number uint64) error {
	requested, err := fetchSegment(ctx, session, number)
	if err != nil {
		return err
	}
	session.CommitSlot()
	// VLC ignores a second EXT-X-MAP, and continues only if the segment itself has the new section.
	if isMP4(requested.Info) && !hasDiscontinuityTag(requested.Info) {
		if initialization, fragments, _ := media.SplitMP4(requested.Body); len(initialization) > 0 {
			requested = &segment.Segment{Info: requested.Info, SavedAt: requested.SavedAt, Body: fragments}
			writer = partialBodyWriter{writer}
		}
	}
	if err := session.WriteSegment(ctx, writer, requested); errors.Is(err, egress.ErrLinkBusy) {
		writer.Header().Del(api.HeaderDigest)
		writer.Header().Del(api.HeaderSegment)
		return err
	}
	return nil // Any other error ends a response that has begun.
}

// partialBodyWriter removes the digest of a whole segment from a response with a part of it.
type partialBodyWriter struct{ http.ResponseWriter }

func (w partialBodyWriter) Write(body []byte) (int, error) {
	w.Header().Del(api.HeaderDigest)
	return w.ResponseWriter.Write(body)
}

// Unwrap lets http.ResponseController set deadlines.
func (w partialBodyWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// serveInitialization sends the prefix of the newest segment with discontinuityCount.
func (s *Service) serveInitialization(ctx context.Context, writer http.ResponseWriter, session Session, stream string, discontinuityCount uint64) error {
	snapshot, err := session.WaitUntilCurrent(ctx)
	if err != nil {
		return err
	}
	if len(snapshot.Segments) == 0 {
		return api.NewOfflineProblem(stream)
	}
	number, err := s.catalog.findDiscontinuitySequence(stream, snapshot, discontinuityCount)
	if err != nil {
		return err
	}
	if number != 0 {
		fetched, err := fetchSegment(ctx, session, number)
		if err != nil {
			return err
		}
		// The size limit keeps this write, which bypasses the egress scheduler, small.
		if initialization, _, _ := media.SplitMP4(fetched.Body); len(initialization) > 0 && len(initialization) <= media.MaxInitializationBytes {
			writeDocument(writer, media.ContentTypeMP4, initialization)
			return nil
		}
	}
	return api.NewProblem(http.StatusNotFound, api.ProblemNotFound,
		"no segment with discontinuity sequence %d starts with an MP4 initialization section", discontinuityCount)
}
