package hls

import (
	"fmt"
	"strconv"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/media/vod"
	"bitlark.example/bitlark/internal/segment"
)

const (
	initializationPrefix = "init-"
	programTimeLayout    = "2006-01-02T15:04:05.000Z"
	initialPathway       = "initial"
	// startMargin exceeds the 0.35 s by which ffmpeg's MPEG-TS muxer can start a segment's audio before its video.
	// hls.js counts from the audio, and stalls at a start position without video.
	startMargin = 500 * time.Millisecond
	// boundaryTolerance exceeds the 0.25 s at a segment's end for which hls.js loads only the next segment.
	boundaryTolerance = 300 * time.Millisecond
)

func isMP4(info segment.Info) bool {
	return vod.IsMP4(info.ContentType)
}

// fileNames has what surrounds the numbers in the URIs of one media playlist.
type fileNames struct{ prefix, suffix string }

// formatMultivariantPlaylist has each of variants for the initial pathway, and for one of listedPathways for each of backups.
func formatMultivariantPlaylist(initial pathway, variants []variant, backups []pathway) []byte {
	names := make([]string, len(variants))
	for index, listed := range variants {
		names[index] = listed.rendition
	}
	playlist := fmt.Appendf(nil, "#EXTM3U\n#EXT-X-CONTENT-STEERING:SERVER-URI=\"%s\",PATHWAY-ID=%q\n", initial.path.buildSteeringURL(initial.baseURL, names), initialPathway)
	appendVariants := func(id string, server pathway) {
		for _, listed := range variants {
			playlist = fmt.Appendf(playlist, "#EXT-X-STREAM-INF:%s,PATHWAY-ID=%q,STABLE-VARIANT-ID=%q\n%s\n",
				listed.attributes, id, formatVariantID(listed.rendition), server.path.buildPlaylistURL(server.baseURL, listed.rendition))
		}
	}
	appendVariants(initialPathway, initial)
	for index, backup := range backups {
		appendVariants(listedPathways[index], backup)
	}
	if initial.path.partTarget != 0 {
		playlist = appendStart(playlist, startPartCount*initial.path.partTarget.Seconds())
	}
	return playlist
}

// formatMediaPlaylist lists at least one segment, with consecutive media sequence numbers. It depends on nothing
// but its arguments, so a player can change servers at any reload. The playlist package of
// gohlslib cannot write a second EXT-X-MAP, which a broadcaster's restart needs.
func formatMediaPlaylist(listed mediaPlaylist, canBlockReload bool) []byte {
	first, parts := listed.infos[0], listed.parts
	discontinuitySequence := first.DiscontinuityCount
	if first.HasDiscontinuityTag() {
		discontinuitySequence--
	}
	version, names := 3, fileNames{api.JoinSessionFile(listed.rendition, ""), ".ts"}
	if isMP4(first) {
		version, names.suffix = 7, ".m4s"
	}
	playlist := fmt.Appendf(make([]byte, 0, 256+96*len(listed.infos)),
		"#EXTM3U\n#EXT-X-VERSION:%d\n#EXT-X-TARGETDURATION:%d\n#EXT-X-MEDIA-SEQUENCE:%d\n#EXT-X-DISCONTINUITY-SEQUENCE:%d\n",
		version, listed.targetDuration/time.Second, first.GetMediaSequence(), discontinuitySequence)
	if parts.target != 0 {
		playlist = fmt.Appendf(playlist, "#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,PART-HOLD-BACK=%.3f\n#EXT-X-PART-INF:PART-TARGET=%.3f\n",
			holdBackPartCount*parts.target.Seconds(), parts.target.Seconds())
		playlist = parts.appendKeyframeStart(playlist, listed.infos[len(listed.infos)-1])
	} else if playlist = appendStart(playlist, computeStartOffset(listed.infos, listed.targetDuration).Seconds()); canBlockReload {
		playlist = append(playlist, "#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES\n"...)
	}
	needsMap := true
	for _, info := range listed.infos {
		playlist, needsMap = appendSegmentTags(playlist, info, needsMap, names)
		playlist = parts.appendWholeParts(playlist, info.Number, names)
		if info.HasGapTag() {
			playlist = append(playlist, "#EXT-X-GAP\n"...)
		}
		playlist = strconv.AppendFloat(append(playlist, "#EXTINF:"...), info.Duration.Seconds(), 'f', 3, 64)
		playlist = strconv.AppendUint(append(append(playlist, ",\n"...), names.prefix...), info.Number, 10)
		if isFiller(info) {
			playlist = append(playlist, fillerInfix...)
		}
		playlist = append(append(playlist, names.suffix...), '\n')
	}
	if listed.hasEnded {
		return append(playlist, "#EXT-X-ENDLIST\n"...)
	}
	if parts.target != 0 {
		playlist = parts.appendOpenParts(playlist, listed.infos[len(listed.infos)-1], needsMap, names)
	}
	return playlist
}

// computeStartOffset returns the time from EXT-X-START to the end of infos: two target durations, unless that is
// from boundaryTolerance before a segment's start to startMargin behind it.
func computeStartOffset(infos []segment.Info, targetDuration time.Duration) time.Duration {
	offset, index := 2*targetDuration, len(infos)-1
	segmentOffset := infos[index].Duration
	for index > 0 && segmentOffset < offset-boundaryTolerance {
		index--
		segmentOffset += infos[index].Duration
	}
	return min(offset, segmentOffset-min(startMargin, infos[index].Duration/2))
}

// appendSegmentTags appends the tags that precede a segment's parts. needsMap is true until a discontinuity sequence has had its
// EXT-X-MAP. A gap gets none, because players load it, and its sequence may never have an initialization section.
func appendSegmentTags(playlist []byte, info segment.Info, needsMap bool, names fileNames) (extended []byte, stillNeedsMap bool) {
	if info.ProgramTimeNanos != 0 {
		playlist = append(playlist, "#EXT-X-PROGRAM-DATE-TIME:"...)
		playlist = append(time.Unix(0, info.ProgramTimeNanos).UTC().AppendFormat(playlist, programTimeLayout), '\n')
	}
	if info.HasDiscontinuityTag() {
		playlist, needsMap = append(playlist, "#EXT-X-DISCONTINUITY\n"...), true
	}
	if isMP4(info) && needsMap && !info.HasGapTag() {
		playlist = fmt.Appendf(playlist, "#EXT-X-MAP:URI=\"%s%s%d.mp4\"\n", names.prefix, initializationPrefix, info.DiscontinuityCount)
	}
	return playlist, needsMap && info.HasGapTag()
}
