package nodebench

import (
	"context"
	"embed"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"text/template"
	"time"

	"bitlark.example/bitlark/internal/lab/nodebench/load"
)

//go:embed configs
var configTemplates embed.FS

// mediaStartDelay lets MediaMTX cut its first segments.
const mediaStartDelay = 8 * time.Second

// encodeScript writes 10 s of noise at a constant 6 Mbit/s, with a key frame every 2 s.
const encodeScript = `ffmpeg -v error -f lavfi -i 'nullsrc=s=320x180:r=25,geq=random(1)*255:128:128' -t 10 -c:v libx264 \
-preset ultrafast -g 50 -b:v 5800k -minrate 5800k -maxrate 5800k -bufsize 2M -x264-params nal-hrd=cbr "$1"`

// runPeer measures a server other than Bitlark. Those that cache get their files from an origin
// in this process, once.
func (t *trial) runPeer(ctx context.Context, kind string) error {
	if err := t.writeStaticFiles(); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	origin := &http.Server{Handler: http.FileServer(http.Dir(t.directory))}
	go func() { _ = origin.Serve(listener) }() // It returns on Close.
	defer origin.Close()

	configPath := filepath.Join(t.directory, kind+".conf")
	argv, isKnown := map[string][]string{
		"nginx":   {t.executable, "-e", "stderr", "-c", configPath},
		"haproxy": {t.executable, "-db", "-f", configPath},
		"varnish": {
			t.executable, "-F", "-a", serverAddress, "-f", configPath, "-n", filepath.Join(t.directory, "varnish"), "-s", "malloc,1g",
			"-p", "thread_pool_min=800", "-p", "timeout_idle=60",
		},
		"mediamtx": {t.executable, configPath},
	}[kind]
	if !isKnown {
		return fmt.Errorf("server kind is %q, expected bitlark, nginx, varnish, haproxy or mediamtx", kind)
	}
	if err := t.writeConfig(configPath, listener.Addr().String()); err != nil {
		return err
	}
	if err := t.startMeasured(ctx, argv); err != nil {
		return err
	}
	switch t.Protocol {
	case load.ProtocolHLS:
		t.PathFormat = "/%s/index.m3u8"
	case load.ProtocolLookup:
		t.PathFormat = "/lookup/%s"
	default:
		t.Protocol, t.PathFormat = load.ProtocolFetch, "/%s/segment.ts"
	}
	if kind == "mediamtx" {
		if err := t.publishMedia(ctx); err != nil {
			return err
		}
	}
	return t.applyLoad(ctx)
}

func (t *trial) writeStaticFiles() error {
	playlist := "#EXTM3U\n#EXT-X-TARGETDURATION:2\n" + strings.Repeat("#EXTINF:2.000,\nsegment.ts\n", 15)
	for index := range t.StreamCount {
		directory := filepath.Join(t.directory, load.FormatStreamName(index))
		if err := errors.Join(
			os.Mkdir(directory, 0o755),
			os.WriteFile(filepath.Join(directory, "segment.ts"), load.NewBody(index, t.SegmentBytes), 0o644),
			os.WriteFile(filepath.Join(directory, "index.m3u8"), []byte(playlist), 0o644),
		); err != nil {
			return err
		}
	}
	return nil
}

func (t *trial) writeConfig(path, originAddress string) error {
	configTemplate, err := template.ParseFS(configTemplates, "configs/"+filepath.Base(path))
	if err != nil {
		return err
	}
	var config strings.Builder
	if err := configTemplate.Execute(&config, map[string]any{
		"Address": serverAddress, "Origin": originAddress, "Directory": t.directory,
		"CoreCount": t.coreCount, "TLS": t.TLS, "Certificate": t.certificate,
	}); err != nil {
		return err
	}
	// HAProxy looks for the key under this name.
	return errors.Join(os.WriteFile(path, []byte(config.String()), 0o644), os.Symlink(t.certificate.Key, t.certificate.Certificate+".key"))
}

// publishMedia sends real video to MediaMTX, which cannot serve opaque segments.
func (t *trial) publishMedia(ctx context.Context) error {
	videoPath := filepath.Join(t.directory, "video.flv")
	if err := runScript(ctx, encodeScript, videoPath); err != nil {
		return fmt.Errorf("encode video: %w", err)
	}
	t.SegmentBytes = 0
	if _, err := t.startProcess("ffmpeg", []string{
		"ffmpeg", "-v", "error", "-nostdin", "-re", "-stream_loop", "-1", "-i", videoPath, "-c", "copy",
		"-f", "flv", "rtmp://127.0.0.1:1935/" + load.FormatStreamName(0),
	}); err != nil {
		return err
	}
	time.Sleep(mediaStartDelay)
	return nil
}
