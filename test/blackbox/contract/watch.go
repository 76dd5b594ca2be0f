package contract

import (
	"net/http"
	"net/url"
	"strings"
	"time"
)

func probeMalformedPlayback(p *probe) {
	p.expectPlayback("join of an unknown stream", p.sendGet(p.buildPath("/live")), 404, "stream-offline")
	p.expectPlayback("HLS entry of an unknown stream", p.sendGet("/hls/"+p.stream+"/index.m3u8"), 404, "stream-offline")
	p.expectPlayback("fetch from an unknown stream", p.sendGet(p.buildPath("/segments/1")), 404, "segment-not-saved")
	p.expectNumber("first upload", p.uploadSegment("a", 0, "zero"), 201, 1)
	for _, path := range []string{
		"/v1/streams/a.b/live", "/v1/streams/%E2%84%AA/live", "/v1/streams/" + strings.Repeat("a", 65) + "/live", "/hls/a%20b/index.m3u8",
		p.buildPath("/live?after=x"), p.buildPath("/live?after=-1"), p.buildPath("/live?max_stale=-1"),
		p.buildPath("/segments/x"), p.buildPath("/segments/-1"), p.buildPath("/segments/18446744073709551616"),
	} {
		p.expectPlayback("GET "+path, p.sendGet(path), 400, "invalid-request")
	}
	p.expectPlayback("fetch of number 0", p.sendGet(p.buildPath("/segments/0")), 410, "segment-expired")
	p.expectPlayback("POST to the live endpoint", p.sendRequest(http.MethodPost, p.buildPath("/live"), ""), 405, "invalid-request")
	p.expectPlayback("HLS session with a forged token", p.sendGet("/hls/"+p.stream+"/s/AAAA/1/"+p.node.Region+"/media.m3u8"), 403, "unauthorized")
	p.expectStatus("unknown route", p.sendGet("/v1/unknown"), 404, "not-found")
	p.expectNumber("second upload", p.uploadSegment("a", 1, "one"), 201, 2)
	for _, query := range []string{"token=garbage", "token=garbage&after=1", "after=1", "region=unknown", "region=%0d%0aInjected:1"} {
		joined := p.expectBody("new join with "+query, p.sendGet(p.buildPath("/live?"+query)), "one")
		p.expectHeader("new join with "+query, joined, "Injected", "")
		p.leaveStream(joined)
	}
	oversized := p.sendRequest(http.MethodGet, p.buildPath("/live"), "", "Padding", strings.Repeat("a", 64<<10))
	p.checkCondition(oversized.status == http.StatusRequestHeaderFieldsTooLarge, "64 KiB of headers: status %d, expected 431", oversized.status)
	preflight := p.sendRequest(http.MethodOptions, p.buildPath("/live"), "", "Origin", "http://viewer.example", "Access-Control-Request-Method", "DELETE")
	p.expectPlayback("CORS preflight of a leave", preflight, 204, "")
}

func probeLive(p *probe) {
	p.expectNumber("first upload", p.uploadSegment("a", 0, "zero"), 201, 1)
	joined := p.expectBody("join", p.sendGet(p.buildPath("/live")), "zero")
	held := p.expectPlayback("poll without a new segment", p.sendGet(joined.getLink()), 204, "")
	p.expectNumber("second upload", p.uploadSegment("a", 1, "one"), 201, 2)
	p.expectNumber("upload after a lost one", p.uploadSegment("a", 3, "three"), 201, 3)
	second := p.expectBody("poll with two new segments", p.sendGet(held.getLink()), "one")
	p.expectHeader("consecutive delivery", second, "Bitlark-Discontinuity", "")

	// The viewer loses the response with the third segment, and resumes at the probed node.
	p.expectBody("third delivery", p.sendGet(second.getLink()), "three")
	third := p.expectBody("resume after a lost response", p.sendGet(parseURL(second.getLink()).RequestURI()), "three")
	p.expectHeader("delivery after a lost upload", third, "Bitlark-Discontinuity", "1")
	p.expectHeader("delivery after a lost upload", third, "Bitlark-Gap", "")

	p.expectNumber("last upload", p.uploadSegment("a", 4, "four"), 201, 4)
	p.expectStatus("DELETE", p.endBroadcast("a", p.key), 204, "")
	last := p.expectBody("poll after the end, with one segment left", p.sendGet(third.getLink()), "four")
	p.expectPlayback("poll after the last segment", p.sendGet(last.getLink()), 410, "broadcast-ended")
	p.expectPlayback("join after the end", p.sendGet(p.buildPath("/live")), 404, "stream-offline")
	p.expectBody("fetch after the end", p.sendGet(p.buildPath("/segments/1")), "zero")
	p.expectNumber("new broadcast", p.uploadSegment("b", 0, "new"), 201, 5)
	p.leaveStream(p.expectBody("join of the new broadcast", p.sendGet(p.buildPath("/live")), "new"))
}

func probeDeadlineHeaders(p *probe) {
	p.expectNumber("first upload", p.uploadSegment("a", 0, "zero"), 201, 1)
	joined := p.expectBody("join", p.sendGet(p.buildPath("/live")), "zero")
	p.checkCondition(joined.header.Get("Bitlark-Body-Timeout") != "", "join: no Bitlark-Body-Timeout")

	// The documentation allows a malformed hint to be rejected or ignored. It may not lengthen the hold.
	for _, header := range [][]string{
		{"Bitlark-Wait", "9223372036854775807"},
		{"Bitlark-Transfer", "time=0, size=0"}, {"Bitlark-Transfer", "time=-1, size=9223372036854775807"}, {"Bitlark-Transfer", "=,,time"},
	} {
		startTime := time.Now()
		held := p.sendRequest(http.MethodGet, joined.getLink(), "", header...)
		p.checkCondition((held.status == 204 || held.status == 400) && time.Since(startTime) < 3*time.Second,
			"poll with %q: status %d after %v, expected 204 or 400 within the hold time", header, held.status, time.Since(startTime))
	}
	p.expectNumber("second upload", p.uploadSegment("a", 1, "one"), 201, 2)
	second := p.expectBody("poll with an unknown field", p.sendRequest(http.MethodGet, joined.getLink(), "", "Bitlark-Transfer", "time=1, size=4, later=1"), "one")
	preflight := p.sendRequest(http.MethodOptions, second.getLink(), "", "Origin", "http://viewer.example",
		"Access-Control-Request-Method", "GET", "Access-Control-Request-Headers", "bitlark-transfer")
	allowed := strings.ToLower(preflight.header.Get("Access-Control-Allow-Headers"))
	p.checkCondition(allowed == "*" || strings.Contains(allowed, "bitlark-transfer"), "preflight: Access-Control-Allow-Headers is %q, expected Bitlark-Transfer", allowed)
	p.leaveStream(second)
}

func probeSwitch(p *probe) {
	p.expectNumber("first upload", p.uploadSegment("a", 0, "first"), 201, 1)
	joined := p.expectBody("join", p.sendGet(p.buildPath("/live")), "first")
	link := parseURL(joined.getLink())
	link.RawQuery = url.Values{"token": {link.Query().Get("token")}}.Encode()

	link.Path = p.buildPath("-offline/live")
	p.expectPlayback("switch to an offline stream", p.sendGet(link.String()), 404, "stream-offline")
	p.stream += "-second"
	p.key = p.rotateKey(p.stream)
	p.expectNumber("upload to the second stream", p.uploadSegment("a", 0, "second"), 201, 1)
	link.Path = p.buildPath("/live")
	switched := p.expectBody("switch", p.sendGet(link.String()), "second")
	p.expectHeader("switch", switched, "Bitlark-Discontinuity", "1")
	p.expectHeader("switch", switched, "Bitlark-Server", joined.header.Get("Bitlark-Server"))
	p.leaveStream(switched)
}

func (p *probe) leaveStream(delivery reply) {
	p.expectPlayback("leave", p.sendRequest(http.MethodDelete, delivery.getLink(), ""), 204, "")
}

// parseURL returns an empty URL for a malformed one, so that the next request fails.
func parseURL(text string) *url.URL {
	if parsed, err := url.Parse(text); err == nil {
		return parsed
	}
	return &url.URL{}
}
