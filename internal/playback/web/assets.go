package web

import (
	"bytes"
	"compress/gzip"
	"io/fs"
	"net/http"
	"regexp"
	"sync"

	"bitlark.example/bitlark/internal/api"
)

// gzipAccepted matches an Accept-Encoding that lists gzip without a weight, as browsers do.
var gzipAccepted = regexp.MustCompile(`(^|[ ,])gzip(,|$)`)

// newAssetHandler serves the files of assets below prefix. It compresses each script once, on first use.
func newAssetHandler(assets fs.FS, prefix string) http.HandlerFunc {
	compressedScripts := make(map[string]func() []byte)
	names, _ := fs.Glob(assets, prefix+"*.js") // The pattern is well-formed.
	for _, name := range names {
		compressedScripts[name] = sync.OnceValue(func() []byte { return compressFile(assets, name) })
	}
	return func(writer http.ResponseWriter, request *http.Request) {
		name := prefix + request.PathValue("file")
		if info, err := fs.Stat(assets, name); err != nil || info.IsDir() {
			api.WriteError(writer, api.NewProblem(http.StatusNotFound, api.ProblemNotFound, "there is no asset %.80q", name))
			return
		}
		header := writer.Header()
		header.Set("Cache-Control", "public, max-age=600")
		header.Set("Vary", "Accept-Encoding")
		getCompressed := compressedScripts[name]
		if getCompressed == nil || !gzipAccepted.MatchString(request.Header.Get("Accept-Encoding")) {
			http.ServeFileFS(writer, request, assets, name)
			return
		}
		header.Set("Content-Type", "text/javascript; charset=utf-8")
		header.Set("Content-Encoding", "gzip")
		_, _ = writer.Write(getCompressed()) // An error means that the browser has left.
	}
}

// compressFile cannot fail, because it reads an embedded file and writes to memory.
func compressFile(assets fs.FS, name string) []byte {
	content, _ := fs.ReadFile(assets, name)
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, _ = writer.Write(content)
	_ = writer.Close()
	return compressed.Bytes()
}
