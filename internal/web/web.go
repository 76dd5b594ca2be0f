// Package web serves the watch page. All of its assets are embedded, so it works offline.
package web

import (
	"embed"
	"html/template"
	"io/fs"
	"net/http"
	"strings"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/third_party/hlsjs"
)

// maxFallbackCount bounds the other directory nodes that a page names.
const maxFallbackCount = 6

// contentSecurityPolicy allows requests to any host, because media comes from any server.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src data:; " +
	"connect-src *; media-src blob:; worker-src blob:"

//go:embed assets watch.html
var files embed.FS

// RegisterRoutes adds /watch/{stream} and /assets/ to the mux of the node self.
func RegisterRoutes(mux *http.ServeMux, self cluster.Member, roster cluster.RosterSource) {
	page := template.Must(template.ParseFS(files, "watch.html"))
	mux.HandleFunc("GET /watch/{stream}", func(writer http.ResponseWriter, request *http.Request) {
		stream, err := api.GetStreamName(request)
		if err != nil {
			api.WriteError(writer, err)
			return
		}
		header := writer.Header()
		header.Set("Content-Type", "text/html; charset=utf-8")
		header.Set("Content-Security-Policy", contentSecurityPolicy)
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("Cache-Control", "no-store")
		_ = page.Execute(writer, map[string]string{ // An error means that the browser has left.
			"Stream": stream, "FallbackURLs": strings.Join(listFallbackURLs(self, roster.GetRoster()), " "),
		})
	})
	mux.HandleFunc("GET /assets/{file}", newAssetHandler(files, "assets/"))
	mux.HandleFunc("GET /assets/hlsjs/{file}", newAssetHandler(hlsjs.Files, ""))
}

func newAssetHandler(assets fs.FS, prefix string) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		name := prefix + request.PathValue("file")
		if info, err := fs.Stat(assets, name); err != nil || info.IsDir() {
			api.WriteError(writer, api.NewProblem(http.StatusNotFound, api.ProblemNotFound, "there is no asset %.80q", name))
			return
		}
		writer.Header().Set("Cache-Control", "public, max-age=600")
		http.ServeFileFS(writer, request, assets, name)
	}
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
