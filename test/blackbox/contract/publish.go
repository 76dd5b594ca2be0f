package contract

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"bitlark.example/bitlark/test/blackbox/deployment"
)

const maxSegmentBytes = 16 << 20

func probeMalformedUploads(p *probe) {
	for _, header := range [][]string{
		{"Bitlark-Duration", "0"}, {"Bitlark-Duration", "-1"}, {"Bitlark-Duration", "NaN"}, {"Bitlark-Duration", "Inf"},
		{"Bitlark-Duration", "61"}, {"Bitlark-Duration", "2s"}, {"Bitlark-Duration", "1e300"},
		{"Bitlark-Bitrate", "0"}, {"Bitlark-Bitrate", "-5"}, {"Bitlark-Bitrate", "fast"}, {"Bitlark-Bitrate", "9223372036854775807"},
		{"Content-Type", strings.Repeat("a", 129)},
	} {
		p.expectStatus(fmt.Sprintf("upload with %.40q", header), p.uploadSegment("a", 0, "x", header...), 400, "invalid-request")
	}
	for _, path := range []string{
		p.buildPath("/broadcasts/a/segments/-1"), p.buildPath("/broadcasts/a/segments/1.5"),
		p.buildPath("/broadcasts/a/segments/18446744073709551616"), p.buildPath("/broadcasts/a%00b/segments/0"),
		p.buildPath("/broadcasts/%ff/segments/0"), p.buildPath("/broadcasts/" + strings.Repeat("a", 129) + "/segments/0"),
		"/v1/streams/" + strings.Repeat("a", 65) + "/broadcasts/a/segments/0", "/v1/streams/a%2Fb/broadcasts/a/segments/0",
	} {
		p.expectStatus("upload to "+path, p.sendRequest(http.MethodPut, path, "x", "Authorization", "Bearer "+p.key), 400, "invalid-request")
	}
	for _, credentials := range []string{"", "Bearer ", "Bearer x" + p.key, "Basic " + p.key, "Bearer " + p.cluster.AdminToken, "Bearer " + p.rotateKey(p.stream+"-other")} {
		p.expectStatus("upload with wrong credentials", p.uploadSegment("a", 0, "x", "Authorization", credentials), 401, "unauthorized")
	}
	p.expectStatus("upload to a stream without a key", p.sendRequest(http.MethodPut, p.buildPath("-keyless/broadcasts/a/segments/0"), "x", "Authorization", "Bearer "+p.key), 401, "unauthorized")
	p.expectStatus("empty upload", p.uploadSegment("a", 0, ""), 400, "invalid-request")
	p.expectStatus("oversized upload", p.uploadSegment("a", 0, strings.Repeat("x", maxSegmentBytes+1), "Expect", "100-continue"), 413, "too-large")
	p.expectStatus("POST of a segment", p.sendRequest(http.MethodPost, p.buildPath("/broadcasts/a/segments/0"), "x"), 405, "invalid-request")
	p.expectPlayback("join after rejected uploads", p.sendGet(p.buildPath("/live")), 404, "stream-offline")
	p.expectNumber("upload after rejected uploads", p.uploadSegment("a", 0, "first"), 201, 1)
}

// probeTruncatedUploads closes the connection within the body. Nothing may be saved.
func probeTruncatedUploads(p *probe) {
	for _, framing := range []string{
		"Content-Length: 1000\r\n\r\npartial",
		"Transfer-Encoding: chunked\r\n\r\n7\r\npartial\r\n",
		"Transfer-Encoding: chunked\r\n\r\n7\r\npartial\r\nzz\r\n",
		fmt.Sprintf("Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", maxSegmentBytes+1, strings.Repeat("x", maxSegmentBytes+1)),
	} {
		for _, path := range []string{p.buildPath("/broadcasts/a/segments/0"), "/ingest/" + p.stream + "/" + p.key + "/index0.ts"} {
			response, err := p.sendRaw("PUT " + path + " HTTP/1.1\r\nHost: bitlark\r\nAuthorization: Bearer " + p.key + "\r\n" + framing)
			p.checkCondition(err == nil && !strings.HasPrefix(response, "HTTP/1.1 2"), "upload with framing %.60q: response %.100q, error %v", framing, response, err)
		}
	}
	p.expectNumber("upload after truncated uploads", p.uploadSegment("a", 0, "complete"), 201, 1)
	p.expectBody("fetch after truncated uploads", p.sendGet(p.buildPath("/segments/1")), "complete")
}

// sendRaw writes the bytes, closes the sending direction, and returns whatever arrives.
func (p *probe) sendRaw(request string) (string, error) {
	connection, err := net.Dial("tcp", strings.TrimPrefix(p.node.URL, "http://"))
	if err != nil {
		return "", err
	}
	defer connection.Close()
	if err := connection.SetDeadline(time.Now().Add(15 * time.Second)); err != nil {
		return "", err
	}
	// A node may reject the request by resetting the connection, so these errors are valid outcomes.
	_, _ = io.WriteString(connection, request)
	_ = connection.(*net.TCPConn).CloseWrite()
	response, _ := io.ReadAll(connection)
	return string(response), nil
}

func probeUploadStatuses(p *probe) {
	p.expectNumber("first upload", p.uploadSegment("a", 0, "zero", "Content-Type", "video/mp2t"), 201, 1)
	p.expectNumber("retry", p.uploadSegment("a", 0, "zero"), 200, 1)
	p.expectStatus("other bytes", p.uploadSegment("a", 0, "other"), 409, "content-conflict")
	p.expectNumber("upload after an omitted index", p.uploadSegment("a", 2, "two"), 201, 2)
	p.expectStatus("omitted index", p.uploadSegment("a", 1, "one"), 409, "index-passed")
	p.expectNumber("the same bytes at a new index", p.uploadSegment("a", 3, "two"), 201, 3)
	busy := p.expectStatus("competing broadcast", p.uploadSegment("b", 0, "b"), 409, "stream-busy")
	p.checkCondition(busy.header.Get("Retry-After") != "", "stream-busy has no Retry-After")

	fetched := p.expectBody("fetch with an upper-case name", p.sendGet("/v1/streams/"+strings.ToUpper(p.stream)+"/segments/1"), "zero")
	p.expectHeader("fetch", fetched, "Content-Type", "video/mp2t")
	p.checkCondition(strings.Contains(fetched.header.Get("Cache-Control"), "immutable"), "a fetched segment is not immutable")
	p.expectPlayback("fetch of the next number", p.sendGet(p.buildPath("/segments/4")), 404, "segment-not-saved")
	p.expectPlayback("fetch of the highest number", p.sendGet(p.buildPath("/segments/9223372036854775807")), 404, "segment-not-saved")

	p.expectStatus("DELETE with a wrong key", p.endBroadcast("a", "wrong"), 401, "unauthorized")
	p.expectStatus("DELETE of another broadcast", p.endBroadcast("c", p.key), 204, "")
	p.expectNumber("upload after ineffective DELETEs", p.uploadSegment("a", 4, "four"), 201, 4)
	p.expectStatus("DELETE", p.endBroadcast("a", p.key), 204, "")
	p.expectStatus("repeated DELETE", p.endBroadcast("a", p.key), 204, "")
	p.expectStatus("upload after DELETE", p.uploadSegment("a", 5, "five"), 409, "broadcast-ended")
	p.expectNumber("retry after DELETE", p.uploadSegment("a", 4, "four"), 200, 4)
	p.expectNumber("new broadcast after DELETE", p.uploadSegment("b", 0, "b", "Bitlark-Duration", "0.5"), 201, 5)
	p.expectNumber("retry after a new broadcast", p.uploadSegment("a", 0, "zero"), 200, 1)
	time.Sleep(1100 * time.Millisecond) // Twice the segment duration of broadcast b.
	p.expectNumber("new broadcast after silence", p.uploadSegment("d%2F%20%3F", 7, "d"), 201, 6)
	p.expectStatus("upload of the replaced broadcast", p.uploadSegment("b", 1, "b1"), 409, "broadcast-ended")
}

func probeRateLimit(p *probe) {
	body := strings.Repeat("x", 20_000) // 2 s at the declared bitrate.
	for index := range 8 {
		p.expectNumber("backlog of 15 s", p.uploadSegment("a", index, body), 201, index+1)
	}
	var last reply
	index := 8
	for ; index < 20 && last.status != http.StatusTooManyRequests; index++ {
		last = p.uploadSegment("a", index, body)
	}
	p.expectStatus("backlog of 40 s", last, 429, "rate-exceeded")
	p.checkCondition(last.header.Get("Retry-After") != "", "rate-exceeded has no Retry-After")
	p.expectNumber("retry above the rate limit", p.uploadSegment("a", 0, body), 200, 1)
}

func probeKeyRotation(p *probe) {
	for index := range 10 {
		p.expectNumber("upload with the new key", p.uploadSegment("a", index, fmt.Sprint(index)), 201, index+1)
		newKey := p.rotateKey(p.stream)
		p.expectStatus("upload with the revoked key", p.uploadSegment("a", index, fmt.Sprint(index)), 401, "unauthorized")
		p.key = newKey
	}
}

func probeFFmpegIngest(p *probe) {
	prefix := "/ingest/" + p.stream + "/"
	p.expectStatus("ffmpeg upload with a wrong key", p.sendRequest(http.MethodPut, prefix+"wrong/index0.ts", "x"), 401, "unauthorized")
	p.expectStatus("ffmpeg playlist with a wrong key", p.sendRequest(http.MethodPut, prefix+"wrong/index.m3u8", "#EXTM3U\n#EXT-X-ENDLIST\n"), 401, "unauthorized")
	p.expectStatus("ffmpeg upload without a run name", p.sendRequest(http.MethodPut, prefix+p.key+"/index0.ts", "x"), 400, "invalid-request")
	for index := range 2 {
		body := fmt.Sprint("opaque-", index)
		saved := p.sendRequest(http.MethodPut, fmt.Sprintf("%s%s/1/index%d.ts", prefix, p.key, index), body)
		p.checkCondition(saved.status/100 == 2, "ffmpeg upload: status %d, body %q", saved.status, saved.body)
		for _, server := range p.cluster.ListNodes(deployment.RoleServer) {
			repeated := p.sendRequest(http.MethodPut, fmt.Sprintf("%s%s%s/1/index%d.ts", server.URL, prefix, p.key, index), body)
			p.checkCondition(repeated.status/100 == 2, "repeated ffmpeg upload: status %d, body %q", repeated.status, repeated.body)
		}
		p.expectBody("fetch of an ffmpeg upload", p.sendGet(p.buildPath(fmt.Sprint("/segments/", index+1))), body)
	}
}

func (p *probe) expectNumber(description string, actual reply, status, number int) {
	p.expectStatus(description, actual, status, "")
	p.checkCondition(actual.status != status || strings.Contains(actual.body, fmt.Sprintf(`"number":%d,`, number)), "%s: body %q, expected number %d", description, actual.body, number)
}

func (p *probe) expectBody(description string, actual reply, expected string) reply {
	p.expectPlayback(description, actual, http.StatusOK, "")
	p.checkCondition(actual.body == expected, "%s: body %.100q, expected %q", description, actual.body, expected)
	return actual
}
