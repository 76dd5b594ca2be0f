package streamlog_test

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/testkit/knownissue"
)

const (
	scheduledFileDuration = 2 * time.Second
	// maxHarmlessDelay applies to every request.
	maxHarmlessDelay = 700 * time.Millisecond
	// maxAwaitedDelay applies between two files of the run that arrive in time: the successor waits 2 s.
	maxAwaitedDelay = scheduledFileDuration + 1500*time.Millisecond
	// maxReroutedDelay replaces it at another server. See TestFileAtAnotherServerIsSavedInTime.
	maxReroutedDelay = scheduledFileDuration + time.Second
	// maxWaitingTime is the time from a file's arrival until it no longer waits for a disturbed predecessor.
	maxWaitingTime = 4 * time.Second
)

var ffmpegScheduleCount = flag.Int("ffmpeg-schedules", 20, "the number of seeds of TestFFmpegRunsSurviveRandomFaultsInsideTheCluster")

// ffmpegSchedule has the faults between a directory node and the servers during three consecutive runs.
type ffmpegSchedule struct {
	random *rand.Rand
	// routeChanges has the times at which the directory node selects another server, ascending.
	routeChanges []time.Duration
	// servers has the selected server before each element of routeChanges, and after the last.
	servers []int
	// requiredFiles has the words of describeSaved for the files that no fault has disturbed.
	requiredFiles []string
}

func (s *ffmpegSchedule) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit)))
}

func (s *ffmpegSchedule) getServer(sentAt time.Duration) int {
	index, _ := slices.BinarySearch(s.routeChanges, sentAt)
	return s.servers[index]
}

// sendRequest loses, delays or repeats the request if fault is 0 to 4, and returns the delay of its first copy.
func (s *ffmpegSchedule) sendRequest(c *hlsCluster, label string, sentAt time.Duration, fault int) time.Duration {
	sendCopy := func(sentAt time.Duration) { c.putLater(sentAt, s.getServer(sentAt), label) }
	sentAt += s.drawDuration(100 * time.Millisecond)
	delay := s.drawDuration([]time.Duration{1500 * time.Millisecond, 4 * time.Second, 10 * time.Second, 70 * time.Second}[s.random.IntN(4)])
	switch fault {
	case 0:
		return math.MaxInt64
	case 1, 2:
		sendCopy(sentAt + delay)
		return delay
	case 3, 4:
		sendCopy(sentAt + delay)
	}
	sendCopy(sentAt)
	return 0
}

// sendRun returns the time of the run's last file.
func (s *ffmpegSchedule) sendRun(c *hlsCluster, name string, startAt time.Duration, sectionFault int) (sentAt time.Duration) {
	section, fileCount := strings.ToUpper(name), 5+s.random.IntN(5)
	sectionDelay, delays := s.sendRequest(c, section, startAt+scheduledFileDuration, sectionFault), make([]time.Duration, fileCount)
	getSendTime := func(index int) time.Duration { return startAt + time.Duration(index+1)*scheduledFileDuration }
	for index := range delays {
		delays[index] = s.sendRequest(c, fmt.Sprint(name, index), getSendTime(index), s.random.IntN(20))
	}
	for index, delay := range delays {
		followsDisturbedFile := index > 0 && delays[index-1] > maxHarmlessDelay
		isAwaited := index > 0 && index < fileCount-1 && !followsDisturbedFile && delays[index+1] == 0 && delay < maxAwaitedDelay &&
			(delay < maxReroutedDelay || s.getServer(getSendTime(index)) == s.getServer(getSendTime(index)+maxAwaitedDelay))
		// A file that waits for its predecessor can be overtaken at the next server.
		mayBeOvertaken := followsDisturbedFile && slices.ContainsFunc(s.routeChanges, func(changedAt time.Duration) bool {
			return (changedAt - getSendTime(index)).Abs() < maxWaitingTime
		})
		if (delay <= maxHarmlessDelay || isAwaited) && sectionDelay <= maxHarmlessDelay && !mayBeOvertaken {
			s.requiredFiles = append(s.requiredFiles, fmt.Sprint(section, name, index))
		}
	}
	sentAt = getSendTime(fileCount - 1)
	if s.random.IntN(2) == 0 {
		s.sendRequest(c, fmt.Sprint(name, fileCount-1, "."), sentAt, s.random.IntN(20))
	}
	return sentAt
}

// checkSaved requires each file at most once, in order, with its run's section, and with a discontinuity exactly if it
// does not follow its predecessor.
func (s *ffmpegSchedule) checkSaved(saved string) error {
	words, previous, hasDiscontinuity := strings.Fields(strings.TrimSuffix(saved, "end")), "", false
	for _, word := range words {
		if word != "|" {
			if word <= previous || word[0]-'A' != word[1]-'a' || previous != "" && hasDiscontinuity == (word[0] == previous[0] && word[2] == previous[2]+1) {
				return fmt.Errorf("%s follows %q with discontinuity = %t", word, previous, hasDiscontinuity)
			}
			previous = word
		}
		hasDiscontinuity = word == "|"
	}
	for _, word := range s.requiredFiles {
		if !slices.Contains(words, word) {
			return fmt.Errorf("%s is not saved, although it has arrived in time", word)
		}
	}
	return nil
}

// runFFmpegSchedule returns the assertion of checkSaved. With an odd seed, an earlier run makes server 0 the owner.
// That server gets no further request, and crashes.
func runFFmpegSchedule(t *testing.T, seed uint64) func(testing.TB) {
	const maxRouteChangeTime = 50 * time.Second
	s, firstServer := &ffmpegSchedule{random: rand.New(rand.NewPCG(seed, 0))}, int(seed%2)
	s.servers = []int{firstServer}
	for range 6 {
		s.routeChanges, s.servers = append(s.routeChanges, s.drawDuration(maxRouteChangeTime)), append(s.servers, firstServer+s.random.IntN(4-firstServer))
	}
	slices.Sort(s.routeChanges)
	var saved, responses string
	runWithHLSCluster(t, func(c *hlsCluster) {
		if firstServer == 1 {
			c.putFiles(0, "A a0")
			s.requiredFiles = []string{"Aa0"}
			crashAt := s.drawDuration(maxRouteChangeTime)
			c.pending.Go(func() { time.Sleep(crashAt); c.StopServer(0) })
		}
		var stoppedAt time.Duration
		faultySectionIndex := s.random.IntN(3)
		for index, name := range []string{"b", "c", "d"} {
			sectionFault := -1
			if index == faultySectionIndex {
				sectionFault = s.random.IntN(8)
			}
			stoppedAt = s.sendRun(c, name, stoppedAt+s.drawDuration(6*time.Second), sectionFault)
		}
		c.waitForFiles()
		saved, responses = c.describeSaved(), c.responses.String()
	})
	return func(t testing.TB) {
		if err := s.checkSaved(saved); err != nil {
			t.Errorf("seed %d: %v; saved %q, with the servers %v from %v:\n%s", seed, err, saved, s.servers, s.routeChanges, responses)
		}
	}
}

func TestFFmpegRunsSurviveRandomFaultsInsideTheCluster(t *testing.T) {
	for seed := range uint64(*ffmpegScheduleCount) {
		runFFmpegSchedule(t, seed)(t)
	}
}

func TestFileAtAnotherServerIsSavedInTime(t *testing.T) {
	runWithLateFileAt := func(server int) func(testing.TB) {
		return runUploads(t, "Aa0 Aa1 Aa2", func(c *hlsCluster) {
			c.putFiles(0, "A a0")
			c.putLater(4*time.Second, 0, "a2")
			c.putLater(5500*time.Millisecond, server, "a1")
		})
	}
	runWithLateFileAt(0)(t)
	// A server that lacks the file's playlist waits 0.8 s for it, of the 2 s for which the successor waits.
	knownissue.ExpectFailure(t, runWithLateFileAt(1))
	// The files of a run without a section wait for the window of a crashed owner, and delay the next run's section at their server.
	knownissue.ExpectFailure(t, runFFmpegSchedule(t, 2585))
}

// In each schedule, files of a run without a section wait at the server that gets the next run's section.
func TestRunWithoutAnInitSectionDoesNotDelayTheNextRun(t *testing.T) {
	for _, seed := range []uint64{1357, 2116} {
		runFFmpegSchedule(t, seed)(t)
	}
}
