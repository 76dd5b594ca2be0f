package hlsupload

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/media/mediatest"
)

const (
	encodedFileCount = 16
	fileDuration     = 2 * time.Second
)

// encodedRun is the HLS output of one ffmpeg process.
type encodedRun struct {
	name      string
	extension string
	section   string // Empty for MPEG-TS.
	files     []string
}

// encodeRun returns encodedFileCount files of a frame size that only this letter has.
func encodeRun(t *testing.T, letter rune, isMP4 bool) encodedRun {
	return encodeSource(t, "testsrc2", letter, isMP4)
}

// encodeSource is encodeRun for a source filter of ffmpeg.
func encodeSource(t *testing.T, source string, letter rune, isMP4 bool) encodedRun {
	directory, encoded, segmentType := t.TempDir(), encodedRun{name: string(letter), extension: ".ts"}, "mpegts"
	if isMP4 {
		encoded.extension, segmentType = ".m4s", "fmp4"
	}
	mediatest.RunFFmpeg(t, nil, append(strings.Fields(fmt.Sprintf(
		"-v error -f lavfi -i %s=size=%dx32:rate=5 -t %v -c:v libx264 -preset ultrafast -threads 1 -g 10 -f hls -hls_segment_type %s",
		source, 32+16*(letter-'a'), encodedFileCount*fileDuration.Seconds(), segmentType)), filepath.Join(directory, "index.m3u8"))...)
	readFile := func(name string) string {
		content, err := os.ReadFile(filepath.Join(directory, name))
		if err != nil {
			t.Fatal(err)
		}
		return string(content)
	}
	if isMP4 {
		encoded.section = readFile("init.mp4")
	}
	for index := range encodedFileCount {
		encoded.files = append(encoded.files, readFile(fmt.Sprint("index", index, encoded.extension)))
	}
	return encoded
}

// encoderRequest is one request of a process, or a copy of one.
type encoderRequest struct {
	sentAt     time.Duration
	name, body string
	// label is such as "a3" for a file, "a-init", "a-list3" or "a-end".
	label     string
	requestID uint64
	bitrate   int
	// enteredAt is the time of a directory node's header, or zero.
	enteredAt time.Time
	// openDuration is how long the request has been open at enteredAt.
	openDuration time.Duration
	// forwardedAt is that node's api.HeaderForwardedAt, or empty.
	forwardedAt string
}

// process describes how one ffmpeg process sends its files.
type process struct {
	encodedRun
	startAt   time.Duration
	fileCount int
	// prefix and startNumber determine the file names.
	prefix         string
	startNumber    int
	hasEnd         bool
	bitrate        int
	resendsSection bool
	// sectionOpenDuration is the openDuration of its first section.
	sectionOpenDuration time.Duration
	// runName is the path element before the file name, or 0.
	runName int
	// requestInterval replaces the pace of the media, unless it is 0.
	requestInterval time.Duration
}

func (p process) getStopTime() time.Duration {
	return p.startAt + time.Duration(p.fileCount)*fileDuration
}

func (p process) listRequests() (requests []encoderRequest) {
	playlist := "#EXTM3U\n"
	addRequest := func(sentAt time.Duration, name, body, label string) {
		if p.requestInterval != 0 {
			sentAt = p.startAt + time.Duration(len(requests))*p.requestInterval
		}
		if p.runName != 0 {
			name = fmt.Sprint(p.runName, "/", name)
		}
		requests = append(requests, encoderRequest{sentAt: sentAt, name: name, body: body, label: p.name + label, bitrate: p.bitrate})
	}
	for index, body := range p.files[:p.fileCount] {
		sentAt, name := p.startAt+time.Duration(index+1)*fileDuration, fmt.Sprint("index", p.prefix, p.startNumber+index, p.extension)
		if index == 0 && p.section != "" {
			addRequest(sentAt, "init.mp4", p.section, "-init")
			requests[0].openDuration = p.sectionOpenDuration
		} else if p.resendsSection {
			addRequest(sentAt, "init.mp4", p.section, fmt.Sprint("-init", index))
		}
		addRequest(sentAt, name, body, strconv.Itoa(index))
		if playlist += "#EXTINF:2.000000,\n" + name + "\n"; p.hasEnd && index == p.fileCount-1 {
			addRequest(sentAt+time.Millisecond, "index.m3u8", playlist+"#EXT-X-ENDLIST\n", "-end")
		} else {
			addRequest(sentAt+time.Millisecond, "index.m3u8", playlist, fmt.Sprint("-list", index))
		}
	}
	return requests
}

func (s testServer) putRequest(sent encoderRequest) int {
	request, recorder := httptest.NewRequest(http.MethodPut, "/ingest/show/key/"+sent.name, strings.NewReader(sent.body)), httptest.NewRecorder()
	if sent.requestID != 0 {
		request.Header.Set(api.HeaderRequestID, strconv.FormatUint(sent.requestID, 10))
	}
	if !sent.enteredAt.IsZero() {
		request.Header.Set(api.HeaderRequestStart, sent.enteredAt.Add(-sent.openDuration).Format(time.RFC3339Nano))
		request.Header.Set(api.HeaderForwardedAt, sent.forwardedAt)
		request.Header.Set(api.HeaderRequestEnd, sent.enteredAt.Format(time.RFC3339Nano))
	}
	if sent.bitrate != 0 {
		request.Header.Set(api.HeaderBitrate, strconv.Itoa(sent.bitrate))
	}
	s.mux.ServeHTTP(recorder, request)
	return recorder.Code
}

// labelSaved returns the label of each saved segment. That of a segment with another run's section ends in "!".
func labelSaved(cluster *fakeCluster, encodings []encodedRun) (labels []string) {
	for _, saved := range cluster.saved {
		label := "?"
		for _, encoded := range encodings {
			for index, body := range encoded.files {
				if section, isFile := strings.CutSuffix(string(saved.Body), body); isFile && section == encoded.section {
					label = fmt.Sprint(encoded.name, index)
				} else if isFile {
					label = fmt.Sprint(encoded.name, index, "!")
				}
			}
		}
		labels = append(labels, label)
	}
	return labels
}
