package traffic

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"path"
	"strconv"
	"strings"
	"time"

	"bitlark.example/bitlark/test/blackbox/history"
)

// hlsPlayer imitates a stock player: it follows redirects, and opens the entry again after any failure.
type hlsPlayer struct {
	*Load
	exchange  history.Exchange
	transport *http.Transport
}

func (l *Load) runHLSPlayers(ctx context.Context, name string, stream *stream, region string) {
	for sessionIndex := 0; WaitForDuration(ctx, 2*time.Second); sessionIndex++ {
		player := &hlsPlayer{
			Load: l, transport: l.cluster.NewTransport(),
			exchange: history.Exchange{Client: fmt.Sprintf("%s.%d", name, sessionIndex), Stream: stream.name, Region: region},
		}
		directoryURLs := l.orderDirectoryURLs(region)
		player.playStream(ctx, directoryURLs[0]+"/hls/"+stream.name+"/index.m3u8?region="+url.QueryEscape(region))
		player.transport.CloseIdleConnections()
	}
}

func (p *hlsPlayer) playStream(ctx context.Context, entryURL string) {
	entry, entryURL := p.fetchFile(ctx, history.KindEntry, entryURL, 0)
	variants := listURIs(string(entry.body))
	if !entry.HasStatus(http.StatusOK) || len(variants) == 0 {
		return
	}
	playlistURL := resolveReference(entryURL, variants[0])
	var position uint64
	for {
		var result *response
		if result, playlistURL = p.fetchFile(ctx, history.KindPlaylist, playlistURL, 0); !result.HasStatus(http.StatusOK) {
			return
		}
		uris := listURIs(string(result.body))
		for index, entry := range result.Playlist.Entries {
			if entry.Number <= position || (position == 0 && index < len(uris)-3) {
				continue
			}
			segment, _ := p.fetchFile(ctx, history.KindHLSSegment, resolveReference(playlistURL, uris[index]), entry.Number)
			if !segment.HasStatus(http.StatusOK) {
				return
			}
			position = entry.Number
		}
		if result.Playlist.Ended || !WaitForDuration(ctx, time.Second) {
			return
		}
	}
}

// fetchFile follows up to 10 redirects, and returns the last response and its URL.
func (p *hlsPlayer) fetchFile(ctx context.Context, kind history.Kind, fileURL string, number uint64) (*response, string) {
	exchange := p.exchange
	exchange.Kind, exchange.Number = kind, number
	for redirectCount := 0; ; redirectCount++ {
		result := p.sendRequest(ctx, p.transport, request{exchange: exchange, method: http.MethodGet, url: fileURL, stallTimeout: 10 * time.Second})
		if result.Status/100 != 3 || redirectCount == 10 {
			return result, fileURL
		}
		fileURL = result.nextURL
	}
}

// resolveReference returns "" for a malformed URL, which sendRequest records as an error.
func resolveReference(baseURL, reference string) string {
	base, err := url.Parse(baseURL)
	if err != nil {
		return ""
	}
	resolved, err := base.Parse(reference)
	if err != nil {
		return ""
	}
	return resolved.String()
}

func listURIs(playlist string) []string {
	var uris []string
	for line := range strings.FieldsSeq(playlist) {
		if !strings.HasPrefix(line, "#") {
			uris = append(uris, line)
		}
	}
	return uris
}

// parsePlaylist reads a malformed number as 0, which the validator rejects.
func parsePlaylist(text string) *history.Playlist {
	playlist := &history.Playlist{}
	var discontinuitySequence uint64
	for line := range strings.FieldsSeq(text) {
		switch tag, value, _ := strings.Cut(line, ":"); {
		case tag == "#EXT-X-MEDIA-SEQUENCE":
			playlist.MediaSequence, _ = strconv.ParseUint(value, 10, 64)
		case tag == "#EXT-X-DISCONTINUITY-SEQUENCE":
			discontinuitySequence, _ = strconv.ParseUint(value, 10, 64)
		case tag == "#EXT-X-DISCONTINUITY":
			discontinuitySequence++
		case tag == "#EXT-X-ENDLIST":
			playlist.Ended = true
		case !strings.HasPrefix(line, "#"):
			name, _, _ := strings.Cut(path.Base(line), ".")
			number, _ := strconv.ParseUint(name, 10, 64)
			playlist.Entries = append(playlist.Entries, history.PlaylistEntry{Number: number, DiscontinuitySequence: discontinuitySequence})
		}
	}
	return playlist
}
