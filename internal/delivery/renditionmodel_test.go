package delivery

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timeouts"
)

var renditionScheduleCount = flag.Uint64("rendition-schedules", 12, "number of seeded schedules of TestViewersOfUnevenRenditionsGetTrueAnswers")

// renditionSchedule runs broadcasts whose renditions start late, lag, stop, return and change, and checks each response of their
// viewers, which switch renditions and servers.
type renditionSchedule struct {
	*unevenLadder
	// The ladder's stateMu guards both. offlineUntil is the latest instant without a broadcast.
	offlineUntil time.Time
	isFinished   bool
}

func listLadderNames() []string { return []string{"x", "y", "z"} }

func drawLadderNames(random *rand.Rand) []string {
	names := listLadderNames()
	random.Shuffle(len(names), func(a, b int) { names[a], names[b] = names[b], names[a] })
	return names[:1+random.IntN(len(names))]
}

func drawDelay(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit)))
}

// runBroadcast saves the same count of numbers in each of names.
func (s *renditionSchedule) runBroadcast(random *rand.Rand, names []string) {
	var encoders sync.WaitGroup
	defer encoders.Wait()
	count := 2 + random.IntN(10)
	for _, name := range names {
		lag, firstGap, gapCount := drawDelay(random, 5*time.Second), random.IntN(count), random.IntN(2)*random.IntN(8)
		encoders.Go(func() {
			time.Sleep(lag)
			for index := range count {
				time.Sleep(segmentDuration)
				s.closeNumber(name, firstGap <= index && index < firstGap+gapCount)
			}
		})
	}
}

func (s *renditionSchedule) runBroadcasts(random *rand.Rand, names []string) {
	for range 4 {
		s.runBroadcast(random, names)
		if random.IntN(2) == 0 {
			s.endLadderBroadcast()
			time.Sleep(drawDelay(random, 8*time.Second))
			s.changeState(func() { s.offlineUntil = time.Now() })
		}
		names = drawLadderNames(random)
		s.changeState(func() { s.isDirectoryOutdated = random.IntN(3) == 0 })
		s.beginBroadcast(names...)
	}
	s.changeState(func() { s.isFinished = true })
}

// listContent returns the saved segments with content that selector has above after.
func (s *renditionSchedule) listContent(selector string, after uint64) []*segment.Segment {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(s.ladderSegments), func(saved *segment.Segment) bool {
		return saved.IsGap || saved.Number <= after || !saved.IsSelectedBy(selector)
	})
}

// findViolation returns what is wrong with the response to a request with selector and after, or "".
func (s *renditionSchedule) findViolation(result reply, selector string, after uint64, isResume bool) string {
	s.stateMu.Lock()
	defer s.stateMu.Unlock()
	sentAt, owed := time.Now().Add(-result.elapsed), s.listContent(selector, after)
	isOwedEarlier := len(owed) > 0 && owed[0].SavedAt.Before(sentAt) && after > 0
	switch result.Code {
	case http.StatusOK:
		index := slices.IndexFunc(owed, func(saved *segment.Segment) bool { return saved.Number == result.number })
		switch {
		case index < 0 || result.Body.String() != string(owed[index].Body):
			return "the body is not that of the rendition"
		case after > 0 && index > 0 && time.Since(owed[0].SavedAt) < segmentDuration:
			return "a fresh segment is skipped"
		case after > 0 && result.number > after+1 && result.Header().Get(api.HeaderGap) == "":
			return "a skip has no marker"
		}
	case http.StatusNoContent:
		if !isResume && result.elapsed < timeouts.PathAllowance {
			return "the request is not held"
		} else if isOwedEarlier && result.elapsed >= timeouts.HoldTime {
			return "a saved segment is withheld"
		}
	case http.StatusNotFound, http.StatusGone:
		if s.location.Live && s.offlineUntil.Before(sentAt) {
			return "the broadcast runs"
		} else if isOwedEarlier {
			return "the end precedes the last segment"
		}
	default:
		return "no server has failed"
	}
	return ""
}

func (s *renditionSchedule) runViewer(random *rand.Rand) {
	link, selector := ladderJoinURL, ""
	var after uint64
	for isFinished := false; !isFinished; {
		previous := link
		if strings.Contains(link, api.QueryToken) && random.IntN(4) == 0 {
			selector = listLadderNames()[random.IntN(3)]
			link = setRendition(link, selector)
		}
		if strings.Contains(link, api.QueryToken) && random.IntN(8) == 0 {
			time.Sleep(drawDelay(random, 4*time.Second))
			link = replaceServer(link, []string{"a", "b", "c"}[random.IntN(3)])
		}
		result := s.sendRequest(http.MethodGet, link)
		if violation := s.findViolation(result, selector, after, link[:len("http://a")] != previous[:len("http://a")]); violation != "" {
			s.t.Errorf("%s: %s: GET %s = %d %.100q after %v", time.Now().Format(time.TimeOnly), violation, link, result.Code, result.Body, result.elapsed)
			return
		}
		if after = max(after, result.number); result.next != "" {
			link = result.next
		} else {
			link = replaceServer(link, previous[len("http://"):][:1])
			time.Sleep(time.Second)
		}
		time.Sleep(time.Millisecond)
		s.stateMu.Lock()
		isFinished = s.isFinished
		s.stateMu.Unlock()
	}
}

func TestViewersOfUnevenRenditionsGetTrueAnswers(t *testing.T) {
	for seed := range *renditionScheduleCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runScenario(t, func(_ *testing.T, f *fixture) {
				random := rand.New(rand.NewPCG(seed, 0))
				names := drawLadderNames(random)
				s := &renditionSchedule{unevenLadder: f.startUnevenLadder(names...)}
				var viewers sync.WaitGroup
				defer viewers.Wait()
				for index := range uint64(4) {
					viewers.Go(func() { s.runViewer(rand.New(rand.NewPCG(seed, 1+index))) })
				}
				s.runBroadcasts(random, names)
			})
		})
	}
}
