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

	"golang.org/x/sync/errgroup"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/devcluster"
	"bitlark.example/bitlark/internal/segment"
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
				measureIngestLoad(b, streamCount, 0, segment.Renditions{})
			}
		})
	}
}

// BenchmarkIngestParts is BenchmarkIngestLoad with 100 streams, whose segments are whole or have 4, 8 or 10 parts.
func BenchmarkIngestParts(b *testing.B) {
	for _, partCount := range []int{0, 4, 5, 8, 10} {
		b.Run(fmt.Sprintf("parts=%d", partCount), func(b *testing.B) {
			for b.Loop() {
				measureIngestLoad(b, 100, partCount, segment.Renditions{})
			}
		})
	}
}

// BenchmarkIngestRenditions is BenchmarkIngestParts with 4 parts, whose 6 Mbit/s are divided among 3 or 8 renditions.
func BenchmarkIngestRenditions(b *testing.B) {
	for _, renditionCount := range []int{3, segment.MaxRenditionCount} {
		var declared []segment.Rendition
		for index := range renditionCount {
			declared = append(declared, segment.Rendition{Name: fmt.Sprint("r", index), BitrateBps: 6_000_000 / int64(renditionCount)})
		}
		renditions, _ := segment.NewRenditions(declared) // The list is valid.
		b.Run(fmt.Sprintf("renditions=%d", renditionCount), func(b *testing.B) {
			for b.Loop() {
				measureIngestLoad(b, 100, 4, renditions)
			}
		})
	}
}

// measureIngestLoad uploads whole segments if partCount is 0.
func measureIngestLoad(b *testing.B, streamCount, partCount int, renditions segment.Renditions) {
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
	uploadCount, renditionCount := max(partCount, 1), max(renditions.GetCount(), 1)
	payload := make([]byte, ingestSegmentBytes/uploadCount/renditionCount)
	rand.Read(payload)

	var latencies eventLog[time.Duration]
	var publishers sync.WaitGroup
	var attemptCount atomic.Int64
	startedAt, startCPUSeconds := time.Now(), sumMetric("process_cpu_seconds_total")
	for publisherIndex := range streamCount * renditionCount {
		streamIndex, rendition := publisherIndex/renditionCount, segment.RenditionRef{Renditions: renditions, RenditionIndex: publisherIndex % renditionCount}
		publishers.Go(func() {
			httpClient := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: api.MaxPartsInFlight}}
			defer httpClient.CloseIdleConnections()
			var uploads errgroup.Group
			if uploads.SetLimit(1); partCount > 0 {
				uploads.SetLimit(api.MaxPartsInFlight)
			}
			for sequence := range ingestSegmentCount * uploadCount {
				scheduledAt := startedAt.Add(ingestSegmentInterval*time.Duration(streamIndex)/time.Duration(streamCount) + ingestSegmentInterval*time.Duration(sequence)/time.Duration(uploadCount))
				time.Sleep(time.Until(scheduledAt))
				uploads.Go(func() error {
					err := errIngestUnavailable
					for ; errors.Is(err, errIngestUnavailable) && time.Since(startedAt) < ingestLoadTimeout; attemptCount.Add(1) {
						err = uploadIngestPayload(httpClient, servers[streamIndex%len(servers)], streamIndex, keys[streamIndex], rendition, sequence, partCount, payload)
					}
					latencies.appendEvent(time.Since(scheduledAt))
					return err
				})
			}
			if err := uploads.Wait(); err != nil {
				b.Error(err)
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
	for unit, name := range map[string]string{"syncs/s": "bitlark_segmentlog_commit_seconds_count", "writes/s": "bitlark_segmentlog_appended_entries_total"} {
		b.ReportMetric(sumMetric(name)/time.Since(startedAt).Seconds()/serverCount, unit)
	}
	b.ReportMetric(sumMetric("process_resident_memory_bytes")/serverCount/1e6, "MB/server")
	b.ReportMetric(sumMetric("bitlark_ingest_epochs_total")-float64(streamCount), "takeovers")
	b.ReportMetric(float64(int(attemptCount.Load())-len(sorted)), "retries")
	b.ReportMetric(0, "ns/op")
}

// uploadIngestPayload uploads payload with a unique prefix, and checks the number that it gets. sequence counts the uploads of the stream.
func uploadIngestPayload(httpClient *http.Client, server devcluster.Node, streamIndex int, key string, rendition segment.RenditionRef, sequence, partCount int, payload []byte) error {
	index := sequence / max(partCount, 1)
	prefix := binary.BigEndian.AppendUint64(nil, uint64(streamIndex<<32+sequence))
	url := fmt.Sprintf("%s/v1/streams/stream-%d/broadcasts/a/segments/%d", server.URL, streamIndex, index)
	request, err := http.NewRequest(http.MethodPut, url, io.MultiReader(bytes.NewReader(prefix), bytes.NewReader(payload[len(prefix):])))
	if err != nil {
		return err
	}
	if partCount > 0 {
		request.URL.Path += fmt.Sprint("/parts/", sequence%partCount)
		request.Header.Set(api.HeaderDuration, fmt.Sprint(ingestSegmentInterval.Seconds()/float64(partCount)))
		request.Header.Set(api.HeaderLastPart, fmt.Sprint(sequence%partCount == partCount-1))
	}
	if name := rendition.GetRenditionName(); name != "" {
		request.URL.RawQuery = api.QueryRendition + "=" + name
		request.Header.Set(api.HeaderRenditions, rendition.Renditions.String())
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
