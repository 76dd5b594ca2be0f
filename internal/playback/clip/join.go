package clip

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/media/vod"
	"bitlark.example/bitlark/internal/segment"
)

const (
	// maxConcurrentReads bounds the segments that one playlist request reads at a time.
	maxConcurrentReads = 8
	// maxSkippedDropout is the longest dropout of audio after which an ingress still declares that track.
	maxSkippedDropout = 10 * time.Second
)

// mediaDescription has what decides whether two segments can be in one clip.
type mediaDescription struct {
	tracks media.TrackList
	// timing is zero unless the segment is valid MP4.
	timing media.Timing
}

// descriptionCache reads each segment once while it is in the window. The content of a number never changes.
type descriptionCache struct {
	reads singleflight.Group
	// descriptions has a mediaDescription for each key of reads.
	descriptions sync.Map
}

func describeMedia(body []byte) mediaDescription {
	described := mediaDescription{tracks: media.ListTracks(body)}
	if initialization, fragments, isMP4 := media.SplitMP4(body); isMP4 {
		described.timing, _ = media.MeasureMP4(initialization, fragments) // It is zero after an error.
	}
	return described
}

func (s *service) readDescription(request *http.Request, stream string, listed api.WindowSegment) (mediaDescription, error) {
	key := fmt.Sprint(stream, "/", listed.Rendition, "/", listed.Number)
	shared, err, _ := s.cache.reads.Do(key, func() (any, error) {
		if cached, isCached := s.cache.descriptions.Load(key); isCached {
			return cached, nil
		}
		var described mediaDescription
		sharedRequest := request.WithContext(context.WithoutCancel(request.Context()))
		err := s.window.InspectSegment(sharedRequest, stream, listed.Rendition, listed.Number, func(body []byte) { described = describeMedia(body) })
		if err == nil {
			s.cache.descriptions.Store(key, described)
			time.AfterFunc(segment.WindowDuration, func() { s.cache.descriptions.Delete(key) })
		}
		return described, err
	})
	return shared.(mediaDescription), err
}

// followsDiscontinuity reports whether a discontinuity or an omitted segment lies between segments[index] and its predecessor.
func followsDiscontinuity(segments []api.WindowSegment, index int) bool {
	return index > 0 && (segments[index].Discontinuity || segments[index].PreviousNumber != segments[index-1].Number)
}

// selectLastContainer omits the segments before the last change of container, because no tag ends EXT-X-MAP.
func selectLastContainer(segments []api.WindowSegment) []api.WindowSegment {
	first := len(segments) - 1
	for first > 0 && vod.IsMP4(segments[first-1].ContentType) == vod.IsMP4(segments[first].ContentType) {
		first--
	}
	return segments[first:]
}

// selectJoinableSegments omits the segments before the last change of container or tracks, or restart of MP4 timestamps.
// It reads no segment unless there is a discontinuity.
func (s *service) selectJoinableSegments(request *http.Request, segments []api.WindowSegment) ([]api.WindowSegment, error) {
	segments = selectLastContainer(segments)
	var boundaries []int
	for index := range segments {
		if followsDiscontinuity(segments, index) {
			boundaries = append(boundaries, index)
		}
	}
	if len(boundaries) == 0 {
		return segments, nil
	}
	descriptions, err := s.readDescriptions(request, segments)
	if err != nil {
		return nil, err
	}
	first, tracks := 0, media.TrackList{}
	for _, index := range boundaries {
		previous, next := descriptions[index-1], descriptions[index]
		// A track that is interrupted in the first segment can have returned since.
		maps.Copy(tracks, descriptions[first].tracks.SelectSampledTracks())
		maps.Copy(tracks, previous.tracks.SelectSampledTracks())
		needsSamples := segments[index].GetDuration() >= media.MaxSampleInterval
		if !tracks.CanContinueTracks(next.tracks, needsSamples) ||
			previous.timing.Duration > 0 && next.timing.Duration > 0 && next.timing.RestartsTimestamps(previous.timing) {
			first = index
			clear(tracks)
		}
	}
	return segments[first:], nil
}

// findStartIndex returns the index of the first segment after an initial dropout of a track, or 0. hls.js takes its tracks from the
// first MPEG-TS segment that it loads, and stalls where one has no samples. Without a dropout, only segments[0] is read.
func (s *service) findStartIndex(request *http.Request, segments []api.WindowSegment) int {
	stream, err := api.GetStreamName(request)
	if err != nil || len(segments) < 3 || vod.IsMP4(segments[0].ContentType) {
		return 0
	}
	var dropout time.Duration
	for index, listed := range segments[:len(segments)-1] {
		described, err := s.readDescription(request, stream, listed)
		hasAllTracks := len(described.tracks.SelectSampledTracks()) == len(described.tracks)
		if err != nil || (hasAllTracks && index == 0) { // The clip is valid without a start.
			break
		} else if hasAllTracks {
			return index + 1 // The track returns inside this segment.
		} else if dropout += listed.GetDuration(); dropout > maxSkippedDropout {
			break
		}
	}
	return 0
}

// readDescriptions describes the first of segments, those that follow a discontinuity, and their predecessors.
// The other elements of the result are zero.
func (s *service) readDescriptions(request *http.Request, segments []api.WindowSegment) ([]mediaDescription, error) {
	stream, err := api.GetStreamName(request)
	if err != nil {
		return nil, err
	}
	descriptions := make([]mediaDescription, len(segments))
	reads, ctx := errgroup.WithContext(request.Context())
	reads.SetLimit(maxConcurrentReads)
	for index, listed := range segments {
		if index == 0 || followsDiscontinuity(segments, index) || (index+1 < len(segments) && followsDiscontinuity(segments, index+1)) {
			reads.Go(func() (err error) {
				if err = ctx.Err(); err == nil {
					descriptions[index], err = s.readDescription(request, stream, listed)
				}
				return err
			})
		}
	}
	return descriptions, reads.Wait()
}
