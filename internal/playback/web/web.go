package web

import (
	"crypto/sha256"
	"embed"
	"encoding/base64"
	"fmt"
	"html/template"
	"io/fs"
	"net/http"
	"net/url"
	"strings"

	"bitlark.example/bitlark/internal/access"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/third_party/hlsjs"
)

// maxFallbackCount bounds the other directory nodes that a page names.
const maxFallbackCount = 6

// policyFormat allows requests to any host, because media comes from any server. Its arguments are
// the digests of the inline script and style.
const policyFormat = "default-src 'none'; script-src 'self' 'sha256-%s'; style-src 'sha256-%s'; worker-src 'self'; img-src data:; connect-src *; media-src blob:"

// joinQuery is JOIN_PARAMETERS of assets/live-source.js.
const joinQuery = "parts=1&offset=0&max_stale=2.5&"

//go:embed assets/join.js
var joinScript string

//go:embed assets/watch.css
var watchStyle string

//go:embed assets watch.html
var files embed.FS

// RegisterRoutes adds /watch/{stream} and /assets/ to the mux of the node self.
func RegisterRoutes(mux *access.Mux, self cluster.Member, roster cluster.RosterSource) {
	page := template.Must(template.ParseFS(files, "watch.html"))
	contentSecurityPolicy := fmt.Sprintf(policyFormat, computeDigest(joinScript), computeDigest(watchStyle))
	servePage := func(writer http.ResponseWriter, request *http.Request) {
		stream, err := api.GetStreamName(request)
		if err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
			return
		}
		entryURL := (&url.URL{Path: "/v1/streams/" + stream + "/live", RawQuery: joinQuery + request.URL.RawQuery}).String()
		if self.Role == cluster.RoleDirectory {
			entryURL = resolveEntry(mux, request, entryURL)
		}
		header := writer.Header()
		header.Set("Content-Type", "text/html; charset=utf-8")
		header.Set("Content-Security-Policy", contentSecurityPolicy)
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("Cache-Control", "no-store")
		_ = page.Execute(writer, map[string]any{ // An error means that the browser has left.
			"Stream": stream, "FallbackURLs": strings.Join(listFallbackURLs(self, roster.GetRoster()), " "),
			"EntryURL": entryURL, "JoinScript": template.JS(joinScript), "Style": template.CSS(watchStyle),
		})
	}
	mux.HandleFunc("GET /watch/{stream}", access.ClassPublic, servePage)
	mux.HandleFunc("GET /watch/{stream}/{$}", access.ClassPublic, servePage)
	modules, _ := fs.Sub(files, "assets") // The name is well-formed.
	mux.HandleFunc("GET /assets/watch.bundle.js", access.ClassPublic, newScriptHandler(func() []byte { return bundleModule(modules, "watch.js", map[string]bool{}) }))
	mux.HandleFunc("GET /assets/{file}", access.ClassPublic, newAssetHandler(files, "assets/"))
	mux.HandleFunc("GET /assets/hlsjs/{file}", access.ClassPublic, newAssetHandler(hlsjs.Files, ""))
}

// listFallbackURLs returns the URLs of the nearest other directory nodes.
func listFallbackURLs(self cluster.Member, roster *cluster.Roster) []string {
	var urls []string
	for _, region := range append([]string{self.Region}, roster.ListNearestRegions(self.Region)...) {
		for _, member := range roster.ListMembers(cluster.RoleDirectory, region) {
			if member.Live && member.AcceptsClients() && member.ID != self.ID && len(urls) < maxFallbackCount {
				urls = append(urls, member.PublicURL)
			}
		}
	}
	return urls
}

func computeDigest(text string) string {
	digest := sha256.Sum256([]byte(text))
	return base64.StdEncoding.EncodeToString(digest[:])
}
