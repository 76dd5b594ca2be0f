package contract

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"bitlark.example/bitlark/test/blackbox/deployment"
)

func TestNodeThatAcceptsEveryRequestFailsEachProbe(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body) // Truncated bodies are accepted too.
		_, _ = io.WriteString(writer, `{"key": "secret"}`)
	}))
	defer server.Close()
	_, err := CheckContract(t.Context(), &deployment.Cluster{Nodes: []deployment.Node{{ID: "node", Role: deployment.RoleDirectory, URL: server.URL}}})
	for _, expected := range []string{
		"oversized upload", "upload with framing", "other bytes", "backlog of 40 s", "upload with the revoked key",
		"/v1/admin/status with wrong credentials", "HLS session with a forged token", "poll after the last segment",
		"switch: Bitlark-Discontinuity", "ffmpeg upload with a wrong key", "no Bitlark-Body-Timeout",
	} {
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the failures do not include %q", expected)
		}
	}
}
