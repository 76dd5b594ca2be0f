package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/user"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"bitlark.example/bitlark/internal/media/mediatest"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/testkit/testwait"
)

// startProxy runs the settings of deploy/ for name in front of c, as docs/operate/proxies.md describes,
// with the certificate in certificateDirectory. One of its three directory nodes is down.
func startProxy(t *testing.T, c *testcluster.Cluster, name, certificateDirectory string) (proxyURL string) {
	t.Helper()
	proxyURL, _ = startProxyProcess(t, c, name, certificateDirectory)
	return proxyURL
}

// startProxyProcess is startProxy that also returns the process, whose output is the proxy's log.
func startProxyProcess(t *testing.T, c *testcluster.Cluster, name, certificateDirectory string) (proxyURL string, process *externalProgram) {
	t.Helper()
	directory, address := t.TempDir(), c.AllocateAddress()
	scheme, nodeAddress, _ := strings.Cut(c.DirectoryURLs[0], "://")
	replacements := []string{
		"HOST_A:8080", nodeAddress, "HOST_B:8080", c.AllocateAddress(), "HOST_C:8080", nodeAddress, "PUBLIC_NAME", "localhost",
		"listen 443", "listen " + address, "bind :443", "bind " + address,
		"/etc/bitlark/proxy.crt", filepath.Join(directory, "proxy.crt"), "/etc/ssl/certs/ca-certificates.crt", filepath.Join(certificateDirectory, "ca.crt"),
	}
	if scheme == "http" {
		replacements = append(replacements, "proxy_pass https", "proxy_pass http", "check ssl", "check")
	}
	account, err := user.Current()
	if err = errors.Join(err,
		os.Symlink(filepath.Join(certificateDirectory, "public.crt"), filepath.Join(directory, "proxy.crt")),
		os.Symlink(filepath.Join(certificateDirectory, "public.key"), filepath.Join(directory, "proxy.crt.key"))); err != nil {
		t.Fatal(err)
	}
	replacer, settingsPath := strings.NewReplacer(replacements...), filepath.Join(directory, "settings")
	if name == "haproxy" {
		process = startExternalProgram(t, name, "-n", "100", "-f", writeTestFile(t, settingsPath, replacer.Replace(readRepositoryFile(t, "deploy/haproxy.cfg"))))
	} else {
		settings := "daemon off; error_log stderr; user " + account.Username + "; pid nginx.pid; events {} http {\n"
		for _, module := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
			settings += module + "_temp_path " + module + ";\n"
		}
		settings += replacer.Replace(readRepositoryFile(t, "deploy/nginx.conf")) + "}\n"
		process = startExternalProgram(t, name, "-e", "stderr", "-p", directory, "-c", writeTestFile(t, settingsPath, settings))
	}
	testwait.WaitUntil(t, progressTimeout, func() error {
		_, _, err := sendRequest(context.Background(), http.MethodGet, "https://"+address+"/healthz", "", nil)
		return err
	})
	return "https://" + address, process
}

// waitForSegments returns the concatenated segments 1 to count of stream.
func waitForSegments(t *testing.T, baseURL, stream string, count int) (bodies []byte) {
	t.Helper()
	for number := 1; number <= count; number++ {
		testwait.WaitUntil(t, progressTimeout, func() error {
			response, body := fetchURL(t, fmt.Sprintf("%s/v1/streams/%s/segments/%d", baseURL, stream, number))
			if response.StatusCode != http.StatusOK {
				return fmt.Errorf("segment %d of stream %s: %s", number, stream, body)
			}
			bodies = append(bodies, body...)
			return nil
		})
	}
	return bodies
}

func TestProxySettingsCarryEveryFrame(t *testing.T) {
	const segmentCount, watchedFrameCount = 5, 4 * mediatest.FrameRate
	// Segments of 1.25 MB exceed nginx's default size limit, and do not fit into a new socket's window.
	source := mediatest.RunFFmpeg(t, nil, append(mediatest.BuildEncoderArguments(2*segmentCount, false),
		strings.Fields("-b:v 5M -maxrate 5M -bufsize 1M -x264-params nal-hrd=cbr -f mpegts -")...)...)
	sourcePath, sourceFrames := writeTestFile(t, filepath.Join(t.TempDir(), "source.ts"), string(source)), mediatest.DecodeFrames(t, source)
	encrypted := testcluster.Start(t, testcluster.Options{Regions: 1, TLS: true})
	for scheme, c := range map[string]*testcluster.Cluster{"https": encrypted, "http": testcluster.Start(t, testcluster.Options{Regions: 1})} {
		for _, name := range []string{"nginx", "haproxy"} {
			t.Run(name+" to "+scheme, func(t *testing.T) {
				proxyURL := startProxy(t, c, name, filepath.Dir(encrypted.CAFile))
				startExternalProgram(t, "ffmpeg", slices.Concat([]string{"-v", "warning", "-nostdin", "-readrate", "4", "-i", sourcePath},
					strings.Fields("-c copy -f hls -hls_flags omit_endlist -method PUT"), []string{proxyURL + "/ingest/" + name + "/" + c.CreateKey(name) + "/1/index.m3u8"})...)
				checkConsecutiveFrames(t, mediatest.DecodeFrames(t, waitForSegments(t, proxyURL, name, segmentCount)), sourceFrames, len(sourceFrames))
				watched := mediatest.RunFFmpeg(t, nil, "-v", "error", "-analyzeduration", "1M", "-i", proxyURL+"/hls/"+name+"/index.m3u8",
					"-map", "0:v", "-frames:v", fmt.Sprint(watchedFrameCount), "-vsync", "passthrough", "-f", "framecrc", "-")
				checkConsecutiveFrames(t, mediatest.ParseFrameChecksums(watched), sourceFrames, watchedFrameCount)

				stream := name + "-publish"
				arguments := []string{"publish", stream, "--url=" + proxyURL, "--key=" + c.CreateKey(stream)}
				untrusting := startExternalProgram(t, testcluster.GetBinaryPath("bitlark"), append(arguments, "--demo")...)
				testwait.WaitUntil(t, progressTimeout, func() error {
					if output := untrusting.readOutput(); !strings.Contains(output, "unknown authority") {
						return fmt.Errorf("output of publish without the authority = %q, expected a certificate error", output)
					}
					return nil
				})
				input := mediatest.RunFFmpeg(t, source, strings.Fields("-v error -i - -t 3 -c:v copy -c:a eac3 -f mpegts -")...)
				publisher := c.NewCommand(append(arguments, "--ca-file="+encrypted.CAFile)...)
				publisher.Stdin = bytes.NewReader(input)
				if output, err := publisher.CombinedOutput(); err != nil || !bytes.HasSuffix(output, []byte("2 segments saved, 0 dropped\n")) {
					t.Fatalf("publish: %v\n%s", err, output)
				}
				listPackets := strings.Fields("-v error -i - -map 0 -c copy -f framecrc -")
				if !bytes.Equal(mediatest.RunFFmpeg(t, waitForSegments(t, proxyURL, stream, 2), listPackets...), mediatest.RunFFmpeg(t, input, listPackets...)) {
					t.Error("the audio and video packets of the saved segments differ from those of the input")
				}
			})
		}
	}
}

func TestVariableFrameRateIsOneBroadcast(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	streams := map[string]string{"audio": "", "silent": "-an -bf 0", "mp4": "-an -hls_segment_type fmp4"}
	for stream, options := range streams {
		startHLSEncoder(t, c.DirectoryURLs[0], stream, c.CreateKey(stream),
			strings.Fields("-vf select='lt(mod(t,2),0.5)' -fps_mode vfr -force_key_frames expr:gte(t,n_forced*2) "+options)...)
	}
	for stream := range streams {
		waitForSegments(t, c.DirectoryURLs[0], stream, 3)
		_, entry := fetchURL(t, c.DirectoryURLs[0]+"/hls/"+stream+"/rewind.m3u8")
		_, playlist := fetchURL(t, listPlaylistURIs(entry)[0])
		if count := strings.Count(playlist, "#EXTINF:2.000,"); count < 3 || count != len(listPlaylistURIs(playlist)) || strings.Contains(playlist, "#EXT-X-DISCONTINUITY\n") {
			t.Errorf("playlist of stream %s:\n%s\nexpected only segments of 2 s, without a discontinuity", stream, playlist)
		}
	}
}

func TestDirectoryNodeLogsATruncatedUpload(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Regions: 1})
	key := c.CreateKey("show")
	body := io.MultiReader(bytes.NewReader(make([]byte, 100_000)), iotest.ErrReader(io.ErrClosedPipe))
	if response, err := http.Post(c.DirectoryURLs[0]+"/ingest/show/"+key+"/1/index0.ts", "video/mp2t", body); err == nil {
		response.Body.Close()
	}
	testwait.WaitUntil(t, progressTimeout, func() error {
		if log := c.ReadLog("directory-0-0"); !strings.Contains(log, "the body is truncated") || strings.Contains(log, key) {
			return fmt.Errorf("log = %q, expected the truncation without the key", log)
		}
		return nil
	})
}
