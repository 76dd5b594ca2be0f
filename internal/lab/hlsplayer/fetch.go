package hlsplayer

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/api"
)

// maxRequestCount is the default limit of net/http on a chain of redirects.
const maxRequestCount = 10

type fetchedFile struct {
	body   []byte
	server string
	// finalURL is the base of relative URIs. permanentURL follows only the leading 301 responses.
	finalURL, permanentURL *url.URL
}

// fetchFile follows redirects. Each restarts timeout, up to fileTimeout in all.
// A final status other than 200 is a *client.Problem.
func (p *Player) fetchFile(ctx context.Context, target *url.URL, timeout time.Duration) (fetchedFile, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	deadline, timer := time.Now().Add(fileTimeout), time.AfterFunc(timeout, func() { cancel(context.DeadlineExceeded) })
	defer timer.Stop()
	restartTimer := func(_ *http.Request, previous []*http.Request) error {
		if len(previous) >= maxRequestCount {
			return fmt.Errorf("stopped after %d redirects", len(previous))
		}
		timer.Reset(min(timeout, time.Until(deadline)))
		return nil
	}
	request := &http.Request{Method: http.MethodGet, URL: target, Header: http.Header{}}
	response, err := (&http.Client{Transport: p.options.Transport, CheckRedirect: restartTimer}).Do(request.WithContext(ctx))
	if err != nil {
		return fetchedFile{}, err
	}
	defer response.Body.Close()
	fetched := fetchedFile{server: response.Header.Get(api.HeaderServer), finalURL: response.Request.URL, permanentURL: response.Request.URL}
	for redirect := response.Request.Response; redirect != nil; redirect = redirect.Request.Response {
		if redirect.StatusCode != http.StatusMovedPermanently {
			fetched.permanentURL = redirect.Request.URL
		}
	}
	if fetched.body, err = readBody(response); err != nil || response.StatusCode == http.StatusOK {
		return fetched, err
	}
	problem := &client.Problem{Status: response.StatusCode}
	_ = json.Unmarshal(fetched.body, problem) // Without a problem document the status suffices.
	return fetchedFile{}, problem
}

// readBody allocates a body of known length once, because a load worker's garbage collections delay its other players.
func readBody(response *http.Response) ([]byte, error) {
	if response.ContentLength < 0 {
		return io.ReadAll(response.Body)
	}
	body := make([]byte, response.ContentLength)
	_, err := io.ReadFull(response.Body, body)
	return body, err
}
