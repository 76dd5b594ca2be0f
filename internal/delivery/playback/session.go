package playback

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/delivery"
	"bitlark.example/bitlark/internal/egress"
	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timeouts"
)

// Values of the resource label.
const (
	resourceEntry          = "entry"
	resourcePlaylist       = "playlist"
	resourceSegment        = "segment"
	resourceInitialization = "initialization"
	resourceUnknown        = "unknown"
)

const (
	liveSegmentCount = 15
	// endListDelay keeps the playlist open after the last segment of a broadcast. Players stop for
	// good at EXT-X-ENDLIST, and a broadcaster that restarts ends its broadcast first.
	endListDelay = 15 * time.Second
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
	path, claims, err := parseSessionPath(request, s.options.Signer)
	if err == nil && request.URL.RawQuery != "" && request.PathValue("file") == playlistFile {
		if number, err := strconv.ParseUint(request.URL.Query().Get(api.QueryAwaitedSegment), 10, 64); err == nil {
			request := request.Clone(request.Context()) // The server reuses the original.
			s.blockReload(request.Context(), writer, claims, number, func(writer http.ResponseWriter, isOutdated bool) {
				var err error
				if isOutdated { // Only a player that still runs repeats the request.
					err = &delivery.Redirect{Target: s.options.Self, Token: path.token, Reason: api.RedirectReasonForward}
				}
				s.writeSessionFile(writer, request, path, err)
			})
			return
		}
	}
	s.writeSessionFile(writer, request, path, err)
}

// writeSessionFile sends the requested file, or err if that is not nil.
func (s *Service) writeSessionFile(writer http.ResponseWriter, request *http.Request, path sessionPath, err error) {
	api.SetPlaybackHeaders(writer.Header())
	writer.Header().Set("Cache-Control", "private") // A shared cache would serve a segment after its signature has expired.
	file := request.PathValue("file")
	resource, number := parseFileName(file)
	if err == nil {
		// Chromium's own player, which sends Range, fails if a reload just after its start has no
		// new segment. Players that time their reloads, such as hls.js, do not send it.
		needsUnseenSegment := resource == resourcePlaylist && request.Header.Get("Range") != ""
		if needsUnseenSegment {
			s.catalog.waitForUnseenSegment(request.Context(), path.stream, path.viewerID)
		}
		if err = s.serveSessionFile(writer, request, path, resource, number); err == nil && needsUnseenSegment {
			s.catalog.markSeen(path.stream, path.viewerID)
		}
	}
	s.finishRequest(writer, request, resource, err, func(token string) string {
		path.token = token
		floor := s.catalog.getFloor(path.stream, path.viewerID)
		if resource == resourcePlaylist {
			setTargetDuration(request.URL, max(path.targetDuration, floor.targetDuration))
		}
		if path.firstNumber != 0 { // The next server may lag, or know older segments than this one has listed.
			path.firstNumber = max(path.firstNumber, floor.number)
		}
		return path.buildPath(file)
	})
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

func (s *Service) serveSessionFile(writer http.ResponseWriter, request *http.Request, path sessionPath, resource string, number uint64) error {
	if resource == resourceUnknown {
		return api.NewProblem(http.StatusNotFound, api.ProblemNotFound, "an HLS session has no file %q", request.PathValue("file"))
	}
	holdTime := segmentHoldTime
	if resource == resourcePlaylist {
		holdTime = playlistHoldTime
	}
	ctx := request.Context()
	viewer := newSessionRequest(path.stream, path.token, path.region, request.URL.Query())
	return s.runSession(request, viewer, holdTime, func(session Session) error {
		switch resource {
		case resourcePlaylist:
			return s.servePlaylist(ctx, writer, session, path)
		case resourceSegment:
			return serveSegment(ctx, writer, session, number)
		default:
			return s.serveInitialization(ctx, writer, session, path.stream, number)
		}
	})
}

func (s *Service) servePlaylist(ctx context.Context, writer http.ResponseWriter, session Session, path sessionPath) error {
	snapshot, err := session.WaitUntilCurrent(ctx)
	if err != nil {
		return err
	}
	notice := session.GetRaidNotice()
	notice.SetHeaders(writer.Header(), snapshot.Ended)
	if len(snapshot.Segments) == 0 {
		return api.NewOfflineProblem(path.stream)
	}
	session.CommitSlot()
	listed := selection{firstNumber: path.firstNumber, viewerID: path.viewerID}
	if path.firstNumber != 0 {
		listed.maxCount = liveSegmentCount
	}
	infos := s.catalog.listSegments(ctx, path.stream, snapshot, listed)
	// Another server, or this one after a restart, may know older segments. Only the URL can tell it
	// not to list them.
	if first := infos[0]; len(infos) < listed.maxCount && first.Number > path.firstNumber && first.PreviousNumber == first.Number-1 {
		return &delivery.Redirect{Target: s.options.Self, Token: session.SignToken(), Moved: true, Reason: api.RedirectReasonMove}
	}
	hasEnded := snapshot.Ended && time.Since(snapshot.Segments[len(snapshot.Segments)-1].SavedAt) > endListDelay
	// A browser caches the 301 of a move for one exact URL, so a player that was redirected must keep its
	// query constant. An announced switch needs an idle connection.
	canBlockReload := path.targetDuration == 0 && (notice.To == "" || time.Until(notice.SwitchAt) > timeouts.SilenceTimeout)
	writeDocument(writer, playlistContentType, formatMediaPlaylist(infos, s.catalog.raiseTargetDuration(path, infos), canBlockReload, hasEnded))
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
	listed := selection{}
	if snapshot.Segments[len(snapshot.Segments)-1].DiscontinuityCount == discontinuityCount {
		listed.maxCount = 1
	}
	for _, info := range slices.Backward(s.catalog.listSegments(ctx, stream, snapshot, listed)) {
		if info.DiscontinuityCount != discontinuityCount {
			continue
		}
		fetched, err := fetchSegment(ctx, session, info.Number)
		if err != nil {
			return err
		}
		// The size limit keeps this write, which bypasses the egress scheduler, small.
		if initialization, _, _ := media.SplitMP4(fetched.Body); len(initialization) > 0 && len(initialization) <= media.MaxInitializationBytes {
			writeDocument(writer, media.ContentTypeMP4, initialization)
			return nil
		}
		break
	}
	return api.NewProblem(http.StatusNotFound, api.ProblemNotFound,
		"no segment with discontinuity sequence %d starts with an MP4 initialization section", discontinuityCount)
}
