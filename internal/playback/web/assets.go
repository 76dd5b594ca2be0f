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

const assetCacheControl = "public, max-age=600"

// gzipAccepted matches an Accept-Encoding that lists gzip without a weight, as browsers do.
var gzipAccepted = regexp.MustCompile(`(^|[ ,])gzip(,|$)`)

// importStatement matches an import of a sibling module, and captures its file name.
var importStatement = regexp.MustCompile(`(?m)^import \{[^}]*\} from "\./([\w-]+\.js)";\n`)

// newAssetHandler serves the files of assets below prefix.
func newAssetHandler(assets fs.FS, prefix string) http.HandlerFunc {
	scripts := make(map[string]http.HandlerFunc)
	names, _ := fs.Glob(assets, prefix+"*.js") // The pattern is well-formed.
	for _, name := range names {
		scripts[name] = newScriptHandler(func() []byte { return readFile(assets, name) })
	}
	return func(writer http.ResponseWriter, request *http.Request) {
		name := prefix + request.PathValue("file")
		if serveScript := scripts[name]; serveScript != nil {
			serveScript(writer, request)
		} else if info, err := fs.Stat(assets, name); err != nil || info.IsDir() {
			api.WriteError(writer, api.NewProblem(http.StatusNotFound, api.ProblemNotFound, "there is no asset %.80q", name))
		} else {
			writer.Header().Set("Cache-Control", assetCacheControl)
			http.ServeFileFS(writer, request, assets, name)
		}
	}
}

// newScriptHandler compresses the script once, on first use.
func newScriptHandler(readScript func() []byte) http.HandlerFunc {
	getCompressed := sync.OnceValue(func() []byte { return compressBytes(readScript()) })
	return func(writer http.ResponseWriter, request *http.Request) {
		header, getContent := writer.Header(), readScript
		header.Set("Cache-Control", assetCacheControl)
		header.Set("Vary", "Accept-Encoding")
		header.Set("Content-Type", "text/javascript; charset=utf-8")
		if gzipAccepted.MatchString(request.Header.Get("Accept-Encoding")) {
			header.Set("Content-Encoding", "gzip")
			getContent = getCompressed
		}
		_, _ = writer.Write(getContent()) // An error means that the browser has left.
	}
}

// bundleModule returns the module name of directory, preceded by those that it imports, as one module. A browser opens
// only six connections to a node, so separate modules would delay the join. Their top-level names must be distinct.
func bundleModule(directory fs.FS, name string, isIncluded map[string]bool) (bundle []byte) {
	if isIncluded[name] {
		return nil
	}
	isIncluded[name] = true
	source := readFile(directory, name)
	for _, match := range importStatement.FindAllSubmatch(source, -1) {
		bundle = append(bundle, bundleModule(directory, string(match[1]), isIncluded)...)
	}
	return append(bundle, importStatement.ReplaceAll(source, nil)...)
}

// readFile cannot fail, because it reads an embedded file.
func readFile(assets fs.FS, name string) []byte {
	content, _ := fs.ReadFile(assets, name)
	return content
}

// compressBytes cannot fail, because it writes to memory.
func compressBytes(content []byte) []byte {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, _ = writer.Write(content)
	_ = writer.Close()
	return compressed.Bytes()
}
