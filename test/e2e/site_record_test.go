package e2e

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path"
	"path/filepath"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"bitlark.example/bitlark/internal/archive"
	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

const (
	testBucket    = "recordings"
	testAccessKey = "test-access-key"
	testSecretKey = "test-secret-key"
)

// startSeaweedFS returns a client of a real S3 server on loopback, which has testBucket. Everybody may read it.
func startSeaweedFS(t *testing.T, c *testcluster.Cluster) *minio.Client {
	dataDirectory := t.TempDir()
	identities := writeTestFile(t, filepath.Join(dataDirectory, "s3.json"), fmt.Sprintf(`{"identities": [{"name": "anonymous", "actions": ["Read"]},
		{"name": "test", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin", "Read", "Write", "List"]}]}`, testAccessKey, testSecretKey))
	arguments := []string{"server", "-dir=" + dataDirectory, "-ip=127.0.0.1", "-master.telemetry=false", "-master.peers=none", "-master.volumeSizeLimitMB=64",
		"-volume.max=32", "-volume.minFreeSpace=0", "-s3", "-s3.config=" + identities, "-s3.port.iceberg=0"}
	var address string
	for _, service := range []string{"master", "volume", "filer", "s3"} {
		for _, flag := range []string{"port.grpc", "port"} {
			address = c.AllocateAddress()
			_, port, _ := net.SplitHostPort(address)
			arguments = append(arguments, fmt.Sprintf("-%s.%s=%s", service, flag, port))
		}
	}
	startExternalProgram(t, cmp.Or(os.Getenv("BITLARK_TEST_SEAWEEDFS"), "weed"), arguments...)
	s3, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(testAccessKey, testSecretKey, ""), Region: "us-east-1"})
	requireNoError(t, err)
	testwait.WaitUntil(t, progressTimeout, func() error { return s3.MakeBucket(t.Context(), testBucket, minio.MakeBucketOptions{}) })
	return s3
}

// waitForRecording waits until the newest recording of the archive at root has segmentCount segments.
func waitForRecording(t *testing.T, s3 *minio.Client, root string, segmentCount int) {
	t.Helper()
	listURIs := func(name string) []string {
		object, err := s3.GetObject(t.Context(), testBucket, path.Join(root, name), minio.GetObjectOptions{})
		requireNoError(t, err)
		defer object.Close()
		playlist, _ := io.ReadAll(object) // A missing playlist has no URI.
		return listPlaylistURIs(string(playlist))
	}
	testwait.WaitUntil(t, progressTimeout, func() error {
		if uris := listURIs(strings.Join(listURIs("index.m3u8"), "")); len(uris) != segmentCount {
			return fmt.Errorf("the recording of %s has the segments %q, expected %d", root, uris, segmentCount)
		}
		return nil
	})
}

// checkConditionalWrites requires that s3 applies the conditions and reports absence as the recorder expects.
func checkConditionalWrites(t *testing.T, s3 *minio.Client) {
	store := archive.NewBucketStore(s3, testBucket, "conditions")
	if _, _, err := store.ReadFile(t.Context(), "file"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("ReadFile = %v, expected %v", err, fs.ErrNotExist)
	}
	first, err := store.WriteFile(t.Context(), "file", "text/plain", []byte("first"), archive.VersionAbsent)
	requireNoError(t, err)
	second, err := store.WriteFile(t.Context(), "file", "text/plain", []byte("second"), first)
	requireNoError(t, err)
	for _, outdated := range []archive.Version{archive.VersionAbsent, first} {
		if _, err := store.WriteFile(t.Context(), "file", "text/plain", []byte("late"), outdated); err == nil {
			t.Errorf("a write for the version %q has succeeded, expected 412", outdated)
		}
	}
	if content, version, err := store.ReadFile(t.Context(), "file"); string(content) != "second" || version != second {
		t.Errorf("ReadFile = %q, %q, %v; expected the second write, with the version %q", content, version, err, second)
	}
}

func TestRecordingInS3HasEveryFrameAfterKillsOfTheRecorderAndTheOwner(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Regions: 1, ServersPerRegion: 3})
	s3 := startSeaweedFS(t, c)
	checkConditionalWrites(t, s3)
	startRecorder := func() (killRecorder func()) {
		command := c.NewCommand("record", "show", "--to=s3://"+testBucket+"/site", "--s3-endpoint="+s3.EndpointURL().String(), "--s3-region=us-east-1")
		command.Env, command.Stderr = append(command.Environ(), "AWS_ACCESS_KEY_ID="+testAccessKey, "AWS_SECRET_ACCESS_KEY="+testSecretKey, "AWS_SESSION_TOKEN="), t.Output()
		requireNoError(t, command.Start())
		killRecorder = func() { _, _ = command.Process.Kill(), command.Wait() } // The errors only report the kill.
		t.Cleanup(killRecorder)
		return killRecorder
	}
	segments, frames := encodeSegments(t, 12, media.ContentTypeMPEGTS)
	publisher := newTestPublisher(t, c, "show", c.CreateKey("show"))
	killRecorder := startRecorder()
	publishSegments(t, publisher, segments[:3])
	waitForRecording(t, s3, "site/show", 3)
	publishSegments(t, publisher, segments[3:5])
	killRecorder()
	publishSegments(t, publisher, segments[5:8])
	c.KillNode(c.GetStream("show").Owner)
	startRecorder()
	publishSegments(t, publisher, segments[8:])
	waitForRecording(t, s3, "site/show", len(segments))
	checkFrames(t, s3.EndpointURL().JoinPath(testBucket, "site/show/index.m3u8").String(), frames)
}
