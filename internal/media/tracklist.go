package media

import (
	"crypto/sha256"
	"fmt"
)

// TrackList has a key for each audio and video track that a segment declares. Its value is false if the segment has no
// sample of that track. Keys are opaque, and equal if players can continue one track with the other: in MPEG-TS they cover the PID
// and the codec, and in MP4 the ID, the timescale and the sample descriptions, because ffmpeg ignores a second moov box.
type TrackList map[string]bool

// ListTracks takes the same bodies as InspectFormat, or an initialization section. It reads only headers, in linear time.
func ListTracks(body []byte) (tracks TrackList) {
	defer recoverParser(nil)
	tracks = make(TrackList)
	if initialization, _, isMP4 := SplitMP4(body); isMP4 {
		tracks.addMP4Tracks(initialization)
	} else {
		tracks.addMPEGTSTracks(body)
	}
	return tracks
}

func (l TrackList) addMPEGTSTracks(body []byte) {
	formats, hasPackets := readTrackFormats(body), make(map[uint16]bool)
	for ; len(formats) > 0 && len(body) >= packetSize; body = body[packetSize:] {
		hasPackets[packet(body[:packetSize]).getPID()] = true
	}
	for pid, format := range formats {
		l[fmt.Sprintf("%d %d %s", pid, format.streamType, format.privateCodec)] = hasPackets[pid]
	}
}

func (l TrackList) addMP4Tracks(initialization []byte) {
	for boxType, track := range iterateBoxes(findBox(initialization, "moov")) {
		if boxType == "trak" {
			id, timescale := readWordAfterTimes(findBox(track, "tkhd")), readWordAfterTimes(findBox(track, "mdia", "mdhd"))
			l[fmt.Sprintf("%d %d %s", id, timescale, sha256.Sum256(findBox(track, "mdia", "minf", "stbl", "stsd")))] = true
		}
	}
}
