package traffic

import (
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"bitlark.example/bitlark/test/blackbox/history"
)

// findHeaderDefects compares a complete response with the headers and documents that the API requires.
func findHeaderDefects(result *response) []string {
	var defects []string
	checkCondition := func(isSatisfied bool, defect string) {
		if !isSatisfied {
			defects = append(defects, defect)
		}
	}
	header, number := result.header, strconv.FormatUint(result.Number, 10)
	if result.Status >= http.StatusBadRequest {
		checkCondition(header.Get("Content-Type") == "application/problem+json" && result.Problem != "", "no problem document")
	}
	if result.HasStatus(http.StatusServiceUnavailable, http.StatusTooManyRequests) || result.Problem == "stream-busy" {
		_, err := strconv.ParseUint(header.Get("Retry-After"), 10, 32)
		checkCondition(err == nil, "no Retry-After in whole seconds")
	}
	if result.Status/100 == 3 {
		checkCondition(result.nextURL != "", "no Location")
	}
	if result.Kind == history.KindUpload && result.Status/100 == 2 {
		checkCondition(result.Number > 0 && len(result.uploadURLs) > 0, "no number or upload_urls")
	}
	if result.Kind == history.KindUpload || result.Kind == history.KindEnd {
		return defects
	}
	checkCondition(header.Get("Access-Control-Allow-Origin") == "*", "no Access-Control-Allow-Origin")
	for _, name := range []string{"Bitlark-Segment", "Bitlark-Gap", "Bitlark-Discontinuity", "Bitlark-Server", "Repr-Digest", "Link", "Retry-After"} {
		checkCondition(strings.Contains(header.Get("Access-Control-Expose-Headers"), name), name+" is not exposed")
	}
	isLive := result.Kind == history.KindLive
	if result.Status == http.StatusOK && (isLive || result.Kind == history.KindFetch) {
		checkCondition(header.Get("Bitlark-Segment") == number, "wrong Bitlark-Segment")
		checkCondition(header.Get("Repr-Digest") == "sha-256=:"+result.Digest+":", "wrong Repr-Digest")
	}
	if isLive && result.Status/100 == 2 {
		nextURL, err := url.Parse(result.nextURL)
		checkCondition(err == nil && nextURL.Query().Get("token") != "", "no token in Link")
		if result.Status == http.StatusOK {
			checkCondition(err == nil && nextURL.Query().Get("after") == number, "wrong after in Link")
			checkCondition(header.Get("Bitlark-Server") == result.Node, "wrong Bitlark-Server")
		}
	}
	return defects
}
