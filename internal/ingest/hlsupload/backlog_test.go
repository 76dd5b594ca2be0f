package hlsupload

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// routedRequest is a request that a directory node has stamped at sentAt, and that reaches a server after delay.
type routedRequest struct {
	encoderRequest
	serverIndex int
	delay       time.Duration
}

// backlogCase is runs of which every request arrives once.
type backlogCase struct {
	description string
	requests    []routedRequest
	recordDelay time.Duration
	// The first server is a distantCluster with roundTrip, unless that is 0.
	roundTrip time.Duration
	// The second server is a blockedCluster from blockedAt to resumesAt.
	blockedAt, resumesAt time.Duration
	// The first server is a fencedCluster from fencedAt, unless that is 0.
	fencedAt time.Duration
	// expected has the saved files, with "|" before each broadcast.
	expected []string
	hasEnd   bool
}

// addRun appends the requests of source.
func (b *backlogCase) addRun(random *rand.Rand, source process) {
	for _, request := range source.listRequests() {
		request.requestID = random.Uint64() | 1
		b.requests = append(b.requests, routedRequest{encoderRequest: request})
	}
	b.expected, b.hasEnd = append(b.expected, "|"), source.hasEnd
	for index := range source.fileCount {
		b.expected = append(b.expected, fmt.Sprint(source.name, index))
	}
}

// addPacedRun is addRun for a process that sends each file getOffset(index) after its start. It returns the time of the last request.
func (b *backlogCase) addPacedRun(random *rand.Rand, source process, getOffset func(index int) time.Duration) (sentAt time.Duration) {
	earlierCount, index := len(b.requests), 0
	b.addRun(random, source)
	for position := earlierCount; position < len(b.requests); position++ {
		if position == earlierCount || strings.HasSuffix(b.requests[position-1].name, ".m3u8") {
			sentAt, index = max(sentAt, source.startAt+getOffset(index)), index+1
		}
		sentAt += 200 * time.Microsecond
		b.requests[position].sentAt = sentAt
	}
	return sentAt
}

// drawFastRuns returns up to runCount runs without -re, under 0.5 s apart.
func drawFastRuns(random *rand.Rand, encodings []encodedRun, runCount int, isNamed bool) (drawn backlogCase) {
	hasEnd, resendsSection := random.IntN(4) > 0, encodings[0].section != "" && random.IntN(4) == 0
	drawn.recordDelay = []time.Duration{2, 20, 80}[random.IntN(3)] * time.Millisecond
	drawn.description = fmt.Sprintf("named %v, end %v, resend %v, record delay %v", isNamed, hasEnd, resendsSection, drawn.recordDelay)
	var startAt time.Duration
	maxGap := []time.Duration{50, 500}[random.IntN(2)] * time.Millisecond
	for position := range 2 + random.IntN(runCount-1) {
		source := process{
			encodedRun: encodings[random.IntN(len(encodings))], fileCount: 2 + random.IntN(7), hasEnd: hasEnd, resendsSection: resendsSection,
			startAt: startAt, requestInterval: time.Duration(1+random.IntN(4)) * time.Millisecond,
		}
		if isNamed {
			source.runName = position + 1
		}
		drawn.addRun(random, source)
		startAt = drawn.requests[len(drawn.requests)-1].sentAt + 40*time.Millisecond + drawDuration(random, maxGap)
	}
	return drawn
}

// sendRequests returns the resulting cluster, and the log of the responses.
func (b backlogCase) sendRequests(t *testing.T) (*fakeCluster, string) {
	cluster, responses := &fakeCluster{recordDelay: b.recordDelay}, make([]string, len(b.requests))
	if b.resumesAt != 0 { // Only a stream with a record has holders to wait for.
		cluster.epoch = 1
	}
	synctest.Test(t, func(*testing.T) {
		servers, startedAt := []testServer{newTestServer(cluster), newTestServer(cluster), newTestServer(cluster)}, time.Now()
		cluster.startedAt = startedAt
		servers[1].options.Ingest = blockedCluster{cluster, startedAt.Add(b.blockedAt), startedAt.Add(b.resumesAt)}
		if distant := (distantCluster{cluster, b.roundTrip}); b.roundTrip != 0 {
			servers[0].options.Ingest, servers[0].options.Metadata = distant, distant
		}
		if b.fencedAt != 0 {
			servers[0].options.Metadata = fencedCluster{cluster, startedAt.Add(b.fencedAt)}
		}
		var requests sync.WaitGroup
		for index, request := range b.requests {
			request.enteredAt = startedAt.Add(request.sentAt)
			requests.Go(func() {
				time.Sleep(request.sentAt + request.delay)
				if status := servers[request.serverIndex].putRequest(request.encoderRequest); !strings.Contains(request.label, "list") {
					responses[index] = fmt.Sprintf("%v + %v: %s at server %d: %d at %v\n", request.sentAt, request.delay, request.label, request.serverIndex, status, time.Since(startedAt))
				}
			})
		}
		requests.Wait()
	})
	return cluster, strings.Join(responses, "")
}

func (b backlogCase) checkSaved(t *testing.T, encodings []encodedRun) {
	cluster, responses := b.sendRequests(t)
	var actual []string
	for position, label := range labelSaved(cluster, encodings) {
		if position == 0 || cluster.records[position].BroadcastID != cluster.records[position-1].BroadcastID {
			actual = append(actual, "|")
		}
		actual = append(actual, label)
	}
	if hasEnded := cluster.broadcastID == ""; !slices.Equal(actual, b.expected) || hasEnded != b.hasEnd {
		t.Errorf("%s: saved %s with the end %v, expected %s\n%s", b.description, strings.Join(actual, " "), hasEnded, strings.Join(b.expected, " "), responses)
	}
}

func checkBacklogs(t *testing.T, drawCase func(*rand.Rand, []encodedRun) backlogCase) {
	for _, isMP4 := range []bool{false, true} {
		encodings := []encodedRun{encodeRun(t, 'a', isMP4), encodeRun(t, 'b', isMP4), encodeRun(t, 'c', isMP4)}
		for seed := range *scheduleCount / 10 {
			t.Run(fmt.Sprintf("%s/seed=%d", encodings[0].extension[1:], seed), func(t *testing.T) {
				drawCase(rand.New(rand.NewPCG(uint64(seed), 0)), encodings).checkSaved(t, encodings)
			})
		}
	}
}

func TestRandomFastRunsAreAllSaved(t *testing.T) {
	checkBacklogs(t, func(random *rand.Rand, encodings []encodedRun) backlogCase {
		return drawFastRuns(random, encodings, 20, random.IntN(2) == 0)
	})
}

func drawRunsAtSeveralServers(random *rand.Rand, encodings []encodedRun) backlogCase {
	drawn, serverCount, isRandom := drawFastRuns(random, encodings, 6, true), 2+random.IntN(2), random.IntN(2) == 0
	drawn.description += fmt.Sprintf(", %d servers, random %v", serverCount, isRandom)
	for index := range drawn.requests {
		if drawn.requests[index].serverIndex = index % serverCount; isRandom {
			drawn.requests[index].serverIndex = random.IntN(serverCount)
		}
		drawn.requests[index].sentAt += drawDuration(random, 10*time.Millisecond) // The balancer reorders them.
	}
	return drawn
}

func TestNamedFastRunsAtSeveralServersAreAllSaved(t *testing.T) {
	checkBacklogs(t, drawRunsAtSeveralServers)
}

// With these seeds, requests keep arriving at the server of the earlier run until the first file of the later run has waited for pollInterval.
func TestArrivalsDoNotPostponeTheRecordOfAWaitingFile(t *testing.T) {
	for seed, isMP4 := range map[uint64]bool{41: true, 467: true, 515: false} {
		encodings := []encodedRun{encodeRun(t, 'a', isMP4), encodeRun(t, 'b', isMP4), encodeRun(t, 'c', isMP4)}
		drawRunsAtSeveralServers(rand.New(rand.NewPCG(seed, 0)), encodings).checkSaved(t, encodings)
	}
}

// A directory node that resumes forwards the requests that have waited for it in any order.
func TestRunsThatRestartDuringAPauseOfTheDirectoryAreAllSaved(t *testing.T) {
	checkBacklogs(t, func(random *rand.Rand, encodings []encodedRun) (drawn backlogCase) {
		var previous process
		isNamed := random.IntN(2) == 0
		for position := range 3 {
			source := process{
				encodedRun: encodings[random.IntN(len(encodings))], fileCount: 3 + random.IntN(6), hasEnd: random.IntN(3) == 0,
				startAt: previous.getStopTime() + drawDuration(random, 3*time.Second),
			}
			if isNamed {
				source.runName = position + 1
			}
			drawn.addRun(random, source)
			previous = source
		}
		pausesAt := drawDuration(random, previous.startAt)
		resumesAt := pausesAt + 3*time.Second + drawDuration(random, 25*time.Second)
		drawn.description, drawn.recordDelay = fmt.Sprintf("named %v, pause from %v to %v", isNamed, pausesAt, resumesAt), 2*time.Millisecond
		for index, request := range drawn.requests {
			if pausesAt < request.sentAt && request.sentAt < resumesAt {
				drawn.requests[index].delay = resumesAt - request.sentAt + drawDuration(random, 600*time.Millisecond)
			}
		}
		return drawn
	})
}
