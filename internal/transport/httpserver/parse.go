package httpserver

import (
	"bytes"
	"net/http"
	"net/url"
	"strings"

	"golang.org/x/net/http/httpguts"
)

// isIncompleteRequest reports whether further bytes can make data a simple request.
func isIncompleteRequest(data []byte) bool {
	method, _, _ := bytes.Cut(data, []byte(" "))
	return len(data) == 0 || isSimpleMethod(string(method)) && !bytes.Contains(data, []byte("\n\r\n")) && !bytes.Contains(data, []byte("\n\n"))
}

func isSimpleMethod(method string) bool {
	return method == http.MethodGet || method == http.MethodDelete || method == http.MethodOptions
}

// requestParser reuses the memory of its previous request.
type requestParser struct {
	request http.Request
	header  http.Header
	values  []string
}

// parseSimpleRequest returns nil unless data is exactly one valid HTTP/1.1 request that has no body
// and needs no special response. net/http handles every other input, errors included.
func (p *requestParser) parseSimpleRequest(data []byte) *http.Request {
	// The line is a string of its own, because a handler may keep a part of it.
	line, fields, _ := bytes.Cut(data, []byte(" HTTP/1.1\r\n"))
	method, target, _ := strings.Cut(string(line), " ")
	if !isSimpleMethod(method) || !strings.HasPrefix(target, "/") || strings.Contains(target, " ") {
		return nil
	}
	parsedURL, err := url.ParseRequestURI(target) // It rejects control characters.
	if p.header == nil {
		p.header = make(http.Header)
	}
	clear(p.header)
	p.values = p.values[:0]
	p.request = http.Request{
		Method: method, URL: parsedURL, RequestURI: target, Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1, Header: p.header, Body: http.NoBody,
	}
	for remainder := string(fields); err == nil && remainder != "\r\n"; {
		var field string
		if field, remainder, _ = strings.Cut(remainder, "\r\n"); !p.addField(field) {
			return nil
		}
	}
	if p.request.Host == "" {
		return nil
	}
	return &p.request
}

// addField reports whether a simple request may have the header line field.
func (p *requestParser) addField(field string) bool {
	name, value, hasColon := strings.Cut(field, ":")
	if !hasColon || !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
		return false
	}
	name, value = http.CanonicalHeaderKey(name), strings.Trim(value, " \t")
	p.values = append(p.values, value)
	values := p.values[len(p.values)-1 : len(p.values) : len(p.values)]
	switch name {
	case "Host":
		isFirst := p.request.Host == ""
		p.request.Host = value
		return isFirst && value != "" && httpguts.ValidHostHeader(value)
	case "Content-Length", "Transfer-Encoding", "Expect":
		return false
	case "Connection":
		p.request.Close = p.request.Close || httpguts.HeaderValuesContainsToken(values, "close")
	}
	if previous := p.header[name]; previous != nil {
		values = append(previous, value) //nolint:gocritic // The result replaces previous in the map.
	}
	p.header[name] = values
	return true
}
