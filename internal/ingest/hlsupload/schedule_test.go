package hlsupload

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/media/mediatest"
)

// maxLateness is the usual limit for the delay of a saved file: its successor is due, and waits for reorderDelay.
const maxLateness = fileDuration + reorderDelay

var scheduleCount = flag.Int("schedules", 150, "the number of seeds of TestRunsSurviveRandomFaults")

// schedule is the requests of several processes, after a faulty network.
type schedule struct {
	processes []process
	requests  []encoderRequest
	// disturbed has the labels of the requests whose first copy is late or lost.
	disturbed map[string]bool
	failovers []time.Duration
	// entryTimes has the time of each label at a directory node, if the faults are behind that node.
	entryTimes map[string]time.Duration
}

// scheduleKind selects the facts that the servers have.
type scheduleKind string

const (
	// kindUnnamed has its faults before the first node, and omits what cannot be decided then.
	kindUnnamed scheduleKind = "unnamed"
	kindNamed   scheduleKind = "named"
	// kindInternal has unnamed runs, and its faults between a directory node and the servers.
	kindInternal scheduleKind = "internal"
)

func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit)))
}

func drawSchedule(random *rand.Rand, encodings []encodedRun, kind scheduleKind) schedule {
	drawn := schedule{disturbed: make(map[string]bool), entryTimes: make(map[string]time.Duration)}
	numbering, previous := random.IntN(4), process{}
	for _, encoded := range encodings {
		next := process{encodedRun: encoded, startAt: previous.getStopTime() + drawDuration(random, 6*time.Second), fileCount: 5 + random.IntN(encodedFileCount-4), hasEnd: random.IntN(2) == 0}
		switch numbering {
		case 1: // -start_number
			next.startNumber = previous.startNumber + previous.fileCount
		case 2: // -hls_start_number_source epoch
			next.startNumber = 1_800_000_000 + int(next.startAt.Seconds())
		case 3: // The playlist is index1.m3u8.
			next.prefix = "1"
		}
		if kind == kindNamed {
			next.runName = previous.runName + 1
		}
		drawn.processes, previous = append(drawn.processes, next), next
	}
	faultySection := drawn.processes[random.IntN(len(encodings))].name + "-init"
	for _, source := range drawn.processes {
		for _, request := range source.listRequests() {
			request.requestID, request.sentAt = random.Uint64()|1, request.sentAt+drawDuration(random, 100*time.Millisecond)
			delay := drawDuration(random, []time.Duration{1500 * time.Millisecond, 10 * time.Second, 70 * time.Second}[random.IntN(3)])
			if kind == kindInternal {
				drawn.entryTimes[request.label] = request.sentAt
			}
			fault := random.IntN(20)
			if request.label == faultySection {
				fault = random.IntN(8)
			} else if strings.HasSuffix(request.label, "-init") {
				fault = -1
			}
			switch fault {
			case 0:
				drawn.disturbed[request.label] = true
				continue
			case 1, 2:
				request.sentAt, drawn.disturbed[request.label] = request.sentAt+delay, delay > 700*time.Millisecond
			case 3, 4: // A directory node's attempt at a paused server has the request's ID, and a proxy's repetition has another.
				drawn.requests = append(drawn.requests, request)
				request.sentAt, request.requestID = request.sentAt+delay, request.requestID+2*uint64(random.IntN(2))
			}
			drawn.requests = append(drawn.requests, request)
		}
	}
	for index := range drawn.requests {
		for request := &drawn.requests[index]; kind == kindUnnamed && drawn.isUndecidable(*request); {
			request.sentAt += time.Second
		}
	}
	for range 6 {
		drawn.failovers = append(drawn.failovers, drawDuration(random, previous.getStopTime()))
	}
	slices.Sort(drawn.failovers)
	return drawn
}

// isUndecidable reports whether a late request arrives at about the time at which a later process sends the
// one with the same position. If that one is late or lost too, no fact tells the two apart.
func (s schedule) isUndecidable(late encoderRequest) bool {
	const margin = 3*fileDuration + time.Second
	index, err := strconv.Atoi(late.label[1:])
	return slices.ContainsFunc(s.processes, func(later process) bool {
		if later.name <= late.label[:1] {
			return false
		} else if strings.HasSuffix(late.label, "-init") {
			return late.sentAt > later.startAt-margin && late.sentAt < later.startAt+3*margin
		}
		dueAt := later.startAt + time.Duration(index+1)*fileDuration
		return err == nil && (s.disturbed[late.label] || s.disturbed[late.label[:1]+"-init"]) && (late.sentAt-dueAt).Abs() < margin
	})
}

// sendRequests returns the log of the responses. Every third failover goes to a server that has been used before.
func (s schedule) sendRequests(cluster *fakeCluster) string {
	var (
		servers   []testServer
		requests  sync.WaitGroup
		responses = make([]string, len(s.requests))
	)
	for index := range len(s.failovers) + 1 {
		if servers = append(servers, newTestServer(cluster)); index%3 == 2 {
			servers[index] = servers[index-2]
		}
	}
	startedAt := time.Now()
	for index, request := range s.requests {
		serverIndex, _ := slices.BinarySearch(s.failovers, request.sentAt)
		if entryTime, hasEntered := s.entryTimes[request.label]; hasEntered {
			request.enteredAt = startedAt.Add(entryTime)
		}
		requests.Go(func() {
			time.Sleep(request.sentAt)
			if status := servers[serverIndex].putRequest(request); !strings.Contains(request.label, "list") {
				responses[index] = fmt.Sprintf("%06.2f s: %s at server %d: %d at %.2f s\n", request.sentAt.Seconds(), request.label, serverIndex, status, time.Since(startedAt).Seconds())
			}
		})
	}
	requests.Wait()
	slices.Sort(responses)
	return strings.Join(responses, "")
}

// checkSaved returns the first violation: each file must be saved at most once, in order and with its own
// section, a run must be one broadcast, and a file that has arrived in time must be saved.
func (s schedule) checkSaved(cluster *fakeCluster, labels []string) error {
	previousRun, previousIndex := byte(0), 0
	for position, label := range labels {
		index, err := strconv.Atoi(label[1:])
		switch {
		case err != nil:
			return fmt.Errorf("segment %s has another run's section", label)
		case label[0] < previousRun || (label[0] == previousRun && index <= previousIndex):
			return fmt.Errorf("segment %s follows %s", label, labels[position-1])
		case label[0] == previousRun && cluster.records[position].BroadcastID != cluster.records[position-1].BroadcastID:
			return fmt.Errorf("segment %s has another broadcast than %s", label, labels[position-1])
		case position > 0 && cluster.saved[position].Discontinuity != (label[0] != previousRun || index != previousIndex+1):
			return fmt.Errorf("segment %s after %s has the discontinuity flag %v", label, labels[position-1], cluster.saved[position].Discontinuity)
		}
		previousRun, previousIndex = label[0], index
	}
	for _, source := range s.processes {
		firstIndex := 0
		if source.runName == 0 && s.hasDisturbedStart(source) {
			firstIndex = 2 * provingFileCount
		}
		for index := firstIndex; index < source.fileCount; index++ {
			// A file that waits for its predecessor can be overtaken at the next server.
			label, sentAt := fmt.Sprint(source.name, index), source.startAt+time.Duration(index+1)*fileDuration
			isOvertaken := s.disturbed[fmt.Sprint(source.name, index-1)] && s.hasFailover(sentAt-maxLateness, sentAt+maxLateness)
			if !s.disturbed[label] && !s.disturbed[source.name+"-init"] && !isOvertaken && !slices.Contains(labels, label) {
				return fmt.Errorf("file %s is not saved", label)
			}
		}
	}
	return nil
}

// hasDisturbedStart reports whether the first files of source may have been dropped as possible late files.
func (s schedule) hasDisturbedStart(source process) bool {
	return s.disturbed[source.name+"0"] || s.disturbed[source.name+"-list0"] || s.disturbed[source.name+"-init"] ||
		s.hasFailover(source.startAt, source.startAt+2*fileDuration)
}

func (s schedule) hasFailover(from, until time.Duration) bool {
	return slices.ContainsFunc(s.failovers, func(instant time.Duration) bool { return from < instant && instant < until })
}

func TestRunsSurviveRandomFaults(t *testing.T) { checkSchedules(t, kindUnnamed) }

func TestNamedRunsSurviveRandomFaults(t *testing.T) { checkSchedules(t, kindNamed) }

func TestRunsSurviveRandomFaultsInsideTheCluster(t *testing.T) { checkSchedules(t, kindInternal) }

func checkSchedules(t *testing.T, kind scheduleKind) {
	for _, isMP4 := range []bool{false, true} {
		encodings := []encodedRun{encodeRun(t, 'a', isMP4), encodeRun(t, 'b', isMP4), encodeRun(t, 'c', isMP4)}
		for seed := range *scheduleCount {
			t.Run(fmt.Sprintf("%s/seed=%d", encodings[0].extension[1:], seed), func(t *testing.T) {
				drawn, cluster := drawSchedule(rand.New(rand.NewPCG(uint64(seed), 0)), encodings, kind), &fakeCluster{}
				var responses string
				synctest.Test(t, func(*testing.T) { responses = drawn.sendRequests(cluster) })
				labels := labelSaved(cluster, encodings)
				if err := drawn.checkSaved(cluster, labels); err != nil {
					t.Fatalf("%v; saved: %v\n%s", err, labels, responses)
				}
				for _, saved := range cluster.saved {
					if seed == 0 && saved.Discontinuity && len(mediatest.DecodeFrames(t, saved.Body)) != 10 {
						t.Errorf("segment %d does not decode to 10 frames", saved.Number)
					}
				}
			})
		}
	}
}

// These seeds are above the default of -schedules. In each, several faults coincide.
func TestRunsSurviveCoincidingFaults(t *testing.T) {
	for _, isMP4 := range []bool{false, true} {
		encodings := []encodedRun{encodeRun(t, 'a', isMP4), encodeRun(t, 'b', isMP4), encodeRun(t, 'c', isMP4)}
		for _, seed := range []uint64{277, 368, 495, 519, 601, 792, 843, 947, 1088, 1578, 2383} {
			drawn, cluster := drawSchedule(rand.New(rand.NewPCG(seed, 0)), encodings, kindUnnamed), &fakeCluster{}
			synctest.Test(t, func(*testing.T) { drawn.sendRequests(cluster) })
			if err := drawn.checkSaved(cluster, labelSaved(cluster, encodings)); err != nil {
				t.Errorf("%s, seed %d: %v", encodings[0].extension, seed, err)
			}
		}
	}
}
