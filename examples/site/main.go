// Command site is a small streaming site: a browse page with the streams by viewers, and a notice for each stream that goes live.
// It needs only the read token, which never reaches a browser.
//
//	go run ./examples/site -url http://127.0.0.1:8080 -token-file bitlark-data/read-token
package main

import (
	"context"
	"embed"
	"flag"
	"html/template"
	"log"
	"net/http"
	"os"
	"strings"
	"time"

	"bitlark.example/bitlark/client"
)

//go:embed browse.html notices.js
var files embed.FS

type site struct {
	admin    *client.Admin
	watchURL string
	pageSize int
	page     *template.Template
}

func (s *site) serveBrowsePage(writer http.ResponseWriter, request *http.Request) {
	page, err := s.admin.ListStreamsByViewers(request.Context(), request.URL.Query().Get("after"), s.pageSize)
	if err != nil {
		log.Print(err)
		http.Error(writer, "The list of streams is unavailable.", http.StatusBadGateway)
		return
	}
	if err := s.page.Execute(writer, map[string]any{"Page": page, "WatchURL": s.watchURL}); err != nil {
		log.Print(err)
	}
}

func main() {
	listenAddress := flag.String("listen", "127.0.0.1:3000", "address of the site")
	urls := flag.String("url", "http://127.0.0.1:8080", "base URLs of directory nodes, separated by commas")
	tokenPath := flag.String("token-file", "bitlark-data/read-token", "file with the read token")
	pageSize := flag.Int("page-size", 24, "streams on one page")
	flag.Parse()
	token, err := os.ReadFile(*tokenPath)
	if err != nil {
		log.Fatal(err)
	}
	directoryURLs := strings.Split(*urls, ",")
	admin, err := client.NewAdmin(client.AdminOptions{DirectoryURLs: directoryURLs, Token: strings.TrimSpace(string(token))})
	if err != nil {
		log.Fatal(err)
	}
	// A site that must miss no event stores the ID of the last one that it has handled, and starts there.
	latest, err := admin.ListEvents(context.Background(), client.CursorLatest)
	if err != nil {
		log.Fatal(err)
	}
	notices := &noticeHub{subscribers: make(map[chan client.Event]struct{})}
	go notices.followFeed(admin, latest.Next)

	s := &site{admin, strings.TrimSuffix(directoryURLs[0], "/") + "/watch/", *pageSize, template.Must(template.ParseFS(files, "browse.html"))}
	http.HandleFunc("GET /{$}", s.serveBrowsePage)
	http.Handle("GET /notices.js", http.FileServerFS(files))
	http.Handle("GET /notices", notices)
	log.Printf("Open http://%s", *listenAddress)
	log.Fatal((&http.Server{Addr: *listenAddress, ReadHeaderTimeout: 10 * time.Second}).ListenAndServe())
}
