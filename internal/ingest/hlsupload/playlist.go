package hlsupload

import (
	"context"
	"net/url"
	"path"
	"strconv"
	"strings"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/streamlog/ownership"
)

const (
	encryptionCause = "encrypted segments are not supported; remove -hls_enc and -hls_key_info_file, and make the stream private instead"
	byteRangeCause  = "byte ranges are not supported; remove -hls_flags single_file and -hls_segment_size"
	subtitleCause   = "subtitles are not supported and are not saved; add -sn"
)

// playlist is a playlist of ffmpeg. A multivariant playlist has no files.
type playlist struct {
	files    []listing
	hasEnded bool
	// refusal, unless empty, is the reason why the files cannot be played.
	refusal string
}

// parsePlaylist keeps the last maxTicketCount files. gohlslib is not used, because it rejects playlists that
// ffmpeg writes: sequence numbers above 2^31, and durations of 0.
func parsePlaylist(name, text string) (parsed playlist, err error) {
	if !strings.HasPrefix(text, "#EXTM3U") {
		return parsed, api.NewInvalidRequest("the playlist starts with %.20q, expected #EXTM3U", text)
	}
	next, isEntry := listing{playlist: name}, false
	for line := range strings.Lines(text) {
		line = strings.TrimSpace(line)
		switch tag, attributes, _ := strings.Cut(line, ":"); {
		case tag == "#EXTINF":
			next.duration, isEntry = 0, true
			if seconds, _, _ := strings.Cut(attributes, ","); strings.Contains(seconds, ".") {
				next.duration, _ = time.ParseDuration(seconds + "s")
			}
		case tag == "#EXT-X-MEDIA-SEQUENCE":
			next.sequence, _ = strconv.ParseUint(attributes, 10, 62) // A malformed number gives repeated indexes, which the owner refuses.
		case tag == "#EXT-X-MAP":
			_, uri, _ := strings.Cut(attributes, `URI="`)
			uri, _, _ = strings.Cut(uri, `"`)
			next.initSection = resolveName(name, uri)
		case tag == "#EXT-X-KEY" && !strings.Contains(attributes, "METHOD=NONE"):
			parsed.refusal = encryptionCause
		case tag == "#EXT-X-BYTERANGE":
			parsed.refusal = byteRangeCause
		case tag == "#EXT-X-ENDLIST":
			parsed.hasEnded = true
		case isEntry && line != "" && line[0] != '#':
			previous := next.fileName
			next.fileName, next.unusedIndexCount, isEntry = parseFileName(resolveName(name, line)), 0, false
			if previous.pattern != "" && next.index > previous.index {
				next.unusedIndexCount = next.index - previous.index - 1
			}
			parsed.files = append(parsed.files[max(len(parsed.files)+1-maxTicketCount, 0):], next)
			next.position, next.sequence = next.position+1, next.sequence+1
		}
	}
	if count := len(parsed.files); count > 0 {
		parsed.files[count-1].isOnlyFile, parsed.files[count-1].isFinal = count == 1, parsed.hasEnded
	}
	return parsed, nil
}

// resolveName returns the last path element of uri in the directory of the playlist, or "" if no request can have that name.
func resolveName(playlistName, uri string) string {
	uri, _, _ = strings.Cut(uri, "?")
	name, err := url.PathUnescape(path.Base(uri))
	if err != nil || len(name) > maxFileNameBytes {
		return ""
	}
	return strings.Clone(path.Join(path.Dir(playlistName), decodeFileName(name)))
}

// applyPlaylist records the listings of parsed, and ends the run's broadcast after its last file if parsed has ended.
func (r *run) applyPlaylist(ctx context.Context, parsed playlist, response *detachableResponse) error {
	if len(parsed.files) == 0 {
		return nil
	}
	last := parsed.files[len(parsed.files)-1]
	if path.Ext(last.name) == ".vtt" {
		return api.NewInvalidRequest("playlist %.60q: %s", last.playlist, subtitleCause)
	}
	receivedAt := time.Now()
	ctx, cancel := r.withSaveDeadline(ctx, receivedAt, response)
	defer cancel()
	r.updateState(func() { r.listings.addPlaylist(parsed) })
	if parsed.refusal != "" {
		return r.refuseRun(ctx, parsed.refusal)
	}
	if err := r.offerPlaylist(ctx, last); err != nil {
		return err
	} else if r.getRecord().HasRenditions() {
		return r.applyRenditionPlaylist(ctx, last, parsed.hasEnded)
	}
	if r.losses.recordPlaylist(ctx, last.index); !parsed.hasEnded {
		return nil
	}
	own := &ticket{runName: r.name, rank: last.index + 2, receivedAt: receivedAt, response: response}
	if err := r.addTicket(own); err != nil {
		return err
	}
	defer r.removeTicket(own)
	r.waitForEarlierRuns(ctx)
	var end ownership.RunFile
	err := r.submitInOrder(ctx, own, func(awaitsPredecessor bool) error {
		if r.getRecord().Variant.FilePattern == "" {
			r.refreshRecord(ctx)
		}
		pattern, record := last.pattern, r.getRecord()
		if record.HasRenditions() {
			return nil
		} else if variant := record.Variant; variant.Playlist != "" && variant.Playlist != last.playlist {
			if record.Refusal != "" {
				return r.newRefusal(record.Refusal)
			}
			return newVariantProblem(last.playlist)
		} else if variant.Playlist != "" || (variant.FilePattern != "" && strings.HasSuffix(pattern, path.Base(variant.FilePattern))) { // -hls_base_url prefixes the listed names.
			pattern = variant.FilePattern
		}
		end = ownership.RunFile{RunID: r.getRunID(pattern), AwaitsPredecessor: awaitsPredecessor}
		return r.endRun(ctx, end, last.index)
	})
	if err == nil && r.getRecord().HasRenditions() { // The other playlists have arrived meanwhile.
		r.removeTicket(own)
		return r.applyRenditionPlaylist(ctx, last, true)
	} else if err == nil {
		r.updateHints(ctx, func(record *metadata.EncoderRecord) { record.HasEnded = true })
	}
	if err == nil && !end.AwaitsPredecessor {
		r.losses.reportLoss(ctx, end.RunID, last.index+1, last.position+1)
	}
	return err
}

func (r *run) endRun(ctx context.Context, end ownership.RunFile, lastIndex uint64) error {
	err := r.service.getOptions().Ingest.EndRun(ctx, r.stream, r.key, end, lastIndex)
	r.recordFailure(err)
	return err
}
