package hlsplayer

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/url"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/api"
)

type fetchedFile struct {
	body   []byte
	server string
	// finalURL is the base of relative URIs. permanentURL follows only the leading 301 responses.
	finalURL, permanentURL *url.URL
}

// fetchFile follows redirects. A final status other than 200 is a *client.Problem.
func (p *Player) fetchFile(ctx context.Context, target *url.URL, timeout time.Duration) (fetchedFile, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request := &http.Request{Method: http.MethodGet, URL: target, Header: http.Header{}}
	response, err := (&http.Client{Transport: p.options.Transport}).Do(request.WithContext(ctx))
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
