package admin

import (
	"errors"
	"net/http"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/transport/peer/peertest"
	"bitlark.example/bitlark/internal/usage"
)

// countRequests counts the internal requests that reach the node id from now on.
func (f *fakeFleet) countRequests(id string) *atomic.Int64 {
	count, next := new(atomic.Int64), f.handlers[id]
	f.handlers[id] = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		count.Add(1)
		next.ServeHTTP(writer, request)
	})
	return count
}

func (f *fakeFleet) getRankedPage(t testing.TB, after string, limit int) client.StreamPage {
	t.Helper()
	page, err := f.admin.ListStreamsByViewers(t.Context(), after, limit)
	if err != nil {
		t.Fatal(err)
	}
	return page
}

// changingDirectory adds viewers to, and ends, one stream each.
type changingDirectory struct {
	Directory
	raidedStream, endedStream atomic.Value
}

func (d *changingDirectory) CountViewers(includesAll bool, names []string) map[string]int {
	counts := d.Directory.CountViewers(includesAll, names)
	if stream, isSet := d.raidedStream.Load().(string); isSet {
		counts[stream] += 1e6
	}
	return counts
}

func (d *changingDirectory) GetLocation(stream string) cluster.StreamLocation {
	return cluster.StreamLocation{Live: d.endedStream.Load() != stream, StartedAtMillis: 1500}
}

func TestPagesByViewersKeepTheirOrderWhileCountsChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFakeFleet(t, 28, 250)
		directory := &changingDirectory{Directory: f.entry.options.Directory}
		f.entry.options.Directory = directory
		allNames := f.names // Each ranking writes that field.
		peertest.StartService(t, f.entry.RunRanking)
		first := f.getRankedPage(t, "", 100)
		raided, ended := allNames[240], allNames[150]
		directory.raidedStream.Store(raided)
		directory.endedStream.Store(ended)
		streams := first.Streams
		for page := first; page.Next != ""; streams = append(streams, page.Streams...) {
			time.Sleep(5 * time.Second)
			page = f.getRankedPage(t, page.Next, 100)
		}
		var names []string
		for index, stream := range streams {
			names = append(names, stream.Name)
			if expected := 1000 / (slices.Index(allNames, stream.Name) + 1); stream.ViewerCount != expected || index > 0 && expected > streams[index-1].ViewerCount ||
				!stream.StartedAt.Equal(time.UnixMilli(1500)) || stream.BitrateBps == 0 {
				t.Fatalf("element %d = %+v, expected %d viewers in descending order, a start and a bitrate", index, stream, expected)
			}
		}
		if slices.Sort(names); len(streams) != 249 || len(slices.Compact(names)) != 249 || slices.Contains(names, ended) {
			t.Errorf("the pages have %d elements, expected each of the 249 live streams once", len(streams))
		}
		if actual := f.getRankedPage(t, "", 1).Streams[0].Name; actual != raided {
			t.Errorf("a new list begins with %q, expected %q", actual, raided)
		}
		time.Sleep(2 * rankingLifetime)
		if actual := f.getRankedPage(t, first.Next, 1).Streams[0]; actual.Name != streams[100].Name {
			t.Errorf("without its ranking, the cursor continues at %+v, expected %+v", actual, streams[100])
		}
	})
}

func TestListByViewersPollsByTimeAndOnlyWhileInUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFakeFleet(t, 14, 20)
		pollCount := f.countRequests("node-20")
		peertest.StartService(t, f.entry.RunRanking)
		for step, expected := range []int64{0, 1} {
			for range 100 * step {
				f.getRankedPage(t, "", 5)
			}
			if synctest.Wait(); pollCount.Load() != expected {
				t.Fatalf("%d polls after %d requests, expected %d", pollCount.Load(), 100*step, expected)
			}
		}
		time.Sleep(rankingIdleTime + time.Second)
		pollCount.Store(0)
		if time.Sleep(time.Hour); pollCount.Load() != 0 {
			t.Errorf("%d polls in an hour without requests, expected none", pollCount.Load())
		}
		if age := time.Since(f.getRankedPage(t, "", 5).CountedAt); age != 0 {
			t.Errorf("the first page after an idle hour is %v old, expected new counts", age)
		}
	})
}

func FuzzParseRankCursor(f *testing.F) {
	for _, seed := range []string{"1f.20.show", "show", "..", "1f.-1.a.b", "1F.020.Show"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if cursor, err := parseRankCursor(text); err == nil && (cursor.String() != text || cursor.name == "") {
			t.Errorf("parseRankCursor(%q) = %v, expected an error or the same cursor", text, cursor)
		}
	})
}

// addMeters gives each server a meter, and counts bytes of the first streamCount streams on at least three servers each.
func (f *fakeFleet) addMeters(t testing.TB, streamCount int) (byteCount int64) {
	var meters []*usage.Meter
	for _, server := range f.roster.ListMembers(cluster.RoleServer, cluster.AllRegions) {
		meter := usage.NewMeter(t.TempDir(), nil)
		meters, f.handlers[string(server.ID)] = append(meters, meter), AddUsageRoute(f.handlers[string(server.ID)], meter)
	}
	for index, stream := range f.names[:streamCount] {
		for replica := range min(3+streamCount/(index+1)/10, len(meters)) {
			meters[(index+replica)%len(meters)].CountBytes(stream, 1e6)
			byteCount += 1e6
		}
	}
	return byteCount
}

func sumBytes(minute client.MinuteUsage) (byteCount int64) {
	for _, row := range minute.Streams {
		byteCount += row.Bytes
	}
	return byteCount
}

func TestUsageSumsAllServersAndNamesMissingOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, start := newFakeFleet(t, 28, 2500), time.Now()
		expected, pollCount := f.addMeters(t, 2500), f.countRequests("node-20")
		for _, step := range []struct {
			delay             time.Duration
			stoppedNodes      []string
			missingServers    []string
			expectsIncomplete bool
		}{
			{time.Second, nil, nil, true},
			{2 * time.Minute, nil, nil, false},
			{time.Minute, []string{"node-0", "node-1"}, nil, false},
			{time.Minute, []string{"node-15"}, []string{"node-15"}, true},
		} {
			time.Sleep(step.delay)
			f.connectionErrors = make(map[string]error)
			for _, id := range step.stoppedNodes {
				f.connectionErrors[id] = syscall.ECONNREFUSED
			}
			pollCount.Store(0)
			actual, err := f.admin.GetUsage(t.Context(), start.Add(30*time.Second))
			if err != nil || len(actual.Streams) != 2500 || (sumBytes(actual) == expected) != (step.missingServers == nil) || !actual.Minute.Equal(start) ||
				!slices.Equal(actual.MissingServers, step.missingServers) || actual.Incomplete != step.expectsIncomplete || pollCount.Load() != 1 {
				t.Errorf("in step %+v: %d streams with %d of %d bytes after %d polls, missing servers %v, incomplete %v, error %v",
					step, len(actual.Streams), sumBytes(actual), expected, pollCount.Load(), actual.MissingServers, actual.Incomplete, err)
			}
		}
		time.Sleep(api.UsageRetention)
		_, err := f.admin.GetUsage(t.Context(), start)
		if problem, isProblem := errors.AsType[*api.Problem](err); !isProblem || problem.Status != http.StatusGone {
			t.Errorf("usage of a minute before the last day = %v, expected 410", err)
		}
	})
}

func TestRegionIsPolledOnceForTheListsOfManyDirectoryNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFakeFleet(t, 14, 7000)
		pollCount := f.countRequests("node-14") // A server in the region of node-0.
		for step, delay := range []time.Duration{time.Second, time.Millisecond} {
			pollCount.Store(0)
			for range 5 {
				time.Sleep(delay)
				if _, err := callNode[streamReport](t.Context(), f, http.MethodGet, "node-0", pathStreams+"?"+queryAll); err != nil {
					t.Fatal(err)
				}
			}
			if actual, expected := pollCount.Load(), []int64{5, 0}[step]; actual != expected {
				t.Errorf("5 requests at intervals of %v caused %d polls, expected %d", delay, actual, expected)
			}
		}
	})
}
