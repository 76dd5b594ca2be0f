package clip

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"bitlark.example/bitlark/internal/access"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/segment"
)

// Names of api.RouteClipFile.
const (
	initializationName = "init.mp4"
	segmentStem        = "segment"
)

// minListInterval limits the listings that one server asks of a stream's holders. Each takes the lock of their saves.
const minListInterval = 400 * time.Millisecond

// Window reads what the holders of a stream have saved.
type Window interface {
	// ListPlayableWindow omits what is taken down. It has its own timeout, and returns cluster.ErrStreamUnknown without a window.
	ListPlayableWindow(ctx context.Context, stream, selector string) (segment.Listing, error)
	// ServeSegment answers a window fetch with the result of selectBody. It returns an error only if it has written nothing.
	ServeSegment(writer http.ResponseWriter, request *http.Request, selectBody func(*segment.Segment) ([]byte, error)) error
	// InspectSegment calls inspect with the body of a segment, within the limits of a window fetch of request. It has its own timeout.
	InspectSegment(request *http.Request, stream, rendition string, number uint64, inspect func(body []byte)) error
}

type service struct {
	window   Window
	listings singleflight.Group
	// listedAt has the start time of each listing of the last minListInterval, by its key in listings.
	listedAt  sync.Map
	selectors selectorTable
	cache     descriptionCache
}

// RegisterRoutes adds the routes of a server to mux.
func RegisterRoutes(mux *access.Mux, window Window) {
	s := &service{window: window}
	for pattern, serve := range map[string]func(http.ResponseWriter, *http.Request) error{
		api.RouteListSegments: s.serveListing, api.RouteClip: s.servePlaylist, api.RouteClipFile: s.serveFile,
	} {
		mux.HandleFunc(pattern, access.ClassViewer, func(writer http.ResponseWriter, request *http.Request) {
			api.SetPlaybackHeaders(writer.Header())
			if err := serve(writer, request); err != nil {
				api.WriteError(writer, err)
			}
		})
	}
}

func (s *service) serveListing(writer http.ResponseWriter, request *http.Request) error {
	receivedAt := time.Now().UTC()
	listing, err := s.listWindow(request)
	if err == nil {
		described := describeWindow(listing, 0)
		described.IsLive, described.Time = listing.IsLive, receivedAt
		api.WriteDocument(writer, http.StatusOK, described)
	}
	return err
}

func (s *service) listWindow(request *http.Request) (segment.Listing, error) {
	stream, err := api.GetStreamName(request)
	if err != nil {
		return segment.Listing{}, err
	}
	selector, err := api.GetRenditionName(request)
	if err != nil {
		return segment.Listing{}, err
	}
	return s.listRendition(request.Context(), stream, selector)
}

// shareListing returns a listing that has begun after the call. Concurrent requests share it.
func (s *service) shareListing(ctx context.Context, stream, selector string) (segment.Listing, error) {
	type datedListing struct {
		segment.Listing
		startedAt time.Time
	}
	for key, calledAt := cluster.FormatReplicaKey(stream, selector), time.Now(); ; {
		shared, err, _ := s.listings.Do(string(key), func() (any, error) {
			startedAt := s.waitForListInterval(key)
			listing, err := s.window.ListPlayableWindow(context.WithoutCancel(ctx), stream, selector)
			return datedListing{listing, startedAt}, err
		})
		switch result := shared.(datedListing); {
		case err != nil && !errors.Is(err, cluster.ErrStreamUnknown):
			return segment.Listing{}, err
		case result.startedAt.Before(calledAt):
		case err != nil:
			return segment.Listing{}, api.NewOfflineProblem(stream)
		default:
			return result.Listing, nil
		}
	}
}

// waitForListInterval returns the start time of the next listing of key. Calls for one key must not overlap.
func (s *service) waitForListInterval(key cluster.ReplicaKey) time.Time {
	if previous, found := s.listedAt.Load(key); found {
		time.Sleep(time.Until(previous.(time.Time).Add(minListInterval)))
	}
	startedAt := time.Now()
	s.listedAt.Store(key, startedAt)
	time.AfterFunc(minListInterval, func() { s.listedAt.CompareAndDelete(key, startedAt) })
	return startedAt
}

// describeWindow omits the segments below firstNumber.
func describeWindow(listing segment.Listing, firstNumber uint64) api.WindowListing {
	described := api.WindowListing{Segments: make([]api.WindowSegment, 0, len(listing.Segments)), IsComplete: listing.IsComplete}
	for _, info := range listing.Segments {
		if info.Number >= firstNumber {
			described.Segments = append(described.Segments, api.WindowSegment{
				Number: info.Number, PreviousNumber: info.PreviousNumber, ProgramTime: time.Unix(0, info.ProgramTimeNanos).UTC(), DurationSeconds: info.Duration.Seconds(),
				Discontinuity: info.IsDiscontinuous(), ContentType: info.ContentType, Size: info.Size, Rendition: info.GetRenditionName(), IsGap: info.IsGap,
			})
		}
	}
	return described
}

func (s *service) serveFile(writer http.ResponseWriter, request *http.Request) error {
	switch name := request.PathValue("name"); name {
	case segmentStem + ".ts":
		return s.window.ServeSegment(writer, request, nil)
	case segmentStem + ".m4s":
		return s.window.ServeSegment(writer, request, selectFragments)
	case initializationName:
		return s.window.ServeSegment(writer, request, selectInitialization)
	default:
		return api.NewProblem(http.StatusNotFound, api.ProblemNotFound, "a clip has no file %.80q", name)
	}
}

// selectFragments keeps the initialization section at a discontinuity, because VLC ignores a second EXT-X-MAP.
func selectFragments(saved *segment.Segment) ([]byte, error) {
	if _, fragments, isMP4 := media.SplitMP4(saved.Body); isMP4 && (!saved.IsDiscontinuous() || saved.PreviousNumber == 0) {
		return fragments, nil
	}
	return saved.Body, nil
}

func selectInitialization(saved *segment.Segment) ([]byte, error) {
	if initialization, _, _ := media.SplitMP4(saved.Body); len(initialization) > 0 {
		return initialization, nil
	}
	return nil, api.NewProblem(http.StatusNotFound, api.ProblemNotFound, "segment %d does not start with an MP4 initialization section", saved.Number)
}
