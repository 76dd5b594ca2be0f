// Command viewer writes a live stream to standard output. It implements the numbered rules under
// "Watch live" in docs/reference/api.md, with the standard library alone.
//
//	go run ./examples/viewer demo http://127.0.0.1:8080 [URL...] | ffplay -
package main

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
)

const silenceTimeout = 2900 * time.Millisecond

type viewer struct {
	node, path string     // The base URL and the path of the next request.
	query      url.Values // Its parameters.
	standbys   []string
}

// timerResetter restarts the silence timeout on each write.
type timerResetter struct{ *time.Timer }

func (t timerResetter) Write(data []byte) (int, error) {
	t.Reset(silenceTimeout)
	return len(data), nil
}

// sendRequest returns a complete response. http.Client follows the redirects (rule 1).
func (v *viewer) sendRequest() (*http.Response, []byte, error) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	silence := time.AfterFunc(silenceTimeout, cancel) // Rule 3.
	defer silence.Stop()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, v.node+v.path+"?"+v.query.Encode(), nil)
	if err != nil {
		log.Fatal(err)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, nil, errors.Unwrap(err) // The outer error has the URL, with the token.
	}
	defer response.Body.Close()
	silence.Reset(silenceTimeout)

	reference, _, hasLink := strings.Cut(strings.TrimPrefix(response.Header.Get("Link"), "<"), ">")
	link, err := response.Request.URL.Parse(reference)
	if err != nil {
		return nil, nil, err
	}
	if hasLink { // Rule 2: the token counts even if the body fails.
		v.query.Set("token", link.Query().Get("token"))
	}
	if standbys := response.Header.Get("Bitlark-Standby"); standbys != "" {
		v.standbys = strings.Split(standbys, ", ")
	}
	if milliseconds, err := strconv.Atoi(response.Header.Get("Bitlark-Body-Timeout")); err == nil { // Rule 3.
		defer time.AfterFunc(time.Duration(milliseconds)*time.Millisecond, cancel).Stop()
	}
	body, err := io.ReadAll(io.TeeReader(response.Body, timerResetter{silence}))
	if err != nil {
		return nil, nil, err
	}
	digest := sha256.Sum256(body)
	isIntact := response.Header.Get("Repr-Digest") == "sha-256=:"+base64.StdEncoding.EncodeToString(digest[:])+":"
	if response.StatusCode == http.StatusOK && !isIntact {
		return nil, nil, errors.New("the body does not match Repr-Digest")
	}
	if response.StatusCode == http.StatusOK || response.StatusCode == http.StatusNoContent { // Rule 2.
		v.node, v.query = link.Scheme+"://"+link.Host, link.Query()
	}
	return response, body, nil
}

func main() {
	if len(os.Args) < 3 {
		log.Fatal("usage: viewer STREAM URL...")
	}
	entries := os.Args[2:]
	v := &viewer{node: entries[0], path: "/v1/streams/" + url.PathEscape(os.Args[1]) + "/live", query: url.Values{"max_stale": {"2.5"}}}
	for failureCount := 0; ; {
		response, body, err := v.sendRequest()
		var delay time.Duration
		switch {
		case err != nil:
			log.Printf("request to %s failed: %v", v.node, err)
		case response.StatusCode == http.StatusOK:
			header := response.Header
			log.Printf("segment %s from %s gap %s", header.Get("Bitlark-Segment"), header.Get("Bitlark-Server"), cmp.Or(header.Get("Bitlark-Gap"), "none"))
			if _, err := os.Stdout.Write(body); err != nil {
				log.Fatal(err)
			}
			fallthrough
		case response.StatusCode == http.StatusNoContent:
			failureCount = 0
			continue
		case response.StatusCode == http.StatusGone:
			return
		case response.StatusCode >= http.StatusInternalServerError: // Rule 5.
			seconds, _ := strconv.Atoi(response.Header.Get("Retry-After"))
			delay = time.Duration(max(seconds, 1)) * time.Second
			log.Printf("refused for %v: %s", delay, body)
		default:
			log.Fatalf("%s: %s", response.Status, body)
		}
		candidates := slices.Concat(v.standbys, entries) // Rule 4.
		if len(v.standbys) == 0 {
			candidates = slices.Concat(entries[1:], entries[:1])
		}
		v.node = candidates[failureCount%len(candidates)]
		if failureCount++; failureCount >= 3 { // Rule 6.
			limit := time.Second << min(failureCount-3, 2)
			delay = max(delay, limit/2+rand.N(limit/2))
		}
		time.Sleep(delay)
	}
}
