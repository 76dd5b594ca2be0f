package main

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestEmptyTopListWarnsThatItIsUnconfirmed(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(writer, `{"streams": [], "unconfirmed": true, "unreachable_regions": ["east"]}`)
	}))
	defer server.Close()
	output, err := os.Create(filepath.Join(t.TempDir(), "stderr"))
	if err != nil {
		t.Fatal(err)
	}
	defer func(original *os.File) { os.Stderr = original; output.Close() }(os.Stderr)
	os.Stderr = output
	command := StreamsCommand{Top: 1}
	command.URLs, command.AdminTokenFile = []string{server.URL}, filepath.Join(t.TempDir(), "token")
	if err := os.WriteFile(command.AdminTokenFile, []byte(strings.Repeat("a", 32)), 0o600); err != nil {
		t.Fatal(err)
	}
	err = command.Run(t.Context())
	actual, _ := os.ReadFile(output.Name())
	if err != nil || !strings.Contains(string(actual), unconfirmedWarning) || !strings.Contains(string(actual), incompleteFiguresWarning) {
		t.Errorf("Run = %v with the warnings %q, expected both warnings", err, actual)
	}
}
