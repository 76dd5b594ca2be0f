// Package hlsplayer sends the requests of a stock HLS player, without decoding any media.
package hlsplayer

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"path"
	"strconv"
	"strings"
	"time"

	"github.com/bluenviron/gohlslib/v2/pkg/playlist"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/delivery/retry"
	"bitlark.example/bitlark/internal/timing"
)

const (
	// startSegmentCount is how far from a playlist's end a player starts (RFC 8216, 6.3.3).
	startSegmentCount = 3
	// reopenDelay is the least time after a failure at which a person or a page reopens the stream.
	reopenDelay = time.Second
	// A stock player waits 10 s or more for each file with its redirects. The watch page leaves a silent server sooner.
	fileTimeout     = 10 * time.Second
	playlistTimeout = 3 * time.Second
)

// Viewer is a *client.Viewer or a *Player.
type Viewer interface {
	ReceiveSegment(ctx context.Context) (client.Delivery, error)
	SwitchStream(stream string) error
	Close(ctx context.Context) error
}

// NewViewer returns a Player if isHLS is true, and otherwise a viewer of the live endpoint.
func NewViewer(options client.ViewerOptions, isHLS bool) (Viewer, error) {
	if isHLS {
		return NewPlayer(options), nil
	}
	return client.NewViewer(options)
}

// Player reopens its stream after a failure, as a person would. It is not safe for concurrent use.
type Player struct {
	options client.ViewerOptions
	// Each failure moves the player to the next of candidates.
	candidates   []string
	failureCount int
	// entryURL is the base URL of the next entry request, which is due while playlistURL is nil.
	entryURL    string
	playlistURL *url.URL
	// switchToken is the token of the previous stream, until the first failure after SwitchStream.
	switchToken string
	hasSwitched bool
	// pending holds the listed segments that follow lastNumber, the newest one received.
	pending    []listedSegment
	lastNumber uint64
	hasEnded   bool
	// awaitedSequence is the segment for which the next reload waits, or 0 if the server cannot block it.
	awaitedSequence uint64
	// requestAt is the earliest time of the next entry or playlist request.
	requestAt time.Time
}

type listedSegment struct {
	number uint64
	url    *url.URL
}

// NewPlayer returns a Player that has sent no request. It tries the same nodes as a client.Viewer.
func NewPlayer(options client.ViewerOptions) *Player {
	var serverURLs []string
	if list := options.EntryList; list != nil {
		for _, index := range retry.DrawEntries(list.Servers, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))) {
			serverURLs = append(serverURLs, list.Servers[index].URL)
		}
	}
	candidates := retry.ListCandidates(serverURLs, options.DirectoryURLs)
	return &Player{options: options, candidates: candidates, entryURL: candidates[0]}
}

// ReceiveSegment returns the next segment. It retries until ctx ends, the stream is offline or its
// playlist has ended.
func (p *Player) ReceiveSegment(ctx context.Context) (client.Delivery, error) {
	for {
		var err error
		switch {
		case len(p.pending) > 0:
			var delivery client.Delivery
			if delivery, err = p.fetchSegment(ctx); err == nil {
				return delivery, nil
			}
		case p.hasEnded:
			p.hasEnded, p.playlistURL = false, nil
			return client.Delivery{}, client.ErrBroadcastEnded
		case !timing.SleepFor(ctx, time.Until(p.requestAt)):
		case p.playlistURL == nil:
			err = p.openEntry(ctx)
		default:
			err = p.reloadPlaylist(ctx)
		}
		if ctx.Err() != nil {
			return client.Delivery{}, ctx.Err()
		}
		if err != nil && !p.scheduleReopening(err) {
			return client.Delivery{}, client.ErrStreamOffline
		}
	}
}

// scheduleReopening returns false if cause says that the stream is offline.
func (p *Player) scheduleReopening(cause error) bool {
	delay := reopenDelay + rand.N(reopenDelay)
	p.failureCount++
	p.switchToken = ""
	p.entryURL = p.candidates[p.failureCount%len(p.candidates)]
	p.playlistURL, p.pending, p.requestAt = nil, nil, time.Now().Add(delay)
	if problem, isProblem := errors.AsType[*client.Problem](cause); isProblem && problem.Type == api.ProblemStreamOffline {
		return false
	}
	if p.options.OnRetry != nil {
		p.options.OnRetry(cause, delay)
	}
	return true
}

// ConfirmationLead is how long before an announced switch the watch page stops loading the source.
const ConfirmationLead = 300 * time.Millisecond

// ConfirmRaid sends the watch page's last playlist request before an announced switch.
func (p *Player) ConfirmRaid(ctx context.Context) {
	if p.playlistURL != nil {
		_, _ = p.fetchFile(ctx, p.playlistURL, playlistTimeout) // The switch meets a lasting failure again.
	}
}

// SwitchStream opens stream at the player's current server, if it has one, and keeps its slot.
func (p *Player) SwitchStream(stream string) error {
	if p.playlistURL != nil {
		p.entryURL = p.playlistURL.Scheme + "://" + p.playlistURL.Host
		p.switchToken = strings.Split(p.playlistURL.Path, "/")[4] // See api.RouteHLSSession.
	}
	p.options.Stream = stream
	*p = Player{options: p.options, candidates: p.candidates, entryURL: p.entryURL, switchToken: p.switchToken, hasSwitched: true}
	return nil
}

// Close frees the slot after SwitchStream, as the page that has switched would. A stock player leaves silently.
func (p *Player) Close(ctx context.Context) error {
	if !p.hasSwitched || p.playlistURL == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, playlistTimeout)
	defer cancel()
	request := &http.Request{Method: http.MethodDelete, URL: p.playlistURL, Header: http.Header{}}
	response, err := p.options.Transport.RoundTrip(request.WithContext(ctx))
	if err != nil {
		return err
	}
	return response.Body.Close()
}

func (p *Player) openEntry(ctx context.Context) error {
	target, err := url.Parse(fmt.Sprintf("%s/hls/%s/index.m3u8?%s=%s", p.entryURL, p.options.Stream, api.QueryRegion, p.options.Region))
	if err != nil {
		return err
	}
	if p.switchToken != "" {
		target.RawQuery += "&" + api.QueryToken + "=" + p.switchToken
	}
	fetched, err := p.fetchFile(ctx, target, fileTimeout)
	if err != nil {
		return err
	}
	var multivariant playlist.Multivariant
	if err := multivariant.Unmarshal(fetched.body); err != nil {
		return fmt.Errorf("parse %s: %w", fetched.finalURL, err)
	}
	p.lastNumber, p.awaitedSequence = 0, 0
	p.playlistURL, err = fetched.finalURL.Parse(multivariant.Variants[0].URI)
	return err
}

// reloadPlaylist times the next reload as RFC 8216, 6.3.4 requires. Like the watch page, it uses bounded blocking
// reloads where the server offers them.
func (p *Player) reloadPlaylist(ctx context.Context) error {
	startedAt := time.Now()
	target := p.playlistURL
	if p.awaitedSequence != 0 {
		target = new(*target)
		target.RawQuery = strings.TrimPrefix(target.RawQuery+"&"+api.QueryPolledSegment+"="+strconv.FormatUint(p.awaitedSequence, 10), "&")
	}
	fetched, err := p.fetchFile(ctx, target, playlistTimeout)
	if err != nil {
		return err
	}
	var media playlist.Media
	if err := media.Unmarshal(fetched.body); err != nil {
		return fmt.Errorf("parse %s: %w", fetched.finalURL, err)
	}
	for index, listed := range media.Segments {
		_, file := api.SplitSessionFile(path.Base(listed.URI))
		number, err := strconv.ParseUint(strings.TrimSuffix(file, path.Ext(file)), 10, 64)
		if err != nil {
			return fmt.Errorf("parse the segment number of URI %q: %w", listed.URI, err)
		}
		if number <= p.lastNumber || (p.lastNumber == 0 && index < len(media.Segments)-startSegmentCount) {
			continue
		}
		segmentURL, err := fetched.finalURL.Parse(listed.URI)
		if err != nil {
			return err
		}
		p.pending = append(p.pending, listedSegment{number, segmentURL})
	}
	interval := time.Duration(media.TargetDuration) * time.Second
	if p.awaitedSequence == 0 { // A browser caches a 301 for one exact URL.
		p.playlistURL = fetched.permanentURL
	}
	if p.awaitedSequence = 0; len(p.pending) == 0 {
		interval /= 2
	} else if media.ServerControl != nil && media.ServerControl.CanBlockReload {
		interval, p.awaitedSequence = 0, uint64(media.MediaSequence+len(media.Segments))
	}
	p.hasEnded, p.requestAt = media.Endlist, startedAt.Add(interval)
	return nil
}

func (p *Player) fetchSegment(ctx context.Context) (client.Delivery, error) {
	next := p.pending[0]
	fetched, err := p.fetchFile(ctx, next.url, fileTimeout)
	if err != nil {
		return client.Delivery{}, err
	}
	delivery := client.Delivery{Stream: p.options.Stream, Number: next.number, Server: fetched.server, Body: fetched.body}
	if p.lastNumber != 0 && next.number > p.lastNumber+1 { // The player has fallen behind the playlist.
		delivery.Gap, delivery.Discontinuity = client.Gap{First: p.lastNumber + 1, Last: next.number - 1}, true
	}
	p.pending, p.lastNumber = p.pending[1:], next.number
	return delivery, nil
}
