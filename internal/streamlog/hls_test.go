package streamlog_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"bitlark.example/bitlark/internal/access"
	"bitlark.example/bitlark/internal/access/accesstest"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/ingest"
	"bitlark.example/bitlark/internal/ingest/hlsupload"
	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/publish/demo"
	"bitlark.example/bitlark/internal/streamlog"
	"bitlark.example/bitlark/internal/testkit/knownissue"
	"bitlark.example/bitlark/internal/timing"
	"bitlark.example/bitlark/internal/transport/requestbody"
)

// hlsCluster runs an hlsupload.Service on each server, and is their hlsupload.Metadata.
type hlsCluster struct {
	streamlog.HLSTestCluster
	t           *testing.T
	muxes       []*access.Mux
	services    []*hlsupload.Service
	pending     sync.WaitGroup
	keyVersion  atomic.Int64
	isEtcdDown  atomic.Bool
	isOwnerBusy atomic.Bool
	etcdDelay   time.Duration
	saveDelay   time.Duration
	userAgent   string
	// isForwarded gives each file the request ID of a directory node.
	isForwarded bool
	// blockedUntil delays the uploads of each server.
	blockedUntil [4]time.Time
	// unlistedUntil fails the listings of each server.
	unlistedUntil [4]time.Time
	// lacksKey makes the key checks of each server time out, as without etcd and a cached key.
	lacksKey [4]atomic.Bool
	log      strings.Builder

	mu        sync.Mutex
	record    metadata.EncoderRecord
	responses strings.Builder
}

// blockedIngest is a server that reaches etcd, but no holder before blockedUntil.
type blockedIngest struct {
	hlsupload.Ingest
	blockedUntil *time.Time
	// isOwnerBusy refuses each upload, as another broadcast of the stream does.
	isOwnerBusy *atomic.Bool
	// saveDelay precedes the acknowledgement of each save.
	saveDelay     *time.Duration
	unlistedUntil *time.Time
}

func (b blockedIngest) ListRenditionUploads(ctx context.Context, stream, selector string) ([]metadata.EntryHeader, error) {
	if time.Now().Before(*b.unlistedUntil) {
		return nil, errors.New("no holder is current")
	}
	return b.Ingest.ListRenditionUploads(ctx, stream, selector)
}

// serverMetadata is the hlsupload.Metadata of one server.
type serverMetadata struct {
	*hlsCluster
	server int
}

func (m serverMetadata) VerifyKey(ctx context.Context, stream, key string) error {
	if m.lacksKey[m.server].Load() {
		<-ctx.Done()
		return ctx.Err()
	}
	return m.hlsCluster.VerifyKey(ctx, stream, key)
}

func (b blockedIngest) UploadSegment(ctx context.Context, upload ingest.Upload) (ingest.Result, error) {
	time.Sleep(time.Until(*b.blockedUntil))
	if b.isOwnerBusy.Load() {
		return ingest.Result{}, api.NewProblem(http.StatusConflict, api.ProblemStreamBusy, "planted")
	}
	result, err := b.Ingest.UploadSegment(ctx, upload)
	if err == nil {
		time.Sleep(*b.saveDelay)
	}
	return result, err
}

func runWithHLSCluster(t *testing.T, test func(*hlsCluster)) {
	c := &hlsCluster{}
	streamlog.RunWithHLSTestCluster(t, func(key string) error { return c.VerifyKey(t.Context(), "", key) }, func(t *testing.T, servers streamlog.HLSTestCluster) {
		c.t, c.HLSTestCluster = t, servers
		logger := slog.New(slog.NewTextHandler(&c.log, nil))
		for index := range 4 {
			c.muxes = append(c.muxes, accesstest.NewMux())
			c.services = append(c.services, hlsupload.New(hlsupload.Options{
				Ingest:   blockedIngest{c.GetService(index), &c.blockedUntil[index], &c.isOwnerBusy, &c.saveDelay, &c.unlistedUntil[index]},
				Metadata: serverMetadata{c, index}, MaxSegmentBytes: 1 << 20, MaxBitrateBps: 1e7, UploadBudget: requestbody.NewBudget(16 << 20),
				Logger: logger, Metrics: prometheus.NewRegistry(),
			}))
			c.services[index].RegisterRoutes(c.muxes[index])
		}
		defer c.waitForFiles()
		test(c)
	})
}

// waitForFiles also waits for the files that have outlasted their responses.
func (c *hlsCluster) waitForFiles() {
	c.pending.Wait()
	synctest.Wait()
	for _, service := range c.services {
		service.WaitForFiles(c.t.Context())
	}
}

func (c *hlsCluster) VerifyKey(_ context.Context, _, key string) error {
	if key != fmt.Sprint("secret", c.keyVersion.Load()) {
		return metadata.ErrInvalidKey
	}
	return nil
}

func (c *hlsCluster) GetEncoder(ctx context.Context, stream string) (metadata.EncoderRecord, error) {
	timing.SleepFor(ctx, c.etcdDelay) // A read takes twice as many round trips as a swap.
	return c.SwapEncoder(ctx, stream, metadata.EncoderRecord{Revision: -1})
}

func (c *hlsCluster) SwapEncoder(ctx context.Context, _ string, record metadata.EncoderRecord) (metadata.EncoderRecord, error) {
	if !timing.SleepFor(ctx, c.etcdDelay) || c.isEtcdDown.Load() {
		return metadata.EncoderRecord{}, errors.New("etcd is unreachable")
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if record.Revision == c.record.Revision {
		encoded, _ := json.Marshal(record) // The real store has the same encoding.
		c.record = metadata.EncoderRecord{Revision: record.Revision + 1}
		_ = json.Unmarshal(encoded, &c.record)
	}
	return c.record, nil
}

func (c *hlsCluster) putFile(server int, name, body string) {
	response := httptest.NewRecorder()
	url := fmt.Sprintf("/ingest/%s/secret%d/%s", streamlog.HLSTestStream, c.keyVersion.Load(), name)
	request := httptest.NewRequest(http.MethodPut, url, strings.NewReader(body))
	request.Header.Set("User-Agent", c.userAgent)
	if c.isForwarded {
		request.Header.Set(api.HeaderRequestID, fmt.Sprint(crc32.ChecksumIEEE([]byte(name))))
	}
	c.muxes[server].ServeHTTP(response, request)
	c.mu.Lock()
	defer c.mu.Unlock()
	fmt.Fprintln(&c.responses, name, response.Code, strings.TrimSpace(response.Body.String()))
}

func formatBox(boxType, content string) string {
	return string([]byte{0, 0, 0, byte(8 + len(content))}) + boxType + content
}

// putFiles sends one request for each label. "b7" is fragment 7 of run 2, "B" is its section, and "b7." is its final playlist.
func (c *hlsCluster) putFiles(server int, labels string) {
	for label := range strings.FieldsSeq(labels) {
		switch directory := fmt.Sprint(strings.ToLower(label)[0]-'a'+1, "/"); {
		case label[0] < 'a':
			c.putFile(server, directory+"init.mp4", formatBox("moov", label))
		case strings.HasSuffix(label, "."):
			c.putFile(server, directory+"index.m3u8", "#EXTM3U\n#EXTINF:2.0,\nother\n#EXTINF:2.0,\nindex"+label[1:]+"m4s\n#EXT-X-ENDLIST\n")
		default:
			c.putFile(server, directory+"index"+strings.TrimSuffix(label[1:], "x")+".m4s", formatBox("moof", label))
		}
	}
}

func (c *hlsCluster) putLater(delay time.Duration, server int, labels string) {
	c.pending.Go(func() { time.Sleep(delay); c.putFiles(server, labels) })
}

var boxHeader = regexp.MustCompile(`(?s)\x00\x00\x00.moo[vf]`)

// describeSaved lists the section and the fragment of each segment in the window, with "|" for a discontinuity and "end" if the stream is offline.
func (c *hlsCluster) describeSaved() string {
	c.pending.Wait()
	var words []string
	uploads, _ := c.GetService(3).ListUploads(c.t.Context(), streamlog.HLSTestStream)
	for _, upload := range uploads {
		saved, err := c.GetService(3).ReadSegment(c.t.Context(), streamlog.HLSTestStream, upload.Number)
		if err != nil {
			c.t.Fatal(err)
		} else if saved.Discontinuity {
			words = append(words, "|")
		}
		words = append(words, boxHeader.ReplaceAllString(string(saved.Body), ""))
	}
	if !c.IsLive() {
		words = append(words, "end")
	}
	return strings.Join(words, " ")
}

const savedTwoRuns = "Aa0 Aa1 Aa2 | Bb0 Bb1 Bb2"

// putTwoRuns sends two runs in real time, while a swap in etcd takes etcdDelay.
func (c *hlsCluster) putTwoRuns(etcdDelay time.Duration) {
	c.etcdDelay = etcdDelay
	for position, labels := range []string{"A a0", "a1", "a2 a2.", "", "B b0", "b1", "b2"} {
		for label := range strings.FieldsSeq(labels) {
			c.putLater(time.Duration(position)*2*time.Second, 0, label)
		}
	}
	c.waitForFiles()
}

func TestRestartedRunKeepsItsFilesAtAnyDistanceFromEtcd(t *testing.T) {
	for _, etcdDelay := range []time.Duration{4 * time.Second, 7 * time.Second, 10 * time.Second} {
		runUploads(t, savedTwoRuns, func(c *hlsCluster) { c.putTwoRuns(etcdDelay) })(t)
	}
}

func TestRunKeepsItsFilesIfTheSwapsOfItsOwnerAreSlow(t *testing.T) {
	runWithSwapDelay := func(delay time.Duration) func(testing.TB) {
		return runUploads(t, savedTwoRuns, func(c *hlsCluster) {
			c.OwnerSwapDelay.Store(int64(delay))
			c.putTwoRuns(delay)
		})
	}
	runWithSwapDelay(time.Second)(t)
	runWithSwapDelay(3500 * time.Millisecond)(t)
}

func TestRunKeepsItsFilesIfEveryCallToEtcdIsSlow(t *testing.T) {
	for _, delay := range []time.Duration{3500 * time.Millisecond, 6 * time.Second} {
		runUploads(t, savedTwoRuns, func(c *hlsCluster) {
			c.OwnerSwapDelay.Store(int64(delay))
			c.OwnerReadDelay.Store(int64(delay))
			c.putTwoRuns(delay)
		})(t)
	}
}

// The server has the memory for the one waiting file.
func TestFirstFileOutlastsAShortEtcdOutage(t *testing.T) {
	runWithOutage := func(duration time.Duration) func(testing.TB) {
		return runUploads(t, "Aa0", func(c *hlsCluster) {
			c.isEtcdDown.Store(true)
			c.putLater(0, 0, "A")
			c.putLater(0, 0, "a0")
			time.Sleep(duration)
			c.isEtcdDown.Store(false)
			c.waitForFiles()
		})
	}
	for _, duration := range []time.Duration{10 * time.Second, 20 * time.Second, 110 * time.Second} {
		runWithOutage(duration)(t)
	}
}

func TestFileGetsAnInitSectionFromAnotherServerFarFromEtcd(t *testing.T) {
	runUploads(t, "Aa0 Aa1", func(c *hlsCluster) {
		c.etcdDelay = time.Second
		c.putLater(0, 0, "A")
		c.putLater(0, 1, "a0")
		c.putLater(2*time.Second, 1, "a1")
	})(t)
}

// The response must not wait for etcd, and must not acknowledge the file.
func TestFirstFileGets503AndIsHeldWhileEtcdAnswersNoCall(t *testing.T) {
	runUploads(t, "Aa0 Aa1", func(c *hlsCluster) {
		c.isEtcdDown.Store(true)
		c.putLater(0, 0, "A")
		sentAt := time.Now()
		if c.putFiles(0, "a0"); time.Since(sentAt) > 15*time.Second || !strings.Contains(c.responses.String(), "index0.m4s 503") {
			c.t.Errorf("responses after %v = %q, expected 503 within 15 s", time.Since(sentAt), &c.responses)
		}
		time.Sleep(10 * time.Second)
		c.isEtcdDown.Store(false)
		c.putLater(15*time.Second, 0, "a1")
	})(t)
}

func TestRunStartsWithALaterFileAfterAnOutageThatOutlastsTheFirst(t *testing.T) {
	runUploads(t, "Aa20", func(c *hlsCluster) {
		c.isEtcdDown.Store(true)
		c.putLater(0, 0, "a0")
		c.putLater(time.Minute, 0, "A")
		time.Sleep(125 * time.Second)
		c.isEtcdDown.Store(false)
		c.putLater(15*time.Second, 0, "a20")
	})(t)
}

// runUploads calls upload, and returns the assertion that the result of describeSaved equals expected.
func runUploads(t *testing.T, expected string, upload func(*hlsCluster)) func(testing.TB) {
	var saved string
	runWithHLSCluster(t, func(c *hlsCluster) {
		upload(c)
		saved = c.describeSaved()
	})
	return func(t testing.TB) {
		if saved != expected {
			t.Errorf("saved %q, expected %q", saved, expected)
		}
	}
}

// putUnlistedVariants sends the files of v0.m3u8 and v1.m3u8 to one server each.
func (c *hlsCluster) putUnlistedVariants() {
	for position, digits := range []string{"00", "10", "01", "11", "02"} {
		c.putFile(position%2, "1/v"+digits+".ts", digits)
	}
}

func TestVariantsWithoutAnyPlaylistAreNotMixed(t *testing.T) {
	runUploads(t, "00 01 02", (*hlsCluster).putUnlistedVariants)(t)
}

func TestUnlistedFileSkipsOnlyTheIndexesThatItsTimestampsCover(t *testing.T) {
	bodies := generateBodies(21)
	for _, test := range []struct {
		names                    string
		positions, expectedSaved []int // Of each file in bodies, and of the saved ones in names.
	}{
		{"v00 v10 v01 v11", []int{0, 0, 1, 1}, []int{0, 2}},
		{"v00 v11 v12 v03", []int{0, 1, 2, 3}, []int{0, 3}},
		{"v09 v110 v010", []int{9, 10, 10}, []int{0, 2}},
		{"v00 v10 v20", []int{0, 10, 20}, []int{0, 1, 2}},
		{"cam19 cam110 cam111", []int{0, 1, 2}, []int{0, 1, 2}},
		{"t1800000000 t1800000010", []int{0, 5}, []int{0, 1}},
	} {
		runWithHLSCluster(t, func(c *hlsCluster) {
			var actual []int
			for index, name := range strings.Fields(test.names) {
				c.responses.Reset()
				if c.putFile(index%2, "1/"+name+".ts", bodies[test.positions[index]]); strings.Contains(c.responses.String(), ".ts 201") {
					actual = append(actual, index)
				}
			}
			if !slices.Equal(actual, test.expectedSaved) {
				c.t.Errorf("saved files of %q = %v, expected %v", test.names, actual, test.expectedSaved)
			}
		})
	}
}

// A single variant whose timestamps restart sends the same requests.
func TestLateFileOfAnUnlistedVariantGetsADiscontinuity(t *testing.T) {
	bodies := generateBodies(10)
	runWithHLSCluster(t, func(c *hlsCluster) {
		c.putFile(0, "1/v09.ts", bodies[9])
		c.putFile(0, "1/v10.ts", bodies[0])
		if uploads, err := c.GetService(0).ListUploads(c.t.Context(), streamlog.HLSTestStream); len(uploads) != 2 || !uploads[1].Discontinuity {
			c.t.Errorf("uploads = %+v, %v; expected two, with a discontinuity between them", uploads, err)
		}
	})
}

// generateBodies returns consecutive MPEG-TS segments of 2 s.
func generateBodies(count int) (bodies []string) {
	_ = demo.GenerateParts(media.JoinParts(func(segment media.Segment) error {
		if bodies = append(bodies, string(segment.Body)); len(bodies) == count {
			return io.EOF
		}
		return nil
	}))
	return bodies
}

func TestFFmpegFileSequences(t *testing.T) {
	for name, testCase := range map[string]struct {
		upload                          func(c *hlsCluster)
		expectedSaved, expectedResponse string
	}{
		"no run name":                          {func(c *hlsCluster) { c.putFile(0, "index0.ts", "a0") }, "end", "/ingest/channel/KEY/$(date +%s%N)/index.m3u8"},
		"repeated file":                        {func(c *hlsCluster) { c.putFiles(0, "A a0 a1 A a1"); c.putFiles(1, "a0 a2") }, "Aa0 Aa1 Aa2", "index0.m4s 200"},
		"late file":                            {func(c *hlsCluster) { c.putFiles(0, "A a0 a2 a1 a3") }, "Aa0 | Aa2 Aa3", "is late"},
		"late fragment in place of a lost one": {func(c *hlsCluster) { c.putFiles(0, "A a0 B b0 a1 b2") }, "Aa0 | Bb0 | Bb2", "run name is 1, expected at least 2"},
		"run that loses its start":             {func(c *hlsCluster) { c.putFiles(0, "A a0 a1 b2 B b3") }, "Aa0 Aa1 | Bb3", "has not arrived"},
		"fragment of a killed run without a section": {func(c *hlsCluster) {
			c.putLater(0, 0, "a1")
			c.putLater(time.Second/2, 0, "B b0 b1")
		}, "Bb0 Bb1", ""},
		"two encoders":            {func(c *hlsCluster) { c.putFiles(0, "A a0 B"); c.putFiles(1, "b0 a1 b1 a2 a3"); c.putFiles(0, "a4 b2") }, "Aa0 | Bb0 Bb1 Bb2", ""},
		"starts in reverse order": {func(c *hlsCluster) { c.putFiles(0, "B A a0 b0 a1 b1") }, "Bb0 Bb1", ""},
		"first file after the window": {func(c *hlsCluster) {
			c.putFiles(0, "A a0 a1")
			time.Sleep(10 * time.Minute)
			c.putFiles(1, "a0 a1")
		}, "end", "expected at least file 2"},
		"run that outlasts its broadcast": {func(c *hlsCluster) {
			c.putFiles(0, "A a0")
			time.Sleep(10 * time.Minute)
			c.putFiles(1, "a300 a1 a301")
		}, "| Aa300 Aa301", ""},
		"reused name with another section": {func(c *hlsCluster) { c.putFiles(0, "A a0"); c.putFiles(1, "Ax a1"); c.putFiles(2, "a2") }, "Aa0", "two processes"},
		"reused name with other files":     {func(c *hlsCluster) { c.putFiles(0, "A a0 A a0x a1x B b0") }, "Aa0 | Bb0", "two processes"},
		"new key with a lower name":        {func(c *hlsCluster) { c.putFiles(0, "B b0"); c.keyVersion.Add(1); c.putFiles(0, "A a0") }, "Bb0 | Aa0", ""},
		"out of order at several servers": {func(c *hlsCluster) {
			for position, label := range strings.Fields("a4. a0 a4 A a2 a3 a1") {
				c.putLater(time.Duration(position)*150*time.Millisecond, position%4, label)
			}
		}, "Aa0 Aa1 Aa2 Aa3 Aa4 end", ""},
		"last file after the end": {func(c *hlsCluster) { c.putFiles(0, "A a0 a1. a1") }, "Aa0 end", ""},
		"end of an earlier run":   {func(c *hlsCluster) { c.putFiles(0, "A a0 B b0 a0. b1") }, "Aa0 | Bb0 Bb1", ""},
		"slow body": {func(c *hlsCluster) {
			c.putFiles(0, "A a0")
			reader, writer := io.Pipe()
			c.putLater(time.Second, 0, "a2")
			time.AfterFunc(7*time.Second, func() { _, _ = io.WriteString(writer, formatBox("moof", "a1")); _ = writer.Close() })
			c.muxes[0].ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPut, "/ingest/channel/secret0/1/index1.m4s", reader))
		}, "Aa0 Aa1 Aa2", ""},
		"failover": {func(c *hlsCluster) {
			c.putFiles(0, "A a0")
			c.StopServer(0)
			c.putLater(0, 1, "a2")
			c.putLater(0, 2, "a1")
		}, "Aa0 Aa1 Aa2", ""},
		"another server without etcd": {func(c *hlsCluster) { c.putFiles(0, "A a0"); c.isEtcdDown.Store(true); c.putFiles(1, "b1 a1 a2") }, "Aa0 Aa1 Aa2", ""},
		"restart far from etcd":       {func(c *hlsCluster) { c.putTwoRuns(2200 * time.Millisecond) }, savedTwoRuns, ""},
		"second variant without its playlist": {func(c *hlsCluster) {
			c.putFile(0, "1/v0.m3u8", "#EXTM3U\n#EXTINF:2.0,\nv00.ts\n")
			c.putUnlistedVariants()
		}, "00 01 02", "second variant"},
		"file at a blocked server": {func(c *hlsCluster) {
			c.putFiles(0, "A a0")
			c.blockedUntil[1] = time.Now().Add(11 * time.Second)
			c.putLater(0, 1, "a1")
			c.putLater(2*time.Second, 2, "a2")
			c.putLater(4*time.Second, 0, "a3")
			c.putLater(4*time.Second, 3, "a3.")
		}, "Aa0 Aa1 Aa2 Aa3 end", ""},
		"restart while a server is blocked": {func(c *hlsCluster) {
			c.putFiles(0, "A a0")
			c.blockedUntil[1] = time.Now().Add(9 * time.Second)
			c.putLater(0, 1, "a1")
			c.putLater(time.Second, 2, "B b0")
		}, "Aa0 Aa1 | Bb0", ""},
		"encrypted file without a playlist": {func(c *hlsCluster) {
			ciphertext := make([]byte, 192)
			_, _ = rand.NewChaCha8([32]byte{}).Read(ciphertext)
			c.putFile(0, "1/index0.ts", string(ciphertext))
		}, "end", "encrypted"},
	} {
		t.Run(name, func(t *testing.T) {
			runWithHLSCluster(t, func(c *hlsCluster) {
				testCase.upload(c)
				if actual := c.describeSaved(); actual != testCase.expectedSaved || !strings.Contains(c.responses.String(), testCase.expectedResponse) {
					c.t.Errorf("saved %q, expected %q and a response with %q:\n%s", actual, testCase.expectedSaved, testCase.expectedResponse, &c.responses)
				}
			})
		})
	}
}

// Three overlapping runs send each request zero to two times, to any server and with any delay.
func TestFFmpegFilesAreSavedOnceInOrderWithTheirSections(t *testing.T) {
	savedCount := 0
	for seed := range uint64(60) {
		runWithHLSCluster(t, func(c *hlsCluster) {
			random := rand.New(rand.NewPCG(seed, 0))
			interval := []time.Duration{10 * time.Millisecond, 2 * time.Second}[seed%2]
			for position, label := range strings.Fields("A a0 a1 a2 a3 B b0 a4 b1 b2 b3 b3. C c0 c1 c2 c3") {
				for range []int{0, 1, 1, 1, 1, 2}[random.IntN(6)] {
					maxDelay := []time.Duration{time.Millisecond, time.Millisecond, time.Second, 20 * time.Second}[random.IntN(4)]
					c.putLater(time.Duration(position)*interval+time.Duration(random.Int64N(int64(maxDelay))), random.IntN(4), label)
				}
			}
			previous, hasDiscontinuity, saved := "", true, c.describeSaved()
			for word := range strings.FieldsSeq(strings.TrimSuffix(saved, "end")) {
				if word != "|" {
					if word <= previous || word[0]-'A' != word[1]-'a' || (!hasDiscontinuity && (word[0] != previous[0] || word[2] != previous[2]+1)) {
						c.t.Errorf("seed %d: saved %q, in which %s must not follow %q", seed, saved, word, previous)
					}
					previous = word
					savedCount++
				}
				hasDiscontinuity = word == "|"
			}
		})
	}
	if savedCount < 200 {
		t.Errorf("%d files were saved, expected at least 200", savedCount)
	}
}

func TestNamedRunKeepsAFileThatWaitsLongAtABlockedServer(t *testing.T) {
	runUploads(t, "Aa0 Aa1 Aa2", func(c *hlsCluster) {
		c.putFiles(0, "A a0")
		c.blockedUntil[1] = time.Now().Add(14 * time.Second)
		c.putLater(0, 1, "a1")
		c.putLater(2*time.Second, 2, "a2")
	})(t)
}

// The successor reaches another server than the first file.
func TestSuccessorOfALostFileIsAcknowledgedInTime(t *testing.T) {
	const maxSaveTime = 2 * time.Second // That of the clause isolation/save-delayed.
	var saveTime time.Duration
	runUploads(t, "Aa0 | Aa2", func(c *hlsCluster) {
		c.putFiles(0, "A a0")
		sentAt := time.Now()
		c.putFiles(2, "a2")
		saveTime = time.Since(sentAt)
	})(t)
	if saveTime > maxSaveTime {
		t.Errorf("the successor was acknowledged after %v, expected at most %v", saveTime, maxSaveTime)
	}
}

// Unlike in the other tests, a save takes time.
func TestSuccessorOfALostFileIsAcknowledgedInTimeWithItsSave(t *testing.T) {
	const maxSaveTime = 2 * time.Second // That of the clause isolation/save-delayed.
	var saveTime time.Duration
	runUploads(t, "Aa0 | Aa2", func(c *hlsCluster) {
		c.saveDelay = 100 * time.Millisecond
		c.putFiles(0, "A a0")
		sentAt := time.Now()
		c.putFiles(2, "a2")
		saveTime = time.Since(sentAt)
	})(t)
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if saveTime > maxSaveTime {
			t.Errorf("the successor was acknowledged after %v, expected at most %v", saveTime, maxSaveTime)
		}
	})
}

func TestFileThatArrivesSecondsAfterItsSuccessorIsSaved(t *testing.T) {
	knownissue.ExpectFailure(t, runUploads(t, "Aa0 Aa1 Aa2", func(c *hlsCluster) {
		c.putFiles(0, "A a0")
		c.putLater(7*time.Second, 1, "a1")
		c.putLater(2*time.Second, 2, "a2")
	}))
}

// Until it arrives, no server can tell the file from a lost one.
func TestFileThatArrivesLongAfterItsSuccessorIsRefusedAndMarked(t *testing.T) {
	for _, delay := range []time.Duration{7 * time.Second, 12 * time.Second} {
		runUploads(t, "Aa0 | Aa2", func(c *hlsCluster) {
			c.putFiles(0, "A a0")
			c.putLater(delay, 1, "a1")
			c.putLater(2*time.Second, 2, "a2")
			if c.pending.Wait(); !strings.Contains(c.responses.String(), "index1.m4s 409") || !strings.Contains(c.log.String(), "lost files") {
				c.t.Errorf("responses = %q and log = %q, expected 409 for the late file and a warning of its loss", &c.responses, &c.log)
			}
		})(t)
	}
}

func TestDurationAndContinuityComeFromTheMedia(t *testing.T) {
	bodies := generateBodies(2)
	runWithHLSCluster(t, func(c *hlsCluster) {
		c.putFile(0, "1/index.m3u8", "#EXTM3U\n#EXTINF:4.0,\nindex99.ts\n")
		for index, body := range []string{bodies[0], bodies[1], bodies[0], "opaque"} {
			c.putFile(0, fmt.Sprintf("1/index%d.ts", index), body)
		}
		var actual []string
		uploads, err := c.GetService(0).ListUploads(c.t.Context(), streamlog.HLSTestStream)
		for _, saved := range uploads {
			actual = append(actual, fmt.Sprint(saved.Duration, saved.Discontinuity))
		}
		if expected := []string{"2s false", "2s false", "2s true", "4s false"}; !slices.Equal(actual, expected) {
			c.t.Errorf("durations and discontinuities = %q with error %v, expected %q", actual, err, expected)
		}
	})
}

// After a file has timed out, each later one gets its turn just before its own deadline.
func TestRunContinuesAfterItsFilesHaveTimedOut(t *testing.T) {
	const outageDuration, runDuration = 22 * time.Second, 60 * time.Second
	for _, interval := range []time.Duration{time.Second, 2 * time.Second} {
		for _, savedCount := range []int{0, 1} {
			runWithHLSCluster(t, func(c *hlsCluster) {
				c.putFiles(0, "A")
				for index := range savedCount {
					c.putFiles(0, fmt.Sprint("a", index))
				}
				c.isOwnerBusy.Store(true)
				time.AfterFunc(outageDuration, func() { c.isOwnerBusy.Store(false) })
				var expected []string
				for index := range int(runDuration / interval) {
					c.putLater(time.Duration(index)*interval, 0, fmt.Sprint("a", savedCount+index))
					c.pending.Go(func() {
						time.Sleep(time.Duration(index) * interval)
						c.putFile(0, "1/index.m3u8", fmt.Sprintf("#EXTM3U\n#EXTINF:2.0,\nother\n#EXTINF:2.0,\nindex%d.m4s\n", savedCount+index))
					})
					if time.Duration(index)*interval >= outageDuration-13*time.Second {
						expected = append(expected, fmt.Sprint("Aa", savedCount+index))
					}
				}
				if saved := c.describeSaved(); !strings.HasSuffix(saved, strings.Join(expected, " ")) {
					c.t.Errorf("files of %v: saved %q, expected it to end with %q", interval, saved, expected)
				}
			})
		}
	}
}
