package e2e

import (
	"context"
	"flag"
	"fmt"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bluenviron/gortmplib"
	gosrt "github.com/datarhei/gosrt"
	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"bitlark.example/bitlark/internal/devcluster"
	"bitlark.example/bitlark/internal/host/subprocess"
	"bitlark.example/bitlark/internal/media/mediatest"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/timing"
)

var ingressStreamCount = flag.Int("ingress-streams", 500, "Streams of 6 Mbit/s in BenchmarkIngress.")

const (
	loadWarmUp      = 12 * time.Second
	loadMeasurement = 10 * time.Second
	loadDuration    = loadWarmUp + loadMeasurement + 4*time.Second
)

// timedWrite is the part of an encoder's output that is due at offset.
type timedWrite struct {
	offset time.Duration
	data   []byte
}

// BenchmarkIngress measures one ingress in front of a real cluster, and mediamtx from PATH while it cuts HLS segments.
func BenchmarkIngress(b *testing.B) {
	for _, protocol := range []string{"rtmp", "srt"} {
		for _, product := range []string{"bitlark", "mediamtx"} {
			b.Run(protocol+"/"+product, func(b *testing.B) {
				c := testcluster.Start(b, testcluster.Options{Regions: 1, ServersPerRegion: 2 + *ingressStreamCount/100, Ingress: true})
				target, baseURLs, metric := c.GetNode("ingress-0-0"), map[string]string{"rtmp": c.RTMPURLs[0], "srt": c.SRTURLs[0]}, "bitlark_ingress_saved_bytes_total"
				if product == "mediamtx" {
					target, metric = startMediaMTX(b, c, baseURLs), "paths_bytes_received"
				}
				writes := encodeLoad(b, protocol)
				ctx, cancel := context.WithCancel(b.Context())
				defer cancel()
				group, ctx := errgroup.WithContext(ctx)
				streams := make([]ingressStream, *ingressStreamCount)
				for index := range streams { // This takes many seconds, so no stream may start yet.
					streams[index].name = fmt.Sprint("load-", index)
					streams[index].key = c.CreateKey(streams[index].name)
				}
				for index, stream := range streams {
					group.Go(func() error {
						timing.SleepFor(ctx, 2*time.Second*time.Duration(index)/time.Duration(*ingressStreamCount))
						return sendLoad(ctx, stream.buildURL(baseURLs[protocol]), writes)
					})
				}
				measureIngress(b, target, metric)
				cancel()
				if err := group.Wait(); err != nil {
					b.Fatal(err)
				}
			})
		}
	}
}

// startMediaMTX replaces the values of baseURLs.
func startMediaMTX(b *testing.B, c *testcluster.Cluster, baseURLs map[string]string) devcluster.Node {
	rtmp, srt, metrics, path := c.AllocateAddress(), c.AllocateAddress(), c.AllocateAddress(), filepath.Join(b.TempDir(), "mediamtx.yml")
	baseURLs["rtmp"], baseURLs["srt"] = "rtmp://"+rtmp+"/live", "srt://"+srt
	settings := fmt.Appendf(nil, "{rtsp: false, webrtc: false, rtmpAddress: %q, srtAddress: %q, metrics: true, metricsAddress: %q, hlsAddress: %q, "+
		"hlsAlwaysRemux: true, hlsVariant: mpegts, hlsSegmentCount: 3, paths: {all_others: {}}}", rtmp, srt, metrics, c.AllocateAddress())
	if err := os.WriteFile(path, settings, 0o600); err != nil {
		b.Fatal(err)
	}
	process, err := subprocess.StartProcess([]string{mediatest.RequireProgram(b, "mediamtx"), path}, path+".log")
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { subprocess.StopProcesses(time.Second, process) })
	time.Sleep(time.Second) // MediaMTX has no health check.
	return devcluster.Node{PID: process.Pid, URL: "http://" + metrics}
}

func measureIngress(b *testing.B, target devcluster.Node, byteMetric string) {
	process, err := procfs.NewProc(target.PID)
	time.Sleep(loadWarmUp)
	before, _ := process.Stat() // NewStatus reports the exit of the process.
	initialBytes, start := readNodeMetric(b, target, byteMetric), time.Now()
	time.Sleep(loadMeasurement)
	after, _ := process.Stat()
	finalBytes, streamSeconds := readNodeMetric(b, target, byteMetric), time.Since(start).Seconds()*float64(*ingressStreamCount)
	status, statusError := process.NewStatus()
	if err != nil || statusError != nil {
		b.Fatal(err, statusError)
	}
	b.ReportMetric(100*(after.CPUTime()-before.CPUTime())/streamSeconds, "%core/stream")
	b.ReportMetric(float64(status.VmHWM)/1e6/float64(*ingressStreamCount), "peak-MB/stream")
	b.ReportMetric(8*(finalBytes-initialBytes)/1e6/streamSeconds, "Mbit/s/stream") // Under 6 means loss or overload.
}

func encodeLoad(b *testing.B, protocol string) (writes []timedWrite) {
	const frameRate, chunkSize, tagHeaderSize = 30, 4096, 11
	file := mediatest.RunFFmpeg(b, nil, strings.Fields(fmt.Sprintf("-v error -f lavfi -i testsrc2=size=320x180:rate=%d,noise=alls=60:allf=t -f lavfi -i anoisesrc -t %v -c:v libx264 "+
		"-preset ultrafast -g 60 -b:v 5840k -minrate 5840k -maxrate 5840k -bufsize 600k -nal-hrd cbr -c:a aac -b:a 160k -f %s -",
		frameRate, loadDuration.Seconds(), map[string]string{"rtmp": "flv -flvflags no_duration_filesize", "srt": "mpegts"}[protocol]))...)
	if protocol == "srt" {
		for data := range slices.Chunk(file, 20*1316) {
			writes = append(writes, timedWrite{loadDuration * time.Duration(len(writes)*20*1316) / time.Duration(len(file)), data})
		}
		return writes
	}
	writes = []timedWrite{{0, []byte{2, 0, 0, 0, 0, 0, 4, 1, 0, 0, 0, 0, 0, 0, chunkSize >> 8, 0}}} // Set Chunk Size, as OBS sends it.
	for tags := file[13:]; len(tags) > 0; {
		size, milliseconds := int(tags[1])<<16|int(tags[2])<<8|int(tags[3]), int(tags[5])<<8|int(tags[6])
		data := slices.Concat([]byte{6}, tags[4:7], tags[1:4], []byte{tags[0], 1, 0, 0, 0})
		for chunk := range slices.Chunk(tags[tagHeaderSize:][:size], chunkSize) {
			data = append(append(data, chunk...), 0xC6)
		}
		writes, tags = append(writes, timedWrite{time.Duration(milliseconds) * time.Millisecond, data[:len(data)-1]}), tags[tagHeaderSize+size+4:]
	}
	return writes
}

func sendLoad(ctx context.Context, target string, writes []timedWrite) error {
	parsed, err := url.Parse(target)
	if err != nil {
		return err
	}
	var socket io.WriteCloser
	if encoder := (&gortmplib.Client{URL: parsed, Publish: true}); parsed.Scheme == "srt" {
		settings := gosrt.DefaultConfig()
		settings.StreamId, settings.PayloadSize, settings.Latency = "#!::m=publish,r="+parsed.Query().Get("streamid"), 1316, time.Second/2
		for range 3 { // Unlike libsrt, gosrt does not repeat a lost handshake.
			if socket, err = gosrt.Dial("srt", parsed.Host, settings); err == nil {
				break
			}
		}
	} else if parsed.Path, parsed.Fragment = "/live", filepath.Base(parsed.Path); encoder.Initialize(ctx) == nil {
		socket = encoder.NetConn()
	} else {
		err = fmt.Errorf("%s refuses an RTMP broadcast", parsed.Host)
	}
	if err != nil {
		return err
	}
	defer socket.Close()
	for start := time.Now(); err == nil && len(writes) > 0 && timing.SleepFor(ctx, writes[0].offset-time.Since(start)); writes = writes[1:] {
		_, err = socket.Write(writes[0].data)
	}
	return err
}
