// Package streamlog saves uploaded segments on two servers, numbers them, and serves the window.
package streamlog

import (
	"net/http"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/streamlog/ownership"
)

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
	// BitrateBps is the declared peak bitrate. 0 selects Options.MaxBitrateBps in the first upload, and no change in a later one.
	BitrateBps  int64
	ContentType string
	// RequestID is the same in all repetitions of one client request by a node. 0 selects a new ID.
	RequestID uint64
	// Run describes a file of ffmpeg, whose broadcast the owner chooses.
	Run ownership.RunFile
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
