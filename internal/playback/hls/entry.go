package hls

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/delivery"
	"bitlark.example/bitlark/internal/media/vod"
	"bitlark.example/bitlark/internal/replica"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
)

const (
	// initialSegmentCount makes every player start at the same segment. With fewer, Chromium's
	// player fails and VLC stutters.
	initialSegmentCount = 3
)

// handleEntry admits a viewer, or switches the slot of its token, and returns its multivariant playlist.
func (s *Service) handleEntry(writer http.ResponseWriter, request *http.Request) {
	api.SetPlaybackHeaders(writer.Header())
	s.finishRequest(writer, request, resourceEntry, s.serveEntry(writer, request), func(string) string { return request.URL.EscapedPath() })
}

func (s *Service) serveEntry(writer http.ResponseWriter, request *http.Request) error {
	stream, err := api.GetStreamName(request)
	if err != nil {
		return err
	}
	query := request.URL.Query()
	region := query.Get(api.QueryRegion)
	if _, isKnown := s.options.Roster.GetRoster().GetCoordinates(region); !isKnown {
		region = ""
	}
	path := sessionPath{stream: stream, region: cmp.Or(region, s.options.Self.Region)}
	if signature := query.Get(api.QuerySignature); len(signature) <= api.MaxSignatureLength {
		path.signature = signature
	}
	viewer := newSessionRequest(stream, api.TrimSignature(query.Get(api.QueryToken)), path.region, query)
	if viewer.Rendition, err = api.GetRenditionName(request); err != nil {
		return err
	}
	isRewind := request.Pattern == api.RouteHLSRewind
	viewer.NeedsLiveBroadcast = !isRewind
	holdUntil := time.Now().Add(entryHoldTime)
	return s.runSession(request, viewer, entryHoldTime, func(session Session) error {
		snapshot, infos, err := s.waitForStart(request.Context(), session, viewer, request.Pattern, holdUntil)
		if err != nil {
			return err
		}
		path.key = s.catalog.selectIndexKey(session.GetReplicaKey(), viewer.Rendition, snapshot)
		if request.Pattern == api.RouteHLSLowLatency {
			path.partTarget = listParts(snapshot, infos, time.Hour, 0).target
		}
		if !isRewind {
			path.firstNumber = infos[0].Number
		} else if window, hasHole := s.catalog.listNewestSegments(request.Context(), path.key, snapshot, maxListedCount); !hasHole {
			path.startNumber, infos = window[0].Number, window
		} else {
			path.startNumber = window[len(window)-1].WindowStart
		}
		path.token = session.SignToken()
		claims, _ := s.options.Signer.VerifyToken(path.token, time.Now()) // This server has just signed it.
		path.viewerID = claims.ViewerID
		s.catalog.beginSession(path)
		variants, backups := s.catalog.listVariants(path.key, viewer.Rendition, snapshot, infos), s.selectBackupPathways(request, path, claims)
		writeDocument(writer, vod.ContentType, formatMultivariantPlaylist(pathway{s.options.Self.PublicURL, path}, variants, backups))
		return nil
	})
}

// waitForStart returns the newest segments, at least one. It waits for a young broadcast to have
// initialSegmentCount of them, as long as its segments arrive on time and until holdUntil. A player of MPEG-TS parts needs only one.
func (s *Service) waitForStart(ctx context.Context, session Session, viewer delivery.SessionRequest, route string, holdUntil time.Time) (*replica.Snapshot, []segment.Info, error) {
	if route != api.RouteHLSLowLatency {
		session.PrefetchPredecessors()
	}
	restartDeadline := time.Now().Add(timeouts.RestartWait)
	for {
		snapshot, err := session.WaitUntilCurrent(ctx)
		if err != nil {
			return nil, nil, err
		}
		if snapshot.IsStarting && (route != api.RouteHLSRewind || len(snapshot.Segments) == 0) {
			if err := waitForFirstSegment(ctx, viewer.Stream, snapshot, holdUntil.Add(startHoldTime-entryHoldTime)); err != nil {
				return nil, nil, err
			}
			continue
		}
		// Shaka Player searches three entries of MP4 for captions, and fails if one is the open segment.
		newest := snapshot.GetNewest()
		if route == api.RouteHLSLowLatency && newest != nil && newest.PartCount > 0 && !isMP4(newest.Info) && !snapshot.Ended {
			return snapshot, []segment.Info{newest.Info}, nil
		}
		var infos []segment.Info
		waitUntil := restartDeadline
		if len(snapshot.Segments) > 0 && (route == api.RouteHLSRewind || !snapshot.Ended) {
			extended := fetchInitialSegments(ctx, session.FetchSegment, snapshot)
			infos = s.catalog.listInitialSegments(ctx, s.catalog.selectIndexKey(session.GetReplicaKey(), viewer.Rendition, extended), extended)
			waitUntil = computeOverdueTime(snapshot.Segments[len(snapshot.Segments)-1])
			isContinuous := !slices.ContainsFunc(infos[1:], func(info segment.Info) bool { return info.HasDiscontinuityTag() })
			if snapshot.Ended || (len(infos) == initialSegmentCount && isContinuous) {
				return snapshot, infos, nil
			}
		}
		delay := min(time.Until(waitUntil), time.Until(holdUntil))
		if delay <= 0 && infos == nil {
			return nil, nil, api.NewOfflineProblem(viewer.Stream)
		} else if delay <= 0 {
			return snapshot, infos, nil
		}
		if err := timing.WaitForChange(ctx, snapshot.Changed, delay); err != nil {
			return nil, nil, err
		}
	}
}

// waitForFirstSegment waits for a change of snapshot, whose broadcast runs without a whole segment. After deadline it returns a refusal.
func waitForFirstSegment(ctx context.Context, stream string, snapshot *replica.Snapshot, deadline time.Time) error {
	if time.Until(deadline) <= 0 {
		return api.NewProblem(http.StatusServiceUnavailable, api.ProblemUnavailable,
			"stream %s has not saved the first segment of its broadcast within %v", stream, startHoldTime).WithRetryAfter(time.Second)
	}
	return timing.WaitForChange(ctx, snapshot.Changed, time.Until(deadline))
}

// PrepareJoin fetches what an entry request for the stream of source would otherwise wait for.
func (s *Service) PrepareJoin(ctx context.Context, source *replica.Replica) {
	source.PrefetchPredecessors()
	if snapshot := source.GetSnapshot(); len(snapshot.Segments) > 0 {
		s.catalog.listInitialSegments(ctx, snapshot.Location.GetReplicaKey(), fetchInitialSegments(ctx, source.FetchSegment, snapshot))
	}
}

// fetchInitialSegments returns snapshot with the initial segments that a new replica lacks, as far as
// they arrive within listTimeout. The player is about to ask for them, and the replica's source is
// nearer than a holder, which would otherwise have to list them.
func fetchInitialSegments(ctx context.Context, fetch func(context.Context, uint64) (*segment.Segment, error), snapshot *replica.Snapshot) *replica.Snapshot {
	oldest := snapshot.Segments[0]
	missingCount := min(uint64(max(initialSegmentCount-len(snapshot.Segments), 0)), oldest.Number-1)
	if missingCount == 0 || oldest.PreviousNumber != oldest.Number-1 || snapshot.Ended {
		return snapshot
	}
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	fetched := make([]*segment.Segment, missingCount)
	var fetches sync.WaitGroup
	for index := range missingCount {
		// After an error, the catalog lists the window.
		fetches.Go(func() { fetched[index], _ = fetch(ctx, oldest.Number-missingCount+index) })
	}
	fetches.Wait()
	extended := *snapshot
	extended.Segments = append(slices.DeleteFunc(fetched, func(result *segment.Segment) bool { return result == nil }), snapshot.Segments...)
	return &extended
}
