package hlsupload

import (
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/knownissue"
	"bitlark.example/bitlark/internal/media"
)

// lost is the delay of a request that never arrives.
const lost = -1

// scenario is the requests of a few processes with specific faults. Times are in seconds.
type scenario struct {
	processes []process
	// delays and repeats are by label. A repetition has the ID of its request, unless it is from a proxy.
	delays, repeats map[string]float64
	isProxyRepeat   bool
	// From failoverAt, requests go to another server. Repetitions go to the first.
	failoverAt float64
	// isRoundRobin sends consecutive requests to three servers in turn.
	isRoundRobin bool
	// changeAt is the time of change.
	changeAt float64
	change   func(*fakeCluster)
	// expected has the saved files, with "|" before each broadcast, "~" before each gap, and "end" if none is live.
	expected string
}

func convertSeconds(seconds float64) time.Duration {
	return time.Duration(seconds * float64(time.Second))
}

func (s scenario) runScenario(t *testing.T, log io.Writer) string {
	cluster := &fakeCluster{}
	synctest.Test(t, func(*testing.T) {
		first, second := newTestServer(cluster), newTestServer(cluster)
		first.options.Logger = slog.New(slog.NewTextHandler(log, nil))
		second.options.Logger = first.options.Logger
		var requests sync.WaitGroup
		sendLater := func(delay time.Duration, send func()) { requests.Go(func() { time.Sleep(delay); send() }) }
		var requestID uint64
		servers := []testServer{first, second, newTestServer(cluster)}
		for _, source := range s.processes {
			for _, request := range source.listRequests() {
				requestID += 2
				request.requestID, request.sentAt = requestID, request.sentAt+convertSeconds(s.delays[request.label])
				server, repeated := first, request
				if s.failoverAt != 0 && request.sentAt >= convertSeconds(s.failoverAt) {
					server = second
				} else if s.isRoundRobin {
					server = servers[requestID/2%3]
				}
				if s.delays[request.label] != lost {
					sendLater(request.sentAt, func() { server.putRequest(request) })
				}
				if s.isProxyRepeat {
					repeated.requestID++
				}
				if delay, isRepeated := s.repeats[request.label]; isRepeated {
					sendLater(request.sentAt+convertSeconds(delay), func() { first.putRequest(repeated) })
				}
			}
		}
		if s.change != nil {
			sendLater(convertSeconds(s.changeAt), func() { cluster.changeState(func() { s.change(cluster) }) })
		}
		requests.Wait()
	})
	var encodings []encodedRun
	for _, source := range s.processes {
		encodings = append(encodings, source.encodedRun)
	}
	var words []string
	for position, label := range labelSaved(cluster, encodings) {
		if position > 0 && cluster.records[position].BroadcastID != cluster.records[position-1].BroadcastID {
			words = append(words, "|")
		} else if cluster.saved[position].Discontinuity {
			words = append(words, "~")
		}
		words = append(words, label)
	}
	if cluster.broadcastID == "" {
		words = append(words, "end")
	}
	return strings.Join(words, " ")
}

func runScenarios(t *testing.T, scenarios map[string]scenario) {
	for name, s := range scenarios {
		t.Run(name, func(t *testing.T) {
			if actual := s.runScenario(t, io.Discard); actual != s.expected {
				t.Errorf("saved %q, expected %q", actual, s.expected)
			}
		})
	}
}

func loseRequests(labels string) map[string]float64 {
	delays := make(map[string]float64)
	for label := range strings.FieldsSeq(labels) {
		delays[label] = lost
	}
	return delays
}

func TestLateAndRepeatedFilesStartAndEndNothing(t *testing.T) {
	a, b := encodeRun(t, 'a', false), encodeRun(t, 'b', false)
	long, ended := []process{{encodedRun: a, fileCount: 8}}, []process{{encodedRun: a, fileCount: 4, hasEnd: true}}
	restart := func(hasEnd bool, startAt float64, fileCount int) []process {
		return []process{{encodedRun: a, fileCount: 4, hasEnd: hasEnd}, {encodedRun: b, startAt: convertSeconds(startAt), fileCount: fileCount}}
	}
	runScenarios(t, map[string]scenario{
		"first file":           {processes: long, delays: map[string]float64{"a0": 7}, expected: "a1 a2 a3 a4 a5 a6 a7"},
		"first file in time":   {processes: long, delays: map[string]float64{"a0": 3}, expected: "a0 a1 a2 a3 a4 a5 a6 a7"},
		"two files":            {processes: long, delays: map[string]float64{"a2": 11, "a4": 9}, expected: "a0 a1 ~ a3 ~ a5 a6 a7"},
		"file after a minute":  {processes: long, delays: map[string]float64{"a2": 60}, failoverAt: 30, expected: "a0 a1 ~ a3 a4 a5 a6 a7"},
		"last file":            {processes: ended, delays: map[string]float64{"a3": 6}, expected: "a0 a1 a2 end"},
		"paused server":        {processes: long, failoverAt: 1, repeats: map[string]float64{"a0": 10, "a-list0": 10}, expected: "a0 a1 a2 a3 a4 a5 a6 a7"},
		"proxy after the end":  {processes: ended, repeats: map[string]float64{"a0": 60, "a-list0": 60, "a3": 60}, isProxyRepeat: true, expected: "a0 a1 a2 a3 end"},
		"file of the last run": {processes: restart(false, 8, 6), delays: map[string]float64{"a3": 3.5, "a-list3": 3.5}, expected: "a0 a1 a2 | b0 b1 b2 b3 b4 b5"},
		"file of the last run in the position of the next": {
			processes: restart(false, 8, 6), delays: map[string]float64{"a3": 6.5}, expected: "a0 a1 a2 | b0 b1 b2 b3 b4 b5",
		},
		"end of the last run": {processes: restart(true, 8, 7), failoverAt: 7, repeats: map[string]float64{"a-end": 8.5}, expected: "a0 a1 a2 a3 | b0 b1 b2 b3 b4 b5 b6"},
		"late end":            {processes: restart(true, 8, 7), delays: map[string]float64{"a-end": 8.5}, expected: "a0 a1 a2 a3 | b0 b1 b2 b3 b4 b5 b6"},
		"epoch numbers": {
			processes: []process{{encodedRun: a, fileCount: 3, startNumber: 1000}, {encodedRun: b, startAt: 6 * time.Second, fileCount: 3, startNumber: 1006}},
			expected:  "a0 a1 a2 | b0 b1 b2",
		},
		"same input twice": {
			processes: append(slices.Clone(ended), process{encodedRun: a, startAt: 8 * time.Second, fileCount: 4, hasEnd: true}), expected: "a0 a1 a2 a3 | a0 a1 a2 a3 end",
		},
		"playlist name with a digit": {processes: []process{{encodedRun: a, fileCount: 3, prefix: "1", startNumber: 9}}, failoverAt: 3, expected: "a0 a1 a2"},
		"failover without etcd": {
			processes: long, failoverAt: 7, changeAt: 5, change: func(f *fakeCluster) { f.etcdReturnsAt = time.Now().Add(time.Hour) }, expected: "a0 a1 a2 a3 a4 a5 a6 a7",
		},
	})
}

func TestFragmentsGetOnlyTheSectionOfTheirRun(t *testing.T) {
	a, b := encodeRun(t, 'a', true), encodeRun(t, 'b', true)
	restart := func(firstCount, startNumber int) []process {
		return []process{{encodedRun: a, fileCount: firstCount}, {encodedRun: b, startAt: time.Duration(firstCount) * fileDuration, fileCount: 6, startNumber: startNumber}}
	}
	long := []process{{encodedRun: a, fileCount: 6}}
	loseWindow := func(f *fakeCluster) { f.lostCount = len(f.saved); f.endBroadcast() }
	runScenarios(t, map[string]scenario{
		"crash after the section": {processes: restart(2, 0), delays: map[string]float64{"b0": 0.1}, failoverAt: 6.05, expected: "a0 a1 | b0 b1 b2 b3 b4 b5"},
		"continued numbers":       {processes: restart(2, 2), delays: map[string]float64{"b-init": 0.1}, expected: "a0 a1 | b0 b1 b2 b3 b4 b5"},
		"late section":            {processes: restart(2, 0), delays: map[string]float64{"b-init": 4.5}, expected: "a0 a1 | b0 b1 b2 b3 b4 b5"},
		"lost section":            {processes: restart(2, 0), delays: loseRequests("b-init"), failoverAt: 13, expected: "a0 a1 end"},
		"lost first files":        {processes: restart(2, 0), delays: loseRequests("b0 b1"), expected: "a0 a1 | b2 b3 b4 b5"},
		"repeated section of the last run and lost section": {
			processes: restart(6, 0), delays: loseRequests("b-init"), repeats: map[string]float64{"a-init": 3}, isProxyRepeat: true, expected: "a0 a1 a2 a3 a4 a5 end",
		},
		"lost window": {processes: long, failoverAt: 5, changeAt: 5, change: loseWindow, expected: "a0 a1 | a2 a3 a4 a5"},
		"etcd outage at the start": {
			processes: long, change: func(f *fakeCluster) { f.etcdReturnsAt = time.Now().Add(9 * time.Second) }, expected: "a0 a1 a2 a3 a4 a5",
		},
		"etcd outage beyond the timeout of the first files": {
			processes: []process{{encodedRun: a, fileCount: 2, hasEnd: true}, {encodedRun: b, startAt: 5 * time.Second, fileCount: 12}},
			changeAt:  5, change: func(f *fakeCluster) { f.etcdReturnsAt = time.Now().Add(22 * time.Second) }, expected: "a0 a1 | b3 b4 b5 b6 b7 b8 b9 b10 b11",
		},
		"restore of etcd": {
			processes: long, failoverAt: 5, changeAt: 5, change: func(f *fakeCluster) { f.encoder.Runs = nil; f.endBroadcast() }, expected: "a0 a1 | a2 a3 a4 a5",
		},
	})
}

// listReplacements returns scenarios in which a late request of the first process arrives when a lost one of the
// second is due, with the same name and timestamps.
func listReplacements(t *testing.T, isMP4 bool, runNames [2]int) map[string]scenario {
	processes := []process{
		{encodedRun: encodeRun(t, 'a', isMP4), fileCount: 4, runName: runNames[0]},
		{encodedRun: encodeRun(t, 'b', isMP4), startAt: 8 * time.Second, fileCount: 6, runName: runNames[1]},
	}
	return map[string]scenario{
		"late file": {processes: processes, delays: map[string]float64{"a3": 8, "b3": lost}, expected: "a0 a1 a2 | b0 b1 b2 ~ b4 b5"},
		"repeated file": {
			processes: processes, delays: loseRequests("b0"), repeats: map[string]float64{"a0": 7.9}, isProxyRepeat: true, expected: "a0 a1 a2 a3 | b1 b2 b3 b4 b5",
		},
	}
}

func TestLateFileDoesNotReplaceALostFileOfTheNextRun(t *testing.T) {
	runScenarios(t, listReplacements(t, false, [2]int{})) // The continuity counters differ.
	runScenarios(t, listReplacements(t, true, [2]int{1, 2}))
	runScenarios(t, map[string]scenario{"other video format": listReplacements(t, true, [2]int{})["repeated file"]})
}

func TestLateFragmentOfAnUnnamedRunDoesNotReplaceALostOne(t *testing.T) {
	s := listReplacements(t, true, [2]int{})["late file"]
	actual := s.runScenario(t, io.Discard)
	if !strings.HasPrefix(actual, "a0 a1 a2 ") || !strings.HasSuffix(actual, " b4 b5") {
		t.Fatalf("saved %q, expected the files before and after the fault", actual)
	}
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if actual != s.expected {
			t.Errorf("saved %q, expected %q", actual, s.expected)
		}
	})
}

func TestRejectedFileIsSavedWhenItReturnsWithItsSection(t *testing.T) {
	a := encodeRun(t, 'a', true)
	for index := range 2 {
		synctest.Test(t, func(t *testing.T) {
			cluster := &fakeCluster{}
			server, name := newTestServer(cluster), fmt.Sprintf("index%d.m4s", index)
			actual := []int{server.putFile(name, a.files[index]), server.putFile("init.mp4", a.section), server.putFile(name, a.files[index])}
			if expected := []int{400, 204, 201}; !slices.Equal(actual, expected) {
				t.Errorf("statuses of %s, init.mp4 and %[1]s = %v, expected %v", name, actual, expected)
			}
		})
	}
}

// Such a client sends no successor while its first file waits, so that file looks like a repeated request.
func TestRestartOnTheSameInputThatAwaitsResponsesKeepsItsFirstFile(t *testing.T) {
	cluster := &fakeCluster{}
	synctest.Test(t, func(*testing.T) { newTestServer(cluster).putSegments("a0 a1 a0 a1") })
	if actual, expected := cluster.describeSaved(), "a0 a1 | a0 a1"; actual != expected {
		t.Errorf("saved %q, expected %q", actual, expected)
	}
}

func TestLostFilesAreCountedAtTheStartAndAcrossServers(t *testing.T) {
	var log strings.Builder
	scenario{processes: []process{{encodedRun: encodeRun(t, 'a', false), fileCount: 8}}, delays: loseRequests("a0 a1 a5"), failoverAt: 11}.runScenario(t, &log)
	for _, expected := range []string{"file_count=2 last_index=1", "file_count=1 last_index=5"} {
		if !strings.Contains(log.String(), expected) {
			t.Errorf("log = %q, expected %q", log.String(), expected)
		}
	}
}

func TestRequestWithRevokedKeyChangesNothing(t *testing.T) {
	section, fragment := formatBox("moov", "current"), formatBox("moof", "")
	for name, body := range map[string]string{"init.mp4": formatBox("moov", "revoked"), "index500.m4s": formatBox("moov", "revoked") + fragment} {
		synctest.Test(t, func(t *testing.T) {
			cluster := &fakeCluster{}
			server := newTestServer(cluster)
			putFile := func(name, body string) {
				server.sendRequest(http.MethodPut, "/ingest/show/new/"+name, strings.NewReader(body))
			}
			reader, writer := io.Pipe()
			status := make(chan int)
			go func() { status <- server.sendRequest(http.MethodPut, "/ingest/show/key/"+name, reader) }()
			synctest.Wait()
			cluster.changeState(func() { cluster.replacedKey = "new" })
			putFile("init.mp4", section)
			_, _ = io.WriteString(writer, body)
			writer.Close()
			if actual := <-status; actual != http.StatusUnauthorized {
				t.Errorf("status of %s with the revoked key = %d, expected 401", name, actual)
			}
			for index := range 2 {
				putFile(fmt.Sprintf("index%d.m4s", index), fragment)
			}
			if actual, expected := cluster.describeSaved(), section+fragment+" "+section+fragment; actual != expected {
				t.Errorf("after %s, saved %q, expected %q", name, actual, expected)
			}
		})
	}
}

func TestAnnouncedFileDelaysItsSuccessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &fakeCluster{}
		server := newTestServer(cluster)
		server.putSegments("a0")
		reader, writer := io.Pipe()
		var requests sync.WaitGroup
		requests.Go(func() { server.sendRequest(http.MethodPost, "/ingest/show/key/index1.ts/arriving", reader) })
		time.Sleep(fileDuration)
		requests.Go(func() { server.putSegments("a2") })
		time.Sleep(6 * time.Second)
		server.putSegments("a1")
		writer.Close()
		requests.Wait()
		if actual, expected := cluster.describeSaved(), "a0 a1 a2"; actual != expected {
			t.Errorf("saved %q, expected %q", actual, expected)
		}
	})
}

func TestSectionsOfOneKeyCauseFewWritesToEtcd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &fakeCluster{}
		server, startedAt := newTestServer(cluster), time.Now()
		for index := range 500 {
			server.putFile("init.mp4", formatBox("moov", fmt.Sprint(index)))
		}
		if limit := (recordBurstBytes + int64(time.Since(startedAt).Seconds()+1)*recordBytesPerSecond) / minRecordBytes; cluster.encoder.Revision > limit {
			t.Errorf("%d writes in %v, expected at most %d", cluster.encoder.Revision, time.Since(startedAt), limit)
		}
	})
}

func TestNewKeyNeverContinuesTheRunOfTheOldKey(t *testing.T) {
	a, b := encodeRun(t, 'a', true), encodeRun(t, 'b', true)
	synctest.Test(t, func(t *testing.T) {
		cluster := &fakeCluster{}
		server := newTestServer(cluster)
		server.putFile("init.mp4", a.section)
		server.putFile("index0.m4s", a.files[0])
		cluster.replacedKey = "new"
		for _, sent := range [][2]string{{"init.mp4", b.section}, {"index1.m4s", b.files[1]}, {"index2.m4s", b.files[2]}} {
			server.sendRequest(http.MethodPut, "/ingest/show/new/"+sent[0], strings.NewReader(sent[1]))
			time.Sleep(fileDuration)
		}
		if actual, expected := labelSaved(cluster, []encodedRun{a, b}), []string{"a0", "b1", "b2"}; !slices.Equal(actual, expected) {
			t.Errorf("saved %v, expected %v", actual, expected)
		}
	})
}

func TestFewRequestsWaitForTheCheckOfAKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := newTestServer(&fakeCluster{etcdReturnsAt: time.Now().Add(time.Hour)})
		var requests sync.WaitGroup
		for range maxKeyWaiterCount {
			requests.Go(func() { server.putFile("index0.ts", "a") })
		}
		synctest.Wait()
		startedAt := time.Now()
		if status := server.putFile("index0.ts", "a"); status != http.StatusServiceUnavailable || time.Since(startedAt) > 0 {
			t.Errorf("status = %d after %v, expected 503 at once", status, time.Since(startedAt))
		}
		requests.Wait()
	})
}

// replaceFile returns encoded with the file of source at index, as if both showed the same picture then.
// The continuity counters of the other files are shifted to fit it, as in the output of one muxer.
func replaceFile(encoded, source encodedRun, index int) encodedRun {
	const packetSize = 188
	replaced, inserted := media.ReadCounters([]byte(encoded.files[index])), media.ReadCounters([]byte(source.files[index]))
	encoded.files = slices.Clone(encoded.files)
	for position, content := range encoded.files {
		body, side := []byte(content), min(max(position-index, 0), 1)
		for offset := 0; encoded.section == "" && offset < len(body); offset += packetSize {
			pid := binary.BigEndian.Uint16(body[offset+1:]) & 0x1FFF
			body[offset+3] = body[offset+3]&0xF0 | (body[offset+3]+inserted[pid][side]-replaced[pid][side])&0x0F
		}
		encoded.files[position] = string(body)
	}
	encoded.files[index] = source.files[index]
	return encoded
}

func TestRunNearTheFilesOfAnEarlierRunLosesNothing(t *testing.T) {
	for _, isMP4 := range []bool{false, true} {
		a, b := encodeRun(t, 'a', isMP4), encodeRun(t, 'b', isMP4)
		b.section = a.section
		sharedStart := replaceFile(b, a, 1)
		sharedStart.files[0] = a.files[0]
		stall := make(map[string]float64)
		for index := 3; index < 9; index++ {
			stall[fmt.Sprint("b", index)], stall[fmt.Sprint("b-list", index)] = 17.8-1.98*float64(index), 17.6-1.98*float64(index)
		}
		restart := func(first process, second encodedRun) []process {
			first.encodedRun, first.fileCount = a, 3
			return []process{first, {encodedRun: second, startAt: 6 * time.Second, fileCount: 10}}
		}
		const expected = "a0 a1 a2 | b0 b1 b2 b3 b4 b5 b6 b7 b8 b9"
		runScenarios(t, map[string]scenario{
			"equal first file": {processes: restart(process{hasEnd: true}, replaceFile(b, a, 0)), expected: strings.Replace(expected, "a0", "b0", 1)},
			"equal file":       {processes: restart(process{hasEnd: true}, replaceFile(b, a, 1)), expected: strings.Replace(expected, "a1", "b1", 1)},
			"equal first files in a burst": {
				processes: []process{
					{encodedRun: a, fileCount: 6, hasEnd: true, requestInterval: time.Millisecond},
					{encodedRun: sharedStart, startAt: 5 * time.Second, fileCount: 4, requestInterval: time.Millisecond},
				},
				expected: "b0 b1 a2 a3 a4 a5 | b0 b1 b2 b3",
			},
			"stall near its last file": {processes: restart(process{}, b), delays: stall, expected: expected},
		})
	}
}

func TestRestartOnTheSameInputLosesNothing(t *testing.T) {
	for _, isMP4 := range []bool{false, true} {
		first := process{encodedRun: encodeRun(t, 'a', isMP4), fileCount: 5, hasEnd: true}
		repeat := func(first process) []process {
			second := first
			second.startAt = first.getStopTime() + time.Second
			return []process{first, second}
		}
		const expected = "a0 a1 a2 a3 a4 | a0 a1 a2 a3 a4 end"
		runScenarios(t, map[string]scenario{
			"failover after the first file": {processes: repeat(first), failoverAt: 14, expected: expected},
			"round robin":                   {processes: repeat(first), isRoundRobin: true, expected: expected},
			"resent section": {
				processes: repeat(process{encodedRun: first.encodedRun, fileCount: 3, hasEnd: true, resendsSection: isMP4}), expected: "a0 a1 a2 | a0 a1 a2 end",
			},
		})
	}
}

func TestRestartOnTheSameInputWithAnotherCodecTagLosesNothing(t *testing.T) {
	first := encodeRun(t, 'a', true)
	second := first
	second.name, second.section = "b", strings.Replace(first.section, "avc1", "avc3", 1)
	cluster := &fakeCluster{}
	synctest.Test(t, func(*testing.T) {
		drawn := schedule{requests: slices.Concat(process{encodedRun: first, fileCount: 4, hasEnd: true}.listRequests(),
			process{encodedRun: second, startAt: 9 * time.Second, fileCount: 4}.listRequests())}
		drawn.sendRequests(cluster)
	})
	if actual, expected := strings.Join(labelSaved(cluster, []encodedRun{second}), " "), "b0! b1! b2! b3! b0 b1 b2 b3"; actual != expected {
		t.Errorf("saved %q, expected %q", actual, expected)
	}
}

func TestShortSegmentsOfARestartDoNotFillTheQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &fakeCluster{}
		server := newTestServer(cluster)
		server.putFile("index.m3u8", "#EXTM3U\n#EXTINF:6.0,\nindex0.ts\n")
		server.putSegments("a0")
		var requests sync.WaitGroup
		playlist := "#EXTM3U\n"
		for index := range 2 * maxTicketCount {
			time.Sleep(200 * time.Millisecond)
			requests.Go(func() { server.putSegments(fmt.Sprint("b", index)) })
			playlist += fmt.Sprintf("#EXTINF:0.2,\nindex%d.ts\n", index)
			server.putFile("index.m3u8", playlist)
		}
		if requests.Wait(); len(cluster.saved) != 1+2*maxTicketCount {
			t.Errorf("saved %q, expected a0 and b0 to b%d", cluster.describeSaved(), 2*maxTicketCount-1)
		}
	})
}

func TestRunWhoseStartIsLostDoesNotGetTheSectionOfAKilledRun(t *testing.T) {
	a, b := encodeRun(t, 'a', true), encodeRun(t, 'b', true)
	runScenarios(t, map[string]scenario{
		"more files than the killed run had": {
			processes: []process{{encodedRun: a, fileCount: 2}, {encodedRun: b, startAt: 24 * time.Second, fileCount: 10}}, delays: loseRequests("b-init b0 b1 b2 b3"), expected: "a0 a1",
		},
		"as many files, with names": {
			processes: []process{{encodedRun: a, fileCount: 2, runName: 1}, {encodedRun: b, startAt: 24 * time.Second, fileCount: 8, runName: 2}},
			delays:    loseRequests("b-init b0 b1"), expected: "a0 a1 end",
		},
	})
}

// Without the playlists of the lost files, a run that stalls sends the same requests at the same times.
func TestUnnamedRunThatLosesAsManyFilesAsAKilledRunHadDoesNotGetItsSection(t *testing.T) {
	s := scenario{
		processes: []process{{encodedRun: encodeRun(t, 'a', true), fileCount: 2}, {encodedRun: encodeRun(t, 'b', true), startAt: 24 * time.Second, fileCount: 6}},
		delays:    loseRequests("b-init b0 b1"), expected: "a0 a1",
	}
	runScenarios(t, map[string]scenario{"with its playlists": s})
	s.delays = loseRequests("b-init b0 b-list0 b1 b-list1")
	actual := s.runScenario(t, io.Discard)
	if !strings.HasPrefix(actual, "a0 a1") {
		t.Fatalf("saved %q, expected the first run", actual)
	}
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if strings.Contains(actual, "!") {
			t.Errorf("saved %q, expected no file with another run's section", actual)
		}
	})
}

func TestResentSectionAndSecondEncoder(t *testing.T) {
	a, b := encodeRun(t, 'a', true), encodeRun(t, 'b', true)
	similar := b
	similar.section = a.section
	runScenarios(t, map[string]scenario{
		"resent section and lost first file": {
			processes: []process{{encodedRun: a, fileCount: 6, hasEnd: true, resendsSection: true}, {encodedRun: similar, startAt: 17 * time.Second, fileCount: 6, resendsSection: true}},
			delays:    loseRequests("b0"), expected: "a0 a1 a2 a3 a4 a5 | b1 b2 b3 b4 b5",
		},
		"resent section after the first is lost": {
			processes: []process{{encodedRun: a, fileCount: 12, resendsSection: true}},
			delays:    loseRequests("a-init a-init1 a-init2 a-init3 a-init4 a-init5"), expected: "a6 a7 a8 a9 a10 a11",
		},
		"second encoder outlasts an end": {
			processes: []process{{encodedRun: a, fileCount: 5, hasEnd: true}, {encodedRun: b, startAt: 1100 * time.Millisecond, fileCount: 8}},
			expected:  "a0 a1 a2 a3 a4 | b3 b4 b5 b6 b7",
		},
		"first named encoder outlasts the second": {
			processes: []process{{encodedRun: a, fileCount: 9, runName: 1}, {encodedRun: b, startAt: 3300 * time.Millisecond, fileCount: 3, hasEnd: true, runName: 2}},
			expected:  "a0 a1 | b0 b1 b2 | a4 a5 a6 a7 a8",
		},
		"second encoder outlasts a kill": {
			processes: []process{{encodedRun: a, fileCount: 5}, {encodedRun: b, startAt: 700 * time.Millisecond, fileCount: 8}},
			expected:  "a0 a1 a2 a3 a4 | b4 b5 b6 b7",
		},
	})
}

func TestRestartOnTheSameInputWithLongFilesKeepsItsFirstFile(t *testing.T) {
	for _, seconds := range [][2]float64{{2, 7}, {3, 10}, {10.4, 10.4}} {
		synctest.Test(t, func(t *testing.T) {
			cluster := &fakeCluster{}
			server := newTestServer(cluster)
			var requests sync.WaitGroup
			for range 2 {
				playlist := "#EXTM3U\n"
				for index, duration := range seconds {
					time.Sleep(convertSeconds(duration))
					playlist += fmt.Sprintf("#EXTINF:%.1f,\nindex%d.ts\n%s", duration, index, strings.Repeat("#EXT-X-ENDLIST\n", index))
					sent := playlist
					requests.Go(func() { server.putSegments(fmt.Sprint("a", index)) })
					requests.Go(func() { server.putFile("index.m3u8", sent) })
				}
			}
			requests.Wait()
			if actual, expected := cluster.describeSaved(), "a0 a1 | a0 a1 end"; actual != expected {
				t.Errorf("with files of %v s, saved %q, expected %q", seconds, actual, expected)
			}
		})
	}
}

func TestOvertakenBacklogDoesNotDisplaceItsRun(t *testing.T) {
	for _, isMP4 := range []bool{false, true} {
		// File 10 is sent at 22 s. The files before it then drain, ahead of the later ones.
		delays := make(map[string]float64)
		for index := 2; index < encodedFileCount; index++ {
			arrivesAt, sentAt := 24.5+1.6*float64(min(index-2, 8))+0.1*float64(index), 2*float64(index+1)
			if index != 10 {
				delays[fmt.Sprint("a", index)], delays[fmt.Sprint("a-list", index)] = arrivesAt-sentAt, arrivesAt-sentAt
			}
		}
		runScenarios(t, map[string]scenario{
			fmt.Sprint("MP4 ", isMP4): {processes: []process{{encodedRun: encodeRun(t, 'a', isMP4), fileCount: encodedFileCount}}, delays: delays, expected: "a0 a1 ~ a10 a11 a12 a13 a14 a15"},
		})
	}
}

// Without -re, ffmpeg sends a short input at once, so the next run's section arrives before the first file is saved.
func TestRunsThatArriveWithinASecondAreAllSaved(t *testing.T) {
	for _, isMP4 := range []bool{false, true} {
		encodings := map[rune]encodedRun{'a': encodeRun(t, 'a', isMP4), 'b': encodeRun(t, 'b', isMP4), 'c': encodeRun(t, 'c', isMP4)}
		for _, letters := range []string{"abc", "aaa", "abcabca"} {
			for _, interval := range []float64{0.07, 0.15, 0.6, 1.9, 3} {
				for _, hasEnd := range []bool{false, true} {
					s := scenario{change: func(f *fakeCluster) { f.recordDelay = 100 * time.Millisecond }}
					var runs []string
					for position, letter := range letters {
						source := process{encodedRun: encodings[letter], fileCount: 6, hasEnd: hasEnd, startAt: convertSeconds(interval * float64(position))}
						source.requestInterval = 5 * time.Millisecond
						s.processes, runs = append(s.processes, source), append(runs, strings.ReplaceAll("x0 x1 x2 x3 x4 x5", "x", string(letter)))
					}
					if s.expected = strings.Join(runs, " | "); hasEnd {
						s.expected += " end"
					}
					runScenarios(t, map[string]scenario{fmt.Sprintf("MP4 %v, %s, %v s, end %v", isMP4, letters, interval, hasEnd): s})
				}
			}
		}
	}
}
