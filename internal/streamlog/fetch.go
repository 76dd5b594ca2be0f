package streamlog

import (
	"context"
	"errors"
	"net/http"
	"time"

	"bitlark.example/bitlark/internal/access"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/delivery/admission"
	"bitlark.example/bitlark/internal/delivery/egress"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/streamlog/logpb"
	"bitlark.example/bitlark/internal/transport/httpserver"
)

var errFetchEvicted = errors.New("another fetch has taken the memory of the response")

// RegisterRoutes adds the routes of the window to mux.
func (s *Service) RegisterRoutes(mux *access.Mux) {
	for _, route := range []string{api.RouteSegment, api.RoutePart} {
		mux.HandleFunc(route, access.ClassViewer, func(writer http.ResponseWriter, request *http.Request) {
			if err := s.ServeSegment(writer, request, nil); err != nil {
				api.WriteError(writer, err)
			}
		})
	}
}

// ServeSegment answers a window fetch for the {stream} and {number} of request. selectBody, unless nil, returns the
// part of the body to send. It returns an error only if it has written nothing.
func (s *Service) ServeSegment(writer http.ResponseWriter, request *http.Request, selectBody func(*segment.Segment) ([]byte, error)) error {
	api.SetPlaybackHeaders(writer.Header())
	stream, err := api.GetStreamName(request)
	if err != nil {
		return err
	}
	number, err := api.GetPathNumber(request, "number")
	if err != nil {
		return err
	}
	rendition, err := api.GetRenditionName(request)
	if err != nil {
		return err
	}
	read := &logpb.ReadRequest{Stream: stream, Rendition: rendition, Number: number, LowPriority: true}
	key := segmentKey{stream: stream, rendition: rendition, number: number}
	if read.PartIndex, err = api.GetPartIndex(request); err != nil {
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
		if err := checkFetchedRendition(saved.Info, rendition); err != nil {
			return err
		}
		if selectBody != nil {
			body, err := selectBody(saved)
			if err != nil {
				return err
			}
			saved = &segment.Segment{Info: saved.Info, Body: body}
		}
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

// InspectSegment calls inspect with the body of a segment. The read has the priority, the memory limit and the timeout of a
// window fetch of request.
func (s *Service) InspectSegment(request *http.Request, stream, rendition string, number uint64, inspect func(body []byte)) error {
	ctx, cancel := context.WithTimeout(request.Context(), readTimeout)
	defer cancel()
	key := segmentKey{stream: stream, rendition: rendition, number: number}
	address := admission.GetAddressKey(s.options.GetClientAddress(request))
	err := s.windowFetches.useSegment(ctx, key, address, func(ctx context.Context) (*segment.Segment, error) {
		return s.readSegment(ctx, &logpb.ReadRequest{Stream: stream, Rendition: rendition, Number: number, LowPriority: true})
	}, func(_ context.Context, saved *segment.Segment) error {
		inspect(saved.Body)
		return nil
	})
	return api.ConvertReadError(err, number)
}

// checkFetchedRendition returns the reason why saved does not answer a fetch of the rendition name, or nil.
func checkFetchedRendition(saved segment.Info, name string) error {
	switch {
	case name != "" && name != saved.GetRenditionName():
		return api.NewUnknownRenditionProblem(http.StatusNotFound, name, saved.Renditions)
	case saved.IsGap:
		return api.NewProblem(http.StatusGone, api.ProblemRenditionGap, "rendition %q has a gap at segment %d",
			saved.GetRenditionName(), saved.Number)
	}
	return nil
}

// writeSegment returns an error only if it has not begun the response.
func (s *Service) writeSegment(
	ctx context.Context, writer http.ResponseWriter, request *http.Request, saved *segment.Segment, deadline time.Time,
) error {
	header := writer.Header()
	if request.PathValue("part") == "" {
		api.SetSegmentHeaders(header, saved.Info)
		if len(saved.Body) != saved.Size {
			header.Del(api.HeaderDigest)
		}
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
	if stream, _ := api.GetStreamName(request); err == nil && request.Method != http.MethodHead {
		s.options.Usage.CountBytes(stream, len(saved.Body))
	}
	if !errors.Is(err, egress.ErrLinkBusy) {
		if err != nil && ctx.Err() != nil {
			s.ReportFetch(request.PathValue("stream"), saved.Number, errFetchEvicted)
		}
		return nil // Any other error means that the response has begun and the client has left or is evicted.
	}
	for _, name := range []string{"Content-Length", api.HeaderSegment, api.HeaderDigest, api.HeaderPart, api.HeaderRendition} {
		header.Del(name)
	}
	return api.NewProblem(http.StatusServiceUnavailable, api.ProblemNoCapacity, "the server's link is busy with live deliveries")
}
