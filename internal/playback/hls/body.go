package hls

import (
	"context"
	"errors"
	"net/http"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/delivery/egress"
	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/segment"
)

func fetchSegment(ctx context.Context, session Session, number uint64) (*segment.Segment, error) {
	fetched, err := session.FetchSegment(ctx, number)
	if err == nil && fetched.IsGap {
		return nil, api.NewProblem(http.StatusGone, api.ProblemRenditionGap, "rendition %q has no content for segment %d", fetched.GetRenditionName(), number)
	}
	return fetched, api.ConvertReadError(err, number)
}

func serveSegment(ctx context.Context, writer http.ResponseWriter, session Session, number uint64) error {
	requested, err := fetchSegment(ctx, session, number)
	if err != nil {
		return err
	}
	session.CommitSlot()
	trimmed := &segment.Segment{Info: requested.Info, SavedAt: requested.SavedAt}
	trimmed.Body, writer = removeInitialization(requested.Info, requested.Body, writer)
	return finishBody(writer, session.WriteSegment(ctx, writer, trimmed))
}

// removeInitialization returns the fragments of body, which starts the segment info, and the writer for them. It keeps the section at a
// discontinuity, because VLC ignores a second EXT-X-MAP.
func removeInitialization(info segment.Info, body []byte, writer http.ResponseWriter) ([]byte, http.ResponseWriter) {
	if isMP4(info) && !info.HasDiscontinuityTag() && !info.FollowsGap {
		if initialization, fragments, _ := media.SplitMP4(body); len(initialization) > 0 {
			return fragments, partialBodyWriter{writer}
		}
	}
	return body, writer
}

// finishBody returns writeErr only if the response has not begun.
func finishBody(writer http.ResponseWriter, writeErr error) error {
	if !errors.Is(writeErr, egress.ErrLinkBusy) {
		return nil
	}
	for _, name := range []string{api.HeaderDigest, api.HeaderSegment, api.HeaderPart} {
		writer.Header().Del(name)
	}
	return writeErr
}

// partialBodyWriter removes the digest of a whole segment from a response with a part of it.
type partialBodyWriter struct{ http.ResponseWriter }

func (w partialBodyWriter) Write(body []byte) (int, error) {
	w.Header().Del(api.HeaderDigest)
	return w.ResponseWriter.Write(body)
}

// Unwrap lets http.ResponseController set deadlines.
func (w partialBodyWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// serveInitialization sends the prefix of the newest segment whose discontinuity sequence number is discontinuityCount.
func (s *Service) serveInitialization(
	ctx context.Context, writer http.ResponseWriter, session Session, path sessionPath, discontinuityCount uint64, receivedAt time.Time,
) error {
	isProven := !session.GetProofTime().Before(receivedAt)
	snapshot, err := session.WaitUntilCurrent(ctx)
	if err != nil {
		return err
	}
	if len(snapshot.Segments) == 0 {
		return explainEmptyWindow(path.stream, snapshot)
	}
	var body []byte
	if open := snapshot.GetOpenSuccessor(); open != nil && open.Info.DiscontinuityCount == discontinuityCount && !open.Info.HasGapTag() {
		body = open.Parts[0].Body
	} else if number, err := s.catalog.findDiscontinuitySequence(s.catalog.selectIndexKey(path.key, path.rendition, snapshot), snapshot, discontinuityCount); err != nil {
		return err
	} else if number != 0 {
		fetched, err := fetchSegment(ctx, session, number)
		if err != nil {
			return err
		}
		body = fetched.Body
	} else if !isProven {
		return errProofNeeded
	}
	// The size limit keeps this write, which bypasses the egress scheduler, small.
	if initialization, _, _ := media.SplitMP4(body); len(initialization) > 0 && len(initialization) <= media.MaxInitializationBytes {
		writeDocument(writer, media.ContentTypeMP4, initialization)
		return nil
	}
	return api.NewProblem(http.StatusNotFound, api.ProblemNotFound,
		"no segment with discontinuity sequence %d starts with an MP4 initialization section", discontinuityCount)
}
