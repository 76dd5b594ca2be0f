package api

import (
	"net/http"
	"strings"
)

// IsFromFFmpeg reports whether header is that of a request from ffmpeg. -http_user_agent replaces only its User-Agent.
func IsFromFFmpeg(header http.Header) bool {
	return strings.HasPrefix(header.Get("User-Agent"), "Lavf") || header.Get("Icy-Metadata") != ""
}
