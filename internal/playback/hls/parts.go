package hls

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/replica"
	"bitlark.example/bitlark/internal/segment"
)

// Low-Latency HLS (draft-pantos-hls-rfc8216bis, 4.4.3.7, 4.4.4.9 and 6.2.2).
const (
	// queryPartTarget marks a session whose playlists have parts, and carries their least PART-TARGET in milliseconds.
	queryPartTarget = "part_target"
	// holdBackPartCount is the distance from the live edge that the draft recommends, in part targets.
	holdBackPartCount = 3
	// startPartCount is the distance at which a player starts. hls.js adds up to two parts to it, and never catches up.
	startPartCount = 2.5
	// partListTargetDurations is the age up to which a playlist lists a segment's parts.
	partListTargetDurations = 3
)

// parsePartTarget returns 0 for a missing or malformed value.
func parsePartTarget(query url.Values) time.Duration {
	return time.Duration(parseQueryNumber(query, queryPartTarget, 16)) * time.Millisecond
}

// partList has the parts of a playlist. The zero value is that of a playlist without parts.
type partList struct {
	// whole are the newest listed segments, with consecutive numbers.
	whole []*segment.Segment
	// open follows them, or is nil.
	open *replica.OpenSegment
	// target is PART-TARGET, in whole milliseconds.
	target time.Duration
	// renditions get an EXT-X-RENDITION-REPORT, whose URI ends with reportQuery.
	renditions  segment.Renditions
	reportQuery string
}

// listParts returns the parts that snapshot has of the end of infos, within maxAge of the live edge, and of the open segment. A server
// that has just received the stream lacks older parts, which no player needs.
func listParts(snapshot *replica.Snapshot, infos []segment.Info, maxAge, minTarget time.Duration) (listed partList) {
	var age time.Duration
	addPart := func(part segment.PartInfo) {
		age += part.Duration
		listed.target = max(listed.target, minTarget, (roundPartDuration(part) + time.Millisecond - 1).Truncate(time.Millisecond), time.Millisecond)
	}
	if listed.open = snapshot.GetOpenSuccessor(); listed.open != nil {
		for _, part := range listed.open.Parts {
			addPart(part.PartInfo)
		}
	}
	for count := 1; count <= min(len(infos), len(snapshot.Segments)) && age < maxAge; count++ {
		retained := snapshot.Segments[len(snapshot.Segments)-count:]
		if retained[0].Number != infos[len(infos)-count].Number || len(retained[0].Parts) == 0 && !retained[0].IsGap {
			break
		}
		if retained[0].IsGap { // It says nothing about whether the broadcast has parts.
			age, listed.target = age+retained[0].Duration, max(listed.target, minTarget)
		}
		for _, part := range retained[0].Parts {
			addPart(part)
		}
		listed.whole = retained
	}
	return listed
}

func (l partList) countOpenParts() int {
	if l.open == nil {
		return 0
	}
	return len(l.open.Parts)
}

// computeOpenDuration returns the media time of the open segment, which the target duration must cover too.
func (l partList) computeOpenDuration() (duration time.Duration) {
	for index := range l.countOpenParts() {
		duration += l.open.Parts[index].Duration
	}
	return duration
}

// appendKeyframeStart names the second part of the newest whole segment as the start. video.js reads only this tag, counts it from
// that segment's end, and fails unless the part or its predecessor has a keyframe. Other players prefer the multivariant playlist's tag.
func (l partList) appendKeyframeStart(playlist []byte, newest segment.Info) []byte {
	if newest.Duration <= l.target {
		return playlist
	}
	return appendStart(playlist, (newest.Duration - l.target).Seconds())
}

func appendStart(playlist []byte, secondsBeforeEnd float64) []byte {
	return fmt.Appendf(playlist, "#EXT-X-START:TIME-OFFSET=-%.3f\n", secondsBeforeEnd)
}

func (l partList) appendWholeParts(playlist []byte, number uint64, names fileNames) []byte {
	for _, whole := range l.whole {
		if whole.Number == number {
			for _, part := range whole.Parts {
				playlist = appendPart(playlist, &whole.Info, part, names)
			}
		}
	}
	return playlist
}

// appendOpenParts ends the playlist whose last whole segment is newest.
func (l partList) appendOpenParts(playlist []byte, newest segment.Info, needsMap bool, names fileNames) []byte {
	number := newest.Number + 1
	if l.open != nil {
		playlist, _ = appendSegmentTags(playlist, l.open.Info, needsMap, names)
		number = l.open.Info.Number
		for _, part := range l.open.Parts {
			playlist = appendPart(playlist, &l.open.Info, part.PartInfo, names)
		}
	}
	playlist = fmt.Appendf(playlist, "#EXT-X-PRELOAD-HINT:TYPE=PART,URI=\"%s%d.%d%s\"\n", names.prefix, number, l.countOpenParts(), names.suffix)
	return l.appendRenditionReports(playlist, newest, names)
}

// appendRenditionReports states this playlist's end for the other renditions, which have the same numbers. The server may have no
// copy of them. If one lags, the player's first reload of it waits.
func (l partList) appendRenditionReports(playlist []byte, newest segment.Info, names fileNames) []byte {
	sequence, partCount := newest.GetMediaSequence(), max(newest.PartCount, 1)
	if l.open != nil {
		sequence, partCount = sequence+1, len(l.open.Parts)
	}
	for _, other := range l.renditions.ListRenditions() {
		if prefix := api.JoinSessionFile(other.Name, ""); prefix != names.prefix {
			playlist = fmt.Appendf(playlist, "#EXT-X-RENDITION-REPORT:URI=\"%s\",LAST-MSN=%d,LAST-PART=%d\n", prefix+playlistFile+l.reportQuery, sequence, partCount-1)
		}
	}
	return playlist
}

// roundPartDuration returns the listed duration of part. Shaka Player freezes if rounding errors add up, as milliseconds do at 29.97 frames/s.
func roundPartDuration(part segment.PartInfo) time.Duration {
	return part.Duration.Round(time.Microsecond)
}

func appendPart(playlist []byte, parent *segment.Info, part segment.PartInfo, names fileNames) []byte {
	playlist = fmt.Appendf(playlist, "#EXT-X-PART:DURATION=%.6f,URI=\"%s%d.%d%s\"", roundPartDuration(part).Seconds(), names.prefix, parent.Number, part.Index, names.suffix)
	if parent.HasGapTag() {
		playlist = append(playlist, ",GAP=YES"...)
	} else if part.IsIndependent {
		playlist = append(playlist, ",INDEPENDENT=YES"...)
	}
	return append(playlist, '\n')
}

func isAbsence(err error) bool {
	return errors.Is(err, segment.ErrExpired) || errors.Is(err, segment.ErrNotSaved)
}

// fetchPart asks the holders before it reports an absence, because a replica cannot fetch the parts of an abandoned segment.
func (s *Service) fetchPart(ctx context.Context, session Session, key cluster.ReplicaKey, number uint64, index int) (*segment.Part, error) {
	requested, err := session.FetchPart(ctx, number, index)
	if !isAbsence(err) {
		return requested, err
	}
	// All players of a stream ask for the same part at once.
	stored, readErr, _ := s.partReads.Do(fmt.Sprint(key, "/", number, "/", index), func() (any, error) {
		return s.options.Window.ReadPart(context.WithoutCancel(ctx), key, number, index)
	})
	if isAbsence(readErr) {
		return nil, err
	}
	requested, _ = stored.(*segment.Part)
	return requested, readErr
}

// servePart also answers a preload hint, once its part is saved.
func (s *Service) servePart(ctx context.Context, writer http.ResponseWriter, session Session, key cluster.ReplicaKey, number uint64, index int) error {
	requested, err := s.fetchPart(ctx, session, key, number, index)
	if err != nil {
		return api.ConvertReadError(err, number)
	}
	session.CommitSlot()
	if index == 0 {
		trimmed := *requested
		trimmed.Body, writer = removeInitialization(requested.Segment, requested.Body, writer)
		requested = &trimmed
	}
	return finishBody(writer, session.WritePart(ctx, writer, requested))
}
