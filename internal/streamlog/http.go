package streamlog

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"time"

	"bitlark.example/bitlark/internal/access"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/delivery/admission"
	"bitlark.example/bitlark/internal/delivery/egress"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/streamlog/logpb"
	"bitlark.example/bitlark/internal/transport/httpserver"
	"bitlark.example/bitlark/internal/transport/requestbody"
)

// keyCheckTimeout limits the check before the body is read. The owner always checks the key.
const keyCheckTimeout = 500 * time.Millisecond

var errFetchEvicted = errors.New("another fetch has taken the memory of the response")

// RegisterRoutes adds the publish and window routes to mux.
func (s *Service) RegisterRoutes(mux *access.Mux) {
	bodies := requestbody.NewReader(s.options.Metadata, keyCheckTimeout, s.options.MaxSegmentBytes, s.options.UploadBudget)
	addRoute := func(pattern string, class access.Class, serve func(http.ResponseWriter, *http.Request) error) {
		mux.HandleFunc(pattern, class, func(writer http.ResponseWriter, request *http.Request) {
			if err := serve(writer, request); err != nil {
				s.options.Uploads.RecordRejection(request, err)
				api.WriteError(writer, err)
			}
		})
	}
	for _, route := range []string{api.RouteUpload, api.RouteUploadPart} {
		addRoute(route, access.ClassPublisher, func(writer http.ResponseWriter, request *http.Request) error {
			return s.serveUpload(writer, request, bodies)
		})
	}
	addRoute(api.RouteOpenBroadcast, access.ClassPublisher, s.serveOpenBroadcast)
	addRoute(api.RouteEndBroadcast, access.ClassPublisher, s.serveEndBroadcast)
	addRoute(api.RouteSegment, access.ClassViewer, s.serveSegment)
	addRoute(api.RoutePart, access.ClassViewer, s.serveSegment)
}

func (s *Service) serveUpload(writer http.ResponseWriter, request *http.Request, bodies *requestbody.Reader) error {
	upload, err := parseUpload(request)
	if err != nil {
		return err
	}
	validated, err := s.newUploadRequest(upload)
	if err != nil {
		return err
	}
	return bodies.UseBody(writer, request, validated.Stream, upload.Key, func(body []byte) error {
		upload.Body = body
		result, err := s.UploadSegment(request.Context(), upload)
		if err == nil {
			result.WriteAcknowledgement(writer)
		}
		return err
	})
}

func parseUpload(request *http.Request) (Upload, error) {
	upload := Upload{
		Stream:      request.PathValue("stream"),
		Key:         api.GetBearerToken(request.Header),
		BroadcastID: request.PathValue("broadcast"),
		ContentType: request.Header.Get("Content-Type"),
	}
	upload.RequestID, _ = strconv.ParseUint(request.Header.Get(api.HeaderRequestID), 10, 64) // Absent in a client's request.
	var err error
	if upload.Index, err = parsePathNumber(request, "index"); err != nil {
		return Upload{}, err
	}
	if text := request.Header.Get(api.HeaderDuration); text != "" {
		seconds, err := strconv.ParseFloat(text, 64)
		if isInRange := seconds >= minSegmentDuration.Seconds() && seconds <= maxSegmentDuration.Seconds(); err != nil || !isInRange {
			return Upload{}, api.NewInvalidRequest("%s is %.40q, expected %v to %v seconds",
				api.HeaderDuration, text, minSegmentDuration.Seconds(), maxSegmentDuration.Seconds())
		}
		upload.Duration = time.Duration(seconds * float64(time.Second)).Round(time.Microsecond)
	}
	if upload.Part, err = parsePart(request); err != nil {
		return Upload{}, err
	}
	upload.BitrateBps, err = ParseBitrate(request.Header)
	return upload, err
}

// parsePart returns nil for the upload of a whole segment.
func parsePart(request *http.Request) (*PartUpload, error) {
	index, err := parsePartIndex(request)
	if index == nil {
		return nil, err
	}
	part := &PartUpload{Index: int(*index)}
	for name, flag := range map[string]*bool{api.HeaderIndependent: &part.IsIndependent, api.HeaderLastPart: &part.IsLast, api.HeaderDiscontinuity: &part.Discontinuity} {
		text := request.Header.Get(name)
		if *flag = text == "true"; !*flag && text != "" && text != "false" {
			return nil, api.NewInvalidRequest("%s is %.40q, expected true or false", name, text)
		}
	}
	return part, nil
}

// parsePartIndex returns nil for a route without a part.
func parsePartIndex(request *http.Request) (*uint32, error) {
	text := request.PathValue("part")
	if text == "" {
		return nil, nil
	}
	index, err := strconv.ParseUint(text, 10, 32)
	if err != nil || index >= segment.MaxPartCount {
		return nil, api.NewInvalidRequest("part is %.40q, expected an integer from 0 to %d", text, segment.MaxPartCount-1)
	}
	return new(uint32(index)), nil
}

func parsePathNumber(request *http.Request, name string) (uint64, error) {
	number, err := strconv.ParseUint(request.PathValue(name), 10, 63)
	if err != nil {
		return 0, api.NewInvalidRequest("%s is %.40q, expected an integer from 0 to 2^63-1", name, request.PathValue(name))
	}
	return number, nil
}

// ParseBitrate returns the Bitlark-Bitrate header in bit/s, or 0 if it is absent. Its error is an
// *api.Problem.
func ParseBitrate(header http.Header) (int64, error) {
	text := header.Get(api.HeaderBitrate)
	if text == "" {
		return 0, nil
	}
	bitrateBps, err := strconv.ParseInt(text, 10, 64)
	if err != nil || bitrateBps <= 0 {
		return 0, api.NewInvalidRequest("%s is %.40q, expected a positive integer", api.HeaderBitrate, text)
	}
	return bitrateBps, nil
}

func (s *Service) serveEndBroadcast(writer http.ResponseWriter, request *http.Request) error {
	err := s.EndBroadcast(request.Context(), request.PathValue("stream"), api.GetBearerToken(request.Header), request.PathValue("broadcast"))
	if err == nil {
		writer.WriteHeader(http.StatusNoContent)
	}
	return err
}

func (s *Service) serveSegment(writer http.ResponseWriter, request *http.Request) error {
	api.SetPlaybackHeaders(writer.Header())
	stream, err := api.GetStreamName(request)
	if err != nil {
		return err
	}
	number, err := parsePathNumber(request, "number")
	if err != nil {
		return err
	}
	read, key := &logpb.ReadRequest{Stream: stream, Number: number, LowPriority: true}, segmentKey{stream: stream, number: number}
	if read.PartIndex, err = parsePartIndex(request); err != nil {
		return err
	} else if read.PartIndex != nil {
		key.part = uint64(*read.PartIndex) + 1
	}
	if s.isTakenDown(stream, number) {
		return api.ConvertReadError(segment.ErrExpired, number)
	}
	deadline := time.Now().Add(readTimeout)
	request = httpserver.AllowHalfClose(request)
	ctx, cancel := context.WithDeadline(request.Context(), deadline)
	defer cancel()
	finishSearch := s.startHolderSearch(ctx, read)
	address := admission.GetAddressKey(s.options.GetClientAddress(request))
	err = s.windowFetches.useSegment(ctx, key, address, func(ctx context.Context) (*segment.Segment, error) {
		return s.readSegment(ctx, read)
	}, func(retained context.Context, saved *segment.Segment) error {
		finishSearch()
		s.requestLease(ctx, stream)
		defer context.AfterFunc(retained, func() { httpserver.AbortRequest(request.Context()) })()
		return s.writeSegment(retained, writer, request, saved, deadline)
	})
	s.ReportFetch(stream, number, api.ConvertReadError(err, number))
	if holderURL := finishSearch(); holderURL != "" && errors.Is(err, context.DeadlineExceeded) {
		writer.Header().Set("Cache-Control", "no-store")
		writer.Header().Set("Location", holderURL+request.URL.RequestURI())
		writer.WriteHeader(http.StatusTemporaryRedirect)
		return nil
	}
	return api.ConvertReadError(err, number)
}

// writeSegment returns an error only if it has not begun the response.
func (s *Service) writeSegment(ctx context.Context, writer http.ResponseWriter, request *http.Request, saved *segment.Segment, deadline time.Time) error {
	header := writer.Header()
	if request.PathValue("part") == "" {
		api.SetSegmentHeaders(header, saved.Info)
	} else {
		api.SetPartHeaders(header, saved.Info, saved.Parts[0])
	}
	cacheScope := "public"
	if request.URL.Query().Get(api.QuerySignature) != "" { // Every request for a private stream has one.
		cacheScope = "private"
	}
	header.Set("Cache-Control", cacheScope+", max-age=300, immutable")
	header.Set(api.HeaderServer, string(s.options.Self.ID))
	err := s.options.Egress.WriteBody(ctx, writer, egress.ClassWindow, saved.Body, deadline)
	if !errors.Is(err, egress.ErrLinkBusy) {
		if err != nil && ctx.Err() != nil {
			s.ReportFetch(request.PathValue("stream"), saved.Number, errFetchEvicted)
		}
		return nil // Any other error means that the response has begun and the client has left or is evicted.
	}
	for _, name := range []string{"Content-Length", api.HeaderSegment, api.HeaderDigest, api.HeaderPart} {
		header.Del(name)
	}
	return api.NewProblem(http.StatusServiceUnavailable, api.ProblemNoCapacity, "the server's link is busy with live deliveries")
}
