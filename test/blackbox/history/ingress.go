package history

import "time"

// FrameDuration is the time between two video frames of an encoder that sends to an ingress.
const FrameDuration = 100 * time.Millisecond

// The kinds of an IngressEvent.
const (
	// KindConnection lasts as long as one encoder process. It is Canceled if the load has ended that process.
	// HeadersAt is when it began to send frames.
	KindConnection Kind = "connection"
	// KindMediaDelivery is a segment that a viewer has received.
	KindMediaDelivery Kind = "media-delivery"
	// KindMediaFetch is the fetch of a segment, with its retries.
	KindMediaFetch Kind = "media-fetch"
	// KindListing is a listing of the window that calls itself complete, or a clip of the whole run.
	KindListing Kind = "listing"
)

// UnknownFrame stands for a frame that is not in the encoder's input.
const UnknownFrame = -1

// IngressEvent is an outcome on a stream that is published over RTMP or SRT. Index is the first frame of a connection.
type IngressEvent struct {
	Exchange
	// Frames has the index in the encoder's input of each video frame of a segment.
	Frames []int `json:"frames,omitempty"`
	// SendsFiles reports that a connection is a run of ffmpeg's HLS muxer, which cuts the segments itself.
	SendsFiles bool `json:"sends_files,omitempty"`
	// Numbers are the segments of a listing.
	Numbers []uint64 `json:"numbers,omitempty"`
}
