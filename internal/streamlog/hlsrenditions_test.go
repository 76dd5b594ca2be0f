package streamlog_test

import (
	"cmp"
	"fmt"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/streamlog"
	"bitlark.example/bitlark/internal/testkit/knownissue"
)

// variantSender sends the requests of one variant of -var_stream_map in real time. Its files differ from those of others only in a digit.
type variantSender struct {
	number, fileCount int
	// name is that of the playlist, and "" selects v and the number.
	name            string
	isMP4, isKilled bool
	delay, duration time.Duration
	// chooseServer gets the index of the file, and 0, 1 or 2 for the section, the file or the playlist. nil chooses server 0.
	chooseServer func(index, request int) int
}

func (v variantSender) startRequests(c *hlsCluster) {
	duration, extension, playlist := cmp.Or(v.duration, 2*time.Second), ".ts", "#EXTM3U\n#EXT-X-MEDIA-SEQUENCE:0\n"
	v.name = cmp.Or(v.name, fmt.Sprint("v", v.number))
	send := func(index, request int, name, body string) {
		server := 0
		if v.chooseServer != nil {
			server = v.chooseServer(index, request)
		}
		c.pending.Go(func() {
			time.Sleep(v.delay + time.Duration(index+1)*duration + time.Duration(request)*time.Millisecond)
			c.putFile(server, "1/"+name, body)
		})
	}
	if section := fmt.Sprintf("init_%d.mp4", v.number); v.isMP4 {
		extension, playlist = ".m4s", playlist+fmt.Sprintf("#EXT-X-MAP:URI=%q\n", section)
		send(0, 0, section, formatBox("moov", string(rune('A'+v.number))))
	}
	for index := range v.fileCount {
		name, body := fmt.Sprint(v.name, index, extension), fmt.Sprint(v.number, ".", index)
		if playlist += fmt.Sprintf("#EXTINF:%.1f,\n%s\n", duration.Seconds(), name); index == v.fileCount-1 && !v.isKilled {
			playlist += "#EXT-X-ENDLIST\n"
		}
		if v.isMP4 {
			body = formatBox("moof", body)
		}
		send(index, 1, name, body)
		send(index, 2, v.name+".m3u8", playlist)
	}
}

// describeRendition is describeSaved for one rendition, with - for a gap.
func (c *hlsCluster) describeRendition(name string) string {
	var words []string
	uploads, _ := c.GetService(3).ListRenditionUploads(c.t.Context(), streamlog.HLSTestStream, name)
	for _, upload := range uploads {
		saved, err := c.GetService(3).ReadRenditionSegment(c.t.Context(), streamlog.HLSTestStream, name, upload.Number)
		if err != nil {
			c.t.Fatal(err)
		} else if saved.Discontinuity {
			words = append(words, "|")
		}
		words = append(words, cmp.Or(boxHeader.ReplaceAllString(string(saved.Body), ""), "-"))
	}
	return strings.Join(words, " ")
}

func TestVariantsBecomeRenditions(t *testing.T) {
	repeatSender := func(count int, sender variantSender) (senders []variantSender) {
		for sender.number = range count {
			sender.delay = time.Duration(sender.number) * 70 * time.Millisecond
			senders = append(senders, sender)
		}
		return senders
	}
	for name, test := range map[string]struct {
		senders  []variantSender
		prepare  func(*hlsCluster)
		expected map[string]string
		isLive   bool
		// expectedCause is in each refusal.
		expectedCause string
	}{
		"one server": {senders: repeatSender(3, variantSender{fileCount: 12}), expected: map[string]string{"v1": "1.0 1.1 1.2 1.3 1.4 1.5 1.6 1.7 1.8 1.9 1.10 1.11"}},
		"eight of MP4 far from etcd": {senders: repeatSender(8, variantSender{fileCount: 3, isMP4: true}), prepare: func(c *hlsCluster) { c.etcdDelay = 100 * time.Millisecond },
			expected: map[string]string{"v0": "A0.0 A0.1 A0.2", "v7": "H7.0 H7.1 H7.2"}},
		"each request at another server": {senders: repeatSender(2, variantSender{fileCount: 3, isMP4: true, chooseServer: func(index, request int) int { return (index + request) % 4 }}),
			expected: map[string]string{"v0": "A0.0 A0.1 A0.2", "v1": "B1.0 B1.1 B1.2"}},
		"another server without etcd": {senders: repeatSender(2, variantSender{fileCount: 5, isMP4: true, chooseServer: func(index, _ int) int { return index / 3 }}),
			prepare:  func(c *hlsCluster) { time.AfterFunc(7*time.Second, func() { c.isEtcdDown.Store(true) }) },
			expected: map[string]string{"v0": "A0.0 A0.1 A0.2 A0.3 A0.4", "v1": "B1.0 B1.1 B1.2 B1.3 B1.4"}},
		"one stops": {senders: []variantSender{{fileCount: 8}, {number: 1, fileCount: 2, isKilled: true}}, isLive: true,
			expected: map[string]string{"v0": "0.0 0.1 0.2 0.3 0.4 0.5 0.6 0.7", "v1": "1.0 1.1 - - -"}},
		"a late one": {senders: []variantSender{{fileCount: 4}, {number: 1, fileCount: 4, delay: 1500 * time.Millisecond}},
			expected: map[string]string{"v0": "0.0 | - 0.1 0.2 0.3", "v1": "0.0 | 1.0 1.1 1.2 1.3"}},
		"file names that both use": {senders: []variantSender{{name: "a", fileCount: 13}, {name: "a1", number: 1, fileCount: 13}}, expected: map[string]string{
			"a": "0.0 0.1 0.2 0.3 0.4 0.5 0.6 0.7 0.8 0.9 0.10 0.11 0.12", "a1": "1.0 1.1 1.2 1.3 1.4 1.5 1.6 1.7 1.8 1.9 1.10 1.11 1.12",
		}},
		"the file name of a stopped one": {senders: []variantSender{{name: "a", fileCount: 12}, {name: "a1", number: 1, fileCount: 2, isKilled: true}}, isLive: true,
			expected: map[string]string{"a": "0.0 0.1 0.2 0.3 0.4 0.5 0.6 0.7 0.8 0.9 0.10 0.11"}},
		"one named index": {senders: []variantSender{{name: "low", fileCount: 3}, {name: "index", number: 1, fileCount: 3, delay: 70 * time.Millisecond}},
			expected: map[string]string{"low": "0.0 0.1 0.2", "index": "1.0 1.1 1.2"}},
		"the first named index": {senders: []variantSender{{name: "index", fileCount: 3}, {name: "low", number: 1, fileCount: 3, delay: 70 * time.Millisecond}},
			expected: map[string]string{"index": "0.0 | - 0.1 0.2", "low": "0.0 | 1.0 1.1 1.2"}},
		"one named index at another server": {senders: []variantSender{
			{name: "index", fileCount: 3, isMP4: true},
			{name: "low", number: 1, fileCount: 3, isMP4: true, delay: 70 * time.Millisecond, chooseServer: func(int, int) int { return 1 }},
		}, expected: map[string]string{"index": "A0.0 | - A0.1 A0.2", "low": "A0.0 | B1.0 B1.1 B1.2"}},
		"names outside ASCII": {senders: []variantSender{{name: "高", fileCount: 3}, {name: "低", number: 1, fileCount: 3, delay: 70 * time.Millisecond}},
			expected: map[string]string{"-": "0.0 0.1 0.2", "--ec7a7f65": "1.0 1.1 1.2"}},
		"names outside ASCII at another server without etcd": {senders: []variantSender{
			{name: "高", fileCount: 4, chooseServer: func(index, _ int) int { return index / 3 }},
			{name: "低", number: 1, fileCount: 4, delay: 70 * time.Millisecond, chooseServer: func(index, _ int) int { return index / 3 }},
		}, prepare: func(c *hlsCluster) { time.AfterFunc(7*time.Second, func() { c.isEtcdDown.Store(true) }) },
			expected: map[string]string{"-": "0.0 0.1 0.2 0.3", "--ec7a7f65": "1.0 1.1 1.2 1.3"}},
		"Latin-1 names": {senders: []variantSender{{name: "caf\xe9", fileCount: 3}, {name: "low", number: 1, fileCount: 3}},
			expected: map[string]string{"caf-": "0.0 0.1 0.2", "low": "1.0 1.1 1.2"}},
		"a ninth": {senders: repeatSender(9, variantSender{fileCount: 2}), expected: map[string]string{"v7": "7.0 7.1"}, expectedCause: "at most 8 renditions"},
		"unaligned": {senders: []variantSender{{fileCount: 4}, {number: 1, fileCount: 3, duration: 2800 * time.Millisecond, delay: -time.Second / 2}},
			expected: map[string]string{"v0": "0.0 0.1 0.2 0.3"}, expectedCause: "keyframes are not aligned"},
	} {
		t.Run(name, func(t *testing.T) {
			runWithHLSCluster(t, func(c *hlsCluster) {
				if test.prepare != nil {
					test.prepare(c)
				}
				for _, sender := range test.senders {
					sender.startRequests(c)
				}
				c.pending.Wait()
				time.Sleep(time.Second)
				for rendition, expected := range test.expected {
					if actual := c.describeRendition(rendition); actual != expected {
						c.t.Errorf("rendition %s has %q, expected %q", rendition, actual, expected)
					}
				}
				responses := c.responses.String()
				if count := strings.Count(responses, `"detail"`); c.IsLive() != test.isLive || (count > 0) != (test.expectedCause != "") || (count > 0 && strings.Count(responses, test.expectedCause) != count) {
					c.t.Errorf("live = %v with %d refusals, expected %v and only the cause %q", c.IsLive(), count, test.isLive, test.expectedCause)
				}
				if c.t.Failed() {
					c.t.Log(responses)
				}
			})
		})
	}
}

// With -http_persistent, ffmpeg sends each request after the response to the previous one.
func TestVariantsThatAwaitEachResponseKeepTheirFirstFiles(t *testing.T) {
	runWithHLSCluster(t, func(c *hlsCluster) {
		c.userAgent = "Lavf/59.27.100"
		for index := range 3 {
			time.Sleep(2 * time.Second)
			for _, name := range []string{"high", "low"} {
				c.putFile(0, fmt.Sprintf("1/%s%d.ts", name, index), fmt.Sprint(name, index))
				c.putFile(0, "1/"+name+".m3u8", fmt.Sprintf("#EXTM3U\n#EXT-X-MEDIA-SEQUENCE:%d\n#EXTINF:2.0,\n%s%[1]d.ts\n", index, name))
			}
		}
		if actual := c.describeRendition("high") + " " + c.describeRendition("low"); actual != "high0 high1 high2 low0 low1 low2" {
			c.t.Errorf("the renditions have %q, expected all of their files:\n%s", actual, &c.responses)
		}
	})
}

// ffmpeg takes any 2xx for a success, and never repeats that file.
func TestFirstFileOfAPersistentConnectionIsSavedBeforeItsSuccessStatus(t *testing.T) {
	runWithHLSCluster(t, func(c *hlsCluster) {
		c.userAgent = "Lavf/59.27.100"
		c.putFile(0, "1/high0.ts", "high0")
		response, saved := c.responses.String(), c.describeSaved()
		knownissue.ExpectFailure(c.t, func(t testing.TB) {
			if strings.HasPrefix(response, "1/high0.ts 2") && !strings.Contains(saved, "high0") {
				t.Errorf("response = %q while the window has %q, expected no 2xx before the save", response, saved)
			}
		})
		c.putFile(0, "1/high.m3u8", "#EXTM3U\n#EXT-X-MEDIA-SEQUENCE:0\n#EXTINF:2.0,\nhigh0.ts\n")
		time.Sleep(5 * time.Second)
		if saved := c.describeSaved(); !strings.Contains(saved, "high0") {
			c.t.Errorf("the window has %q, expected the first file:\n%s", saved, &c.responses)
		}
	})
}

func TestFileNameThatIsNotUTF8IsSaved(t *testing.T) {
	runUploads(t, "Aa0 Aa1 end", func(c *hlsCluster) {
		c.putFile(0, "1/d%E9but.mp4", formatBox("moov", "A"))
		c.putFile(0, "1/caf%E90.m4s", formatBox("moof", "a0"))
		c.putFile(1, "1/caf%E91.m4s", formatBox("moof", "a1"))
		c.putFile(2, "1/%E9.m3u8", "#EXTM3U\n#EXT-X-MAP:URI=\"d\xe9but.mp4\"\n#EXTINF:2.0,\ncaf\xe91.m4s\n#EXT-X-ENDLIST\n")
	})(t)
}
