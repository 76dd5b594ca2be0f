package hls

import (
	"errors"
	"net/http"
	"strconv"
	"strings"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/delivery"
	"bitlark.example/bitlark/internal/media/vod"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
)

// Values of the resource label.
const (
	resourceEntry          = "entry"
	resourcePlaylist       = "playlist"
	resourceSegment        = "segment"
	resourcePart           = "part"
	resourceInitialization = "initialization"
	resourceUnknown        = "unknown"
)

// sessionFile is a file below a sessionPath.
type sessionFile struct {
	resource string
	// number is that of a segment, or the discontinuity count of an initialization section.
	number    uint64
	partIndex int
}

func parseFileName(name string) sessionFile {
	if _, name = api.SplitSessionFile(name); name == playlistFile {
		return sessionFile{resource: resourcePlaylist}
	}
	stem, extension, _ := strings.Cut(name, ".")
	digits, isInitialization := strings.CutPrefix(stem, initializationPrefix)
	number, err := strconv.ParseUint(digits, 10, 64)
	indexText, partExtension, _ := strings.Cut(extension, ".")
	partIndex, indexErr := strconv.ParseUint(indexText, 10, 16)
	switch {
	case err == nil && isInitialization && extension == "mp4":
		return sessionFile{resource: resourceInitialization, number: number}
	case err != nil || isInitialization:
	case extension == "ts" || extension == "m4s":
		return sessionFile{resource: resourceSegment, number: number}
	case indexErr == nil && number > 0 && partIndex < segment.MaxPartCount && (partExtension == "ts" || partExtension == "m4s"):
		return sessionFile{resourcePart, number, int(partIndex)}
	}
	return sessionFile{resource: resourceUnknown}
}

func (s *Service) handleSessionFile(writer http.ResponseWriter, request *http.Request) {
	path, _, err := parseSessionPath(request, s.options.Signer)
	var directive reloadDirective
	if err == nil && request.URL.RawQuery != "" && parseFileName(request.PathValue("file")).resource == resourcePlaylist {
		directive = parseReloadDirective(path.query, path.partTarget != 0 && path.firstNumber != 0 && !path.isChromium)
		directive.awaited.Rendition = path.rendition
	}
	if directive.awaited.MediaSequence != 0 {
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
	parsed := parseFileName(file)
	resource := parsed.resource
	if err == nil {
		// Chromium's own player, which sends Range, fails if a reload just after its start has no
		// new segment. Players that time their reloads, such as hls.js, do not send it.
		needsUnseenSegment := resource == resourcePlaylist && directive.awaited.MediaSequence == 0 && request.Header.Get("Range") != ""
		if needsUnseenSegment {
			s.extendSlot(path.getSlotClaims(), timeouts.SlotLease)
			directive.receivedAt = time.Now()
			s.catalog.waitForUnseenSegment(request.Context(), path)
		}
		if isHeld := needsUnseenSegment || !directive.blockedAt.IsZero(); isHeld && s.options.CheckHeldRequest != nil {
			err = s.options.CheckHeldRequest(request, path.stream, directive.receivedAt)
		}
		if err == nil {
			err = s.serveSessionFile(writer, request, path, parsed, directive)
		}
		if errors.Is(err, errSegmentAwaited) {
			for _, name := range []string{api.HeaderRaid, api.HeaderRaidDelay, api.HeaderRaidID} { // The raid may be canceled during the next wait.
				delete(writer.Header(), name)
			}
			return false
		} else if err == nil && needsUnseenSegment {
			s.catalog.markSeen(path)
		}
	}
	err = s.checkRedirectSignature(request, path.stream, directive, err)
	if resource == resourceSegment && s.options.ReportFetch != nil {
		s.options.ReportFetch(path.stream, parsed.number, err)
	}
	s.finishRequest(writer, request, resource, err, func(token string) string {
		path.token = token
		targetDuration := s.catalog.getTargetDuration(path)
		s.redirects.recordRedirect(path.stream, targetDuration)
		previous := s.catalog.getProgress(path.getDefaultKey(), path.viewerID)
		if resource == resourcePlaylist {
			raiseQueryNumber(request.URL, queryTargetDuration, uint64(targetDuration/time.Second))
			if path.partTarget != 0 {
				raiseQueryNumber(request.URL, queryPartTarget, uint64(previous.partTarget.Milliseconds()))
			}
		}
		if path.firstNumber != 0 { // The next server may lag.
			path.firstNumber = max(path.firstNumber, previous.firstNumber)
		}
		return path.buildPath(file)
	})
	return true
}

// checkRedirectSignature replaces the redirect of a held request by a 503 if its signature is about to expire. A browser would follow
// it without the page's script, whereas a retry has the renewed signature.
func (s *Service) checkRedirectSignature(request *http.Request, stream string, directive reloadDirective, err error) error {
	_, isRedirect := errors.AsType[*delivery.Redirect](err)
	if !isRedirect || directive.receivedAt.IsZero() || s.options.CheckHeldRequest == nil {
		return err
	}
	if s.options.CheckHeldRequest(request, stream, time.Now().Add(timeouts.HeaderDeadline)) == nil {
		return err
	}
	return api.NewProblem(http.StatusServiceUnavailable, api.ProblemUnavailable,
		"the signature would not outlast a redirect, so repeat the request with a current one").WithRetryAfter(time.Second)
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

func (s *Service) serveSessionFile(writer http.ResponseWriter, request *http.Request, path sessionPath, file sessionFile, directive reloadDirective) error {
	if file.resource == resourceUnknown {
		return api.NewProblem(http.StatusNotFound, api.ProblemNotFound, "an HLS session has no file %q", request.PathValue("file"))
	}
	holdTime := segmentHoldTime
	if file.resource == resourcePlaylist {
		holdTime = playlistHoldTime
	}
	ctx, receivedAt := request.Context(), time.Now()
	viewer := newSessionRequest(path.stream, path.token, path.region, path.query)
	viewer.BlockedAt, viewer.Rendition = directive.blockedAt, path.rendition
	respond := func(session Session) error {
		switch path.key = session.GetReplicaKey(); file.resource {
		case resourcePlaylist:
			return s.servePlaylist(writer, request, session, path, directive, receivedAt)
		case resourceSegment:
			return serveSegment(ctx, writer, session, file.number)
		case resourcePart:
			return s.servePart(ctx, writer, session, cluster.FormatReplicaKey(path.stream, path.rendition), file.number, file.partIndex)
		default:
			return s.serveInitialization(ctx, writer, session, path, file.number, receivedAt)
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
			s.catalog.refreshIndex(ctx, s.catalog.selectIndexKey(path.key, path.rendition, nil))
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
	// A session that began with the new broadcast in another rendition must not get the end of the previous one.
	if newest := snapshot.GetNewest(); newest == nil || snapshot.IsStarting && newest.Number < path.firstNumber {
		return explainEmptyWindow(path.stream, snapshot)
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
	isSwitchDue := notice.To != "" && listed.parts.target == 0 && time.Until(notice.SwitchAt) <= timeouts.SilenceTimeout
	if err := directive.checkPlaylist(listed, snapshot); errors.Is(err, errSegmentAwaited) && isSwitchDue {
		return s.newPlainReloadRedirect(path)
	} else if err != nil {
		return err
	}
	canBlockReload := path.targetDuration == 0 && !isSwitchDue
	writeDocument(writer, vod.ContentType, s.catalog.formatSharedPlaylist(path, listed, canBlockReload))
	return nil
}
