// Package native serves Bitlark's own HTTP API for publishers: the upload of segments and parts, and the start and end of a broadcast.
package native

import (
	"net/http"
	"strconv"
	"time"

	"bitlark.example/bitlark/internal/access"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/ingest"
	"bitlark.example/bitlark/internal/ingest/health"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/transport/requestbody"
)

// keyCheckTimeout limits the check before the body is read. The owner always checks the key.
const keyCheckTimeout = 500 * time.Millisecond

// Options configures the routes. Only Uploads may be nil.
type Options struct {
	Publisher       ingest.Publisher
	Keys            requestbody.KeyVerifier
	MaxSegmentBytes int
	UploadBudget    *requestbody.Budget
	Uploads         *health.Tracker
}

type handlers struct {
	publisher ingest.Publisher
	bodies    *requestbody.Reader
	uploads   *health.Tracker
}

// RegisterRoutes adds the routes of publishers to mux.
func RegisterRoutes(mux *access.Mux, options Options) {
	h := handlers{options.Publisher, requestbody.NewReader(options.Keys, keyCheckTimeout, options.MaxSegmentBytes, options.UploadBudget), options.Uploads}
	for route, serve := range map[string]func(http.ResponseWriter, *http.Request) error{
		api.RouteUpload: h.serveUpload, api.RouteUploadPart: h.serveUpload,
		api.RouteOpenBroadcast: h.serveOpenBroadcast, api.RouteEndBroadcast: h.serveEndBroadcast,
	} {
		mux.HandleFunc(route, access.ClassPublisher, func(writer http.ResponseWriter, request *http.Request) {
			if err := serve(writer, request); err != nil {
				options.Uploads.RecordRejection(request, err)
				api.WriteError(writer, err)
			}
		})
	}
}

func (h handlers) serveUpload(writer http.ResponseWriter, request *http.Request) error {
	upload, err := parseUpload(request)
	if err != nil {
		return err
	}
	if err := h.publisher.ValidateUpload(upload); err != nil {
		return err
	}
	return h.bodies.UseBody(writer, request, upload.Stream, upload.Key, func(body []byte) error {
		upload.Body = body
		result, err := h.publisher.UploadSegment(request.Context(), upload)
		if err == nil {
			result.WriteAcknowledgement(writer)
		}
		return err
	})
}

func (h handlers) serveOpenBroadcast(writer http.ResponseWriter, request *http.Request) error {
	broadcastID := request.PathValue("broadcast")
	if request.ContentLength != 0 {
		return api.NewInvalidRequest("the request that opens broadcast %.128q has a body, expected segments at its path /segments/INDEX", broadcastID)
	}
	result, err := h.publisher.OpenBroadcast(request.Context(), request.PathValue("stream"), api.GetBearerToken(request.Header), broadcastID)
	if err == nil {
		h.uploads.RecordInputWarning(request)
		api.WriteDocument(writer, http.StatusOK, result)
	}
	return err
}

func (h handlers) serveEndBroadcast(writer http.ResponseWriter, request *http.Request) error {
	err := h.publisher.EndBroadcast(request.Context(), request.PathValue("stream"), api.GetBearerToken(request.Header), request.PathValue("broadcast"))
	if err == nil {
		writer.WriteHeader(http.StatusNoContent)
	}
	return err
}

func parseUpload(request *http.Request) (ingest.Upload, error) {
	upload := ingest.Upload{
		Key:         api.GetBearerToken(request.Header),
		BroadcastID: request.PathValue("broadcast"),
		ContentType: request.Header.Get("Content-Type"),
	}
	upload.RequestID, _ = strconv.ParseUint(request.Header.Get(api.HeaderRequestID), 10, 64) // Absent in a client's request.
	var err error
	if upload.Stream, err = api.GetStreamName(request); err != nil {
		return ingest.Upload{}, err
	}
	if upload.Index, err = api.GetPathNumber(request, "index"); err != nil {
		return ingest.Upload{}, err
	}
	if text := request.Header.Get(api.HeaderDuration); text != "" {
		seconds, err := strconv.ParseFloat(text, 64)
		if isInRange := seconds >= ingest.MinDuration.Seconds() && seconds <= segment.MaxDuration.Seconds(); err != nil || !isInRange {
			return ingest.Upload{}, api.NewInvalidRequest("%s is %.40q, expected %v to %v seconds",
				api.HeaderDuration, text, ingest.MinDuration.Seconds(), segment.MaxDuration.Seconds())
		}
		upload.Duration = time.Duration(seconds * float64(time.Second)).Round(time.Microsecond)
	}
	if upload.Part, err = parsePart(request); err != nil {
		return ingest.Upload{}, err
	}
	if upload.Discontinuity, err = parseFlag(request.Header, api.HeaderDiscontinuity); err != nil {
		return ingest.Upload{}, err
	}
	if upload.Rendition, err = api.GetRenditionName(request); err != nil {
		return ingest.Upload{}, err
	}
	if upload.Renditions, err = parseRenditions(request.Header); err != nil {
		return ingest.Upload{}, err
	}
	upload.BitrateBps, err = ingest.ParseBitrate(request.Header)
	return upload, err
}

// parsePart returns nil for the upload of a whole segment.
func parsePart(request *http.Request) (*ingest.PartUpload, error) {
	index, err := api.GetPartIndex(request)
	if index == nil {
		return nil, err
	}
	part := &ingest.PartUpload{Index: int(*index)}
	for name, flag := range map[string]*bool{api.HeaderIndependent: &part.IsIndependent, api.HeaderLastPart: &part.IsLast, api.HeaderDiscontinuity: &part.Discontinuity} {
		if *flag, err = parseFlag(request.Header, name); err != nil {
			return nil, err
		}
	}
	return part, nil
}

func parseFlag(header http.Header, name string) (bool, error) {
	text := header.Get(name)
	if text != "" && text != "true" && text != "false" {
		return false, api.NewInvalidRequest("%s is %.40q, expected true or false", name, text)
	}
	return text == "true", nil
}

// parseRenditions sorts the declared list, so that its order does not matter.
func parseRenditions(header http.Header) (segment.Renditions, error) {
	declared, err := segment.ParseRenditions(header.Get(api.HeaderRenditions))
	if err != nil {
		return declared, api.NewInvalidRequest("%s: %v", api.HeaderRenditions, err)
	}
	return segment.NewRenditions(declared.ListRenditions())
}
