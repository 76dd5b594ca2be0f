package traffic

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"bitlark.example/bitlark/test/blackbox/history"
)

// switcherCount is the number of viewers that change their channel, in addition to Options.ViewerCount.
const switcherCount = 12

// maxNominalDuration is the longest segment for which a slot reserves only the bitrate.
const maxNominalDuration = 3 * time.Second

// channelSwitcher decides when a viewer changes its channel. A nil one never does.
type channelSwitcher struct {
	name        string
	streams     []*stream
	random      *rand.Rand
	switchCount int
}

// runSwitcherSessions runs one viewer after another, each of which switches among the continuous streams.
func (l *Load) runSwitcherSessions(ctx context.Context, viewerIndex int) {
	random := l.newRandom(fmt.Sprint("switcher-", viewerIndex))
	streams := slices.DeleteFunc(slices.Clone(l.streams), func(stream *stream) bool { return stream.broadcastLength > 0 })
	for sessionIndex := 0; WaitForDuration(ctx, drawDuration(random, 4*time.Second)); sessionIndex++ {
		switcher := &channelSwitcher{name: fmt.Sprintf("switcher-%d.%d", viewerIndex, sessionIndex), streams: streams, random: random}
		l.runViewer(ctx, viewerSpec{
			name: switcher.name, index: viewerIndex, stream: drawElement(random, streams), region: drawElement(random, l.listRegions()), switcher: switcher,
		})
	}
}

// drawSwitch is called after each delivery. One time in five it returns another stream, and changes
// exchange to describe a viewer of that stream. Otherwise it returns current.
func (s *channelSwitcher) drawSwitch(exchange *history.Exchange, current *stream) *stream {
	if s == nil || s.random.IntN(5) > 0 {
		return current
	}
	next := drawElement(s.random, slices.DeleteFunc(slices.Clone(s.streams), func(stream *stream) bool { return stream == current }))
	s.switchCount++
	exchange.Client, exchange.Stream, exchange.HasSwitched = fmt.Sprintf("%s.%d", s.name, s.switchCount), next.name, true
	exchange.RaisesReservation = next.segmentDuration > max(current.segmentDuration, maxNominalDuration)
	return next
}
