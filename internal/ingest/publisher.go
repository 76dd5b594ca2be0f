// Package ingest defines what an upload protocol sees of the stream log. Its subpackages are the protocols.
package ingest

import (
	"context"
	"net/http"
	"strconv"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/streamlog/ownership"
)

// Publisher saves the broadcasts of any stream, by way of the stream's owner. Each error is an *api.Problem. After status 503
// the outcome is unknown, and the same call may be repeated.
type Publisher interface {
	// OpenBroadcast starts a broadcast without a segment. A repetition is its heartbeat.
	OpenBroadcast(ctx context.Context, stream, key, broadcastID string) (api.OpenResult, error)
	// ValidateUpload checks all of upload except its body and the validity of its key, without I/O.
	ValidateUpload(upload Upload) error
	// UploadSegment returns once upload is durable on two servers.
	UploadSegment(ctx context.Context, upload Upload) (Result, error)
	// EndBroadcast succeeds without effect if the broadcast is not the current one.
	EndBroadcast(ctx context.Context, stream, key, broadcastID string) error
}

// MinDuration is the shortest duration of an upload.
const MinDuration = time.Millisecond

// PartUpload describes the upload of one part.
type PartUpload = ownership.PartUpload

// Upload is one segment of a broadcast, or one part of it.
type Upload struct {
	Stream string
	// Key is the stream key.
	Key         string
	BroadcastID string
	// Index counts the uploads of the broadcast from 0.
	Index uint64
	// UnusedIndexCount is the number of indexes directly below Index that the encoder skips without a gap in the media.
	UnusedIndexCount uint64
	// Duration is the media duration of Body. 0 selects 2 s.
	Duration time.Duration
	// BitrateBps is the declared peak bitrate. 0 selects the highest permitted one in the first upload, and no change in a later one.
	BitrateBps  int64
	ContentType string
	// RequestID is the same in all repetitions of one client request by a node. 0 selects a new ID.
	RequestID uint64
	// Run describes a file of ffmpeg, whose broadcast the owner chooses.
	Run ownership.RunFile
	// FollowsOwner is true if a directory node has forwarded a file of ffmpeg, and may send the later ones to the stream's owner.
	FollowsOwner bool
	// RequiresLocalStart, with FollowsOwner, forbids a start at another server, which would get the files that this one awaits.
	RequiresLocalStart bool
	// Renditions are all those of the broadcast, and Rendition names that of Body. Both are zero in a broadcast without renditions.
	// The first upload fixes the names and the default, and a later one can raise the bitrates. BitrateBps is then unused.
	// Index counts the segments, so it is the same in all renditions for the same media time.
	Renditions segment.Renditions
	Rendition  string
	// Discontinuity is true if a whole segment does not continue the previous one.
	Discontinuity bool
	// Part, unless nil, makes Body and Duration those of a part. Duration is then required.
	Part *PartUpload
	// Body must not be modified after the call that receives it.
	Body []byte
}

// Result describes a saved upload.
type Result struct {
	Number uint64
	// Created is false if an upload with another RequestID has saved the segment.
	Created bool
	// UploadURLs are base URLs: the owner first, then fallbacks.
	UploadURLs []string
}

// WriteAcknowledgement sends r as the response to its upload.
func (r Result) WriteAcknowledgement(writer http.ResponseWriter) {
	api.WriteUploadResult(writer, api.UploadResult{Number: r.Number, UploadURLs: r.UploadURLs}, r.Created)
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
