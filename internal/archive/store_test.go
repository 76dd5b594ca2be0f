package archive

import (
	"errors"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/minio/minio-go/v7"
)

func startBucketStore(t *testing.T, handler http.HandlerFunc) Store {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	client, err := minio.New(server.Listener.Addr().String(), &minio.Options{Region: "local", MaxRetries: 1})
	if err != nil {
		t.Fatal(err)
	}
	return NewBucketStore(client, "bucket", "")
}

func TestOnlyAnS3ErrorDocumentShowsAbsence(t *testing.T) {
	for body, expected := range map[string]bool{
		"<Error><Code>NoSuchKey</Code></Error>": true, "<Error><Code>NoSuchBucket</Code></Error>": false,
		"": false, "no route": false, "<html><body>Not Found</body></html>": false,
	} {
		store := startBucketStore(t, func(writer http.ResponseWriter, _ *http.Request) {
			writer.WriteHeader(http.StatusNotFound)
			_, _ = io.WriteString(writer, body)
		})
		if _, _, err := store.ReadFile(t.Context(), "file"); err == nil || errors.Is(err, fs.ErrNotExist) != expected {
			t.Errorf("404 with %q: ReadFile = %v, expected absence = %t", body, err, expected)
		}
	}
}

func TestBucketWriteNeedsAnETagButNoSupportForConditions(t *testing.T) {
	for _, etag := range []string{"", "a1"} {
		store := startBucketStore(t, func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("ETag", etag)
			if request.Header.Get("If-None-Match") != "" {
				writer.WriteHeader(http.StatusNotImplemented)
			}
		})
		version, err := store.WriteFile(t.Context(), "file", "text/plain", []byte("content"), VersionAbsent)
		if (err == nil) != (etag != "") || version != Version(etag) {
			t.Errorf("WriteFile = %q, %v; expected the version %q, and an error only without one", version, err, etag)
		}
	}
}

func TestDirectoryWriteRequiresTheVersion(t *testing.T) {
	store := directoryStore(t.TempDir())
	for index, expected := range []Version{VersionAbsent, computeVersion([]byte{0}), computeVersion([]byte{0}), VersionAbsent} {
		if _, err := store.WriteFile(t.Context(), "a/b", "", []byte{byte(index)}, expected); (err == nil) != (index < 2) {
			t.Errorf("write %d = %v, expected an error only for an outdated version", index, err)
		}
	}
}
