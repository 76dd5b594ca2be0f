package streamlog

import (
	"cmp"
	"math"
	"net/http"
	"strings"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/ingest"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/streamlog/logpb"
	"bitlark.example/bitlark/internal/streamlog/ownership"
)

const (
	maxBroadcastIDBytes = 128
	maxContentTypeBytes = 128
)

// newSubmitRequest validates the fields that uploads and the end of a broadcast share.
func newSubmitRequest(stream, key, broadcastID string) (*logpb.SubmitRequest, error) {
	stream, err := api.ParseStreamName(stream)
	if err != nil {
		return nil, api.NewInvalidRequest("%v", err)
	}
	if key == "" {
		return nil, api.NewInvalidKeyProblem(stream)
	}
	if broadcastID == "" || !isPrintable(broadcastID, maxBroadcastIDBytes) {
		return nil, api.NewInvalidRequest("broadcast ID has %d bytes, expected 1 to %d printable ASCII characters",
			len(broadcastID), maxBroadcastIDBytes)
	}
	return &logpb.SubmitRequest{Stream: stream, Key: []byte(key), BroadcastId: broadcastID}, nil
}

// ValidateUpload implements ingest.Publisher.
func (s *Service) ValidateUpload(upload ingest.Upload) error {
	_, err := s.newUploadRequest(upload)
	return err
}

// newUploadRequest validates all of upload except its body, and applies the defaults.
func (s *Service) newUploadRequest(upload ingest.Upload) (*logpb.SubmitRequest, error) {
	request, err := newSubmitRequest(upload.Stream, upload.Key, upload.BroadcastID)
	if err != nil {
		return nil, err
	}
	duration := cmp.Or(upload.Duration, ownership.DefaultDuration)
	if duration < ingest.MinDuration || duration > segment.MaxDuration {
		return nil, api.NewInvalidRequest("segment duration is %v, expected %v to %v", duration, ingest.MinDuration, segment.MaxDuration)
	}
	if upload.Index == math.MaxUint64 { // Its successor would be index 0.
		return nil, api.NewInvalidRequest("index is %d, expected a lower one", upload.Index)
	}
	if err := s.validateRenditions(upload); err != nil {
		return nil, err
	}
	if index, found := upload.Renditions.FindIndex(upload.Rendition); found {
		upload.BitrateBps = upload.Renditions.GetRendition(index).BitrateBps
	}
	if upload.BitrateBps < 0 || upload.BitrateBps > s.options.MaxBitrateBps {
		return nil, api.NewInvalidRequest("declared bitrate is %d bit/s, expected 1 to %d", upload.BitrateBps, s.options.MaxBitrateBps)
	}
	if !isPrintable(upload.ContentType, maxContentTypeBytes) {
		return nil, api.NewInvalidRequest("content type has %d bytes, expected at most %d printable ASCII characters",
			len(upload.ContentType), maxContentTypeBytes)
	}
	if part := upload.Part; part != nil {
		if err := validatePart(*part, upload.Duration); err != nil {
			return nil, err
		}
		request.Part = &logpb.PartUpload{
			Index: uint32(part.Index), IsIndependent: part.IsIndependent, IsLast: part.IsLast, Discontinuity: part.Discontinuity,
		}
	}
	request.Index, request.UnusedIndexCount, request.DurationNanos = upload.Index, upload.UnusedIndexCount, int64(duration)
	request.BitrateBps, request.Renditions, request.Rendition = upload.BitrateBps, upload.Renditions.String(), upload.Rendition
	request.Discontinuity = upload.Discontinuity && upload.Part == nil
	request.ContentType, request.Run = upload.ContentType, encodeRunFile(upload.Run)
	return request, nil
}

func (s *Service) validateRenditions(upload ingest.Upload) error {
	switch _, found := upload.Renditions.FindIndex(upload.Rendition); {
	case upload.Renditions.IsZero() && upload.Rendition != "":
		return api.NewInvalidRequest("the upload of rendition %.40q has no %s, expected the list of all renditions",
			upload.Rendition, api.HeaderRenditions)
	case !upload.Renditions.IsZero() && !found:
		return api.NewUnknownRenditionProblem(http.StatusBadRequest, upload.Rendition, upload.Renditions)
	}
	for _, rendition := range upload.Renditions.ListRenditions() {
		if rendition.BitrateBps > s.options.MaxBitrateBps {
			return api.NewInvalidRequest("declared bitrate of rendition %q is %d bit/s, expected 1 to %d",
				rendition.Name, rendition.BitrateBps, s.options.MaxBitrateBps)
		}
	}
	return nil
}

func validatePart(part ingest.PartUpload, duration time.Duration) error {
	switch {
	case part.Index < 0 || part.Index >= segment.MaxPartCount:
		return api.NewInvalidRequest("part index is %d, expected 0 to %d", part.Index, segment.MaxPartCount-1)
	case duration == 0:
		return api.NewInvalidRequest("part %d has no %s, expected its duration in seconds", part.Index, api.HeaderDuration)
	case part.Discontinuity && part.Index > 0:
		return api.NewInvalidRequest("part %d has %s, expected it only on part 0", part.Index, api.HeaderDiscontinuity)
	}
	return nil
}

func isPrintable(text string, maxBytes int) bool {
	return len(text) <= maxBytes && !strings.ContainsFunc(text, func(character rune) bool { return character < ' ' || character > '~' })
}
