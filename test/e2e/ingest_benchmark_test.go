package e2e

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/devcluster"
	"bitlark.example/bitlark/internal/testkit/testcluster"
	"bitlark.example/bitlark/internal/timing"
)

const (
	ingestSegmentBytes    = 1_500_000
	ingestSegmentInterval = 2 * time.Second
	ingestSegmentCount    = 15
	ingestLoadTimeout     = 3 * time.Minute
)

var errIngestUnavailable = errors.New("upload got status 503")

// BenchmarkIngestLoad publishes streams of 6 Mbit/s to two servers for 30 s, so each server writes
// every stream. Latency counts from the scheduled start of an upload, and includes sending it.
// Run it with -benchtime 1x. Both servers share the disk of TMPDIR, which gets 750 MB/s from 500
// streams, and 45 GB in all from 1,000.
func BenchmarkIngestLoad(b *testing.B) {
	for _, streamCount := range []int{100, 500, 1000} {
		b.Run(fmt.Sprintf("streams=%d", streamCount), func(b *testing.B) {
			for b.Loop() {
				measureIngestLoad(b, streamCount)
			}
		})
	}
}

func measureIngestLoad(b *testing.B, streamCount int) {
	c := testcluster.Start(b, testcluster.Options{ServersPerRegion: 1})
	defer c.StopCluster()
	servers := c.ListNodes(cluster.RoleServer, cluster.AllRegions)
	sumMetric := func(name string) (sum float64) {
		for _, server := range servers {
			sum += readNodeMetric(b, server, name)
		}
		return sum
	}
	keys := make([]string, streamCount)
	for index := range keys {
		keys[index] = c.CreateKey(fmt.Sprintf("stream-%d", index))
	}
	payload := make([]byte, ingestSegmentBytes)
	rand.Read(payload)

	var latencies eventLog[time.Duration]
	var publishers sync.WaitGroup
	var attemptCount atomic.Int64
	startedAt, startCPUSeconds := time.Now(), sumMetric("process_cpu_seconds_total")
	for streamIndex, key := range keys {
		publishers.Go(func() {
			httpClient := &http.Client{Transport: &http.Transport{}}
			defer httpClient.CloseIdleConnections()
			scheduledAt := startedAt.Add(ingestSegmentInterval * time.Duration(streamIndex) / time.Duration(streamCount))
			for index := range ingestSegmentCount {
				time.Sleep(time.Until(scheduledAt))
				err := errIngestUnavailable
				for ; errors.Is(err, errIngestUnavailable) && time.Since(startedAt) < ingestLoadTimeout; attemptCount.Add(1) {
					err = uploadIngestSegment(httpClient, servers[streamIndex%len(servers)], streamIndex, key, index, payload)
				}
				if err != nil {
					b.Error(err)
					return
				}
				latencies.appendEvent(time.Since(scheduledAt))
				scheduledAt = scheduledAt.Add(ingestSegmentInterval)
			}
		})
	}
	publishers.Wait()
	if b.Failed() {
		return
	}
	cpuSeconds, serverCount := sumMetric("process_cpu_seconds_total")-startCPUSeconds, float64(len(servers))
	sorted := slices.Sorted(slices.Values(latencies.listEvents()))
	b.ReportMetric(timing.GetQuantile(sorted, 0.5).Seconds()*1000, "p50-ms")
	b.ReportMetric(timing.GetQuantile(sorted, 0.99).Seconds()*1000, "p99-ms")
	b.ReportMetric(cpuSeconds/time.Since(startedAt).Seconds()/serverCount, "cores/server")
	b.ReportMetric(sumMetric("process_resident_memory_bytes")/serverCount/1e6, "MB/server")
	b.ReportMetric(sumMetric("bitlark_ingest_epochs_total")-float64(streamCount), "takeovers")
	b.ReportMetric(float64(int(attemptCount.Load())-len(sorted)), "retries")
	b.ReportMetric(0, "ns/op")
}

// uploadIngestSegment uploads payload with a unique prefix, and checks the number that it gets.
func uploadIngestSegment(httpClient *http.Client, server devcluster.Node, streamIndex int, key string, index int, payload []byte) error {
	prefix := binary.BigEndian.AppendUint64(nil, uint64(streamIndex*ingestSegmentCount+index))
	url := fmt.Sprintf("%s/v1/streams/stream-%d/broadcasts/a/segments/%d", server.URL, streamIndex, index)
	request, err := http.NewRequest(http.MethodPut, url, io.MultiReader(bytes.NewReader(prefix), bytes.NewReader(payload[len(prefix):])))
	if err != nil {
		return err
	}
	request.ContentLength = int64(len(payload))
	request.Header.Set("Authorization", "Bearer "+key)
	request.Header.Set(api.HeaderBitrate, "6000000")
	response, err := httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	if response.StatusCode == http.StatusServiceUnavailable {
		time.Sleep(time.Second) // The value of Retry-After.
		return errIngestUnavailable
	}
	if !bytes.Contains(body, fmt.Appendf(nil, `"number":%d,`, index+1)) {
		return fmt.Errorf("PUT %s = %d %s, expected number %d", url, response.StatusCode, body, index+1)
	}
	return nil
}
