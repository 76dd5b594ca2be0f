package timetable

import (
	"cmp"
	"math"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/lab/report"
	"bitlark.example/bitlark/internal/lab/workload"
)

// Kind is the type of a Request.
type Kind string

// Kinds of requests.
const (
	// KindStart is the start of all nodes of a host, and KindRepair a period in which its servers lack second copies.
	KindStart  Kind = "start"
	KindRepair Kind = "repair"
	// KindReturn lasts from the end of a fault until a server that it hit admits a new viewer.
	KindReturn Kind = "return"

	KindKey           Kind = "key"
	KindFirstSave     Kind = "first save"
	KindUpload        Kind = "upload"
	KindRetriedUpload Kind = "retried upload"
	KindLookup        Kind = "lookup"
	KindJoin          Kind = "join"
	KindRaidJoin      Kind = "raid join"
	// KindResume lasts from an admitted viewer's failure, or a redirect other than a planned move, to its next segment.
	KindResume Kind = "resume"
)

// Request is one operation of a client or a host.
type Request struct {
	StartedAt time.Duration
	// Latency is workload.Never if the request did not complete.
	Latency time.Duration
	// Server is the index in Plan.Nodes of the node that served it, or workload.None.
	Server int
}

func (r Request) getEndTime() time.Duration {
	if r.Latency == workload.Never {
		return workload.Never
	}
	return r.StartedAt + r.Latency
}

// JoinSplit divides the time of a join.
type JoinSplit struct {
	Wait, Connection, Handshake, Lookup time.Duration
	// RoundTrip and Hold add up to the time from the request for the segment to its headers.
	RoundTrip, Hold time.Duration
	Body            time.Duration
}

// splitSums holds a count of joins, and then their microseconds in the order of JoinSplit.
type splitSums [8]int64

func (s splitSums) addSums(other splitSums) splitSums {
	for index, amount := range other {
		s[index] += amount
	}
	return s
}

// splitBucketsPerNeper makes each latency bucket 5% wider than the previous one.
const splitBucketsPerNeper = 20

// hostRequests describes the requests of one host that count for the end of a phase.
type hostRequests struct {
	Count, UnservedCount int64
	// Last is the served one that ended last, or an unserved one if there is none. Fastest is the shortest latency.
	Last    Request
	Fastest time.Duration
}

func (h hostRequests) mergeRequests(other hostRequests) hostRequests {
	if h.Count == 0 {
		return other
	}
	if h.Last.Latency == workload.Never || (other.Last.Latency != workload.Never && other.Last.getEndTime() > h.Last.getEndTime()) {
		h.Last = other.Last
	}
	h.Count, h.Fastest = h.Count+other.Count, min(h.Fastest, other.Fastest)
	h.UnservedCount += other.UnservedCount
	return h
}

// requestGroup holds the requests of one kind and phase.
type requestGroup struct {
	Phase   int
	Kind    Kind
	Latency report.Histogram
	Hosts   map[int]hostRequests
	// Splits is by latency bucket.
	Splits map[int]splitSums
}

// Requests is mergeable, and survives a JSON round trip. It is not safe for concurrent use.
type Requests struct{ Groups []*requestGroup }

// getGroup creates the group if it is absent.
func (r *Requests) getGroup(phase int, kind Kind) *requestGroup {
	index, found := slices.BinarySearchFunc(r.Groups, phase, func(group *requestGroup, phase int) int {
		return cmp.Or(group.Phase-phase, cmp.Compare(group.Kind, kind))
	})
	if !found {
		group := &requestGroup{Phase: phase, Kind: kind, Hosts: make(map[int]hostRequests), Splits: make(map[int]splitSums)}
		r.Groups = slices.Insert(r.Groups, index, group)
	}
	return r.Groups[index]
}

// RecordRequest adds a request of host. split is nil except for a served join.
func (r *Requests) RecordRequest(phases Phases, host int, kind Kind, request Request, split *JoinSplit) {
	at := request.StartedAt
	switch {
	case kind == KindFirstSave && at < 0: // A slow key request can postpone it beyond its phase.
		at = phases[1].From
	case kind == KindRetriedUpload: // A fault also interrupts the uploads that are in progress.
		at += min(request.Latency, time.Second)
	}
	index, found := phases.FindIndex(at)
	if !found {
		return
	}
	for kind == KindRaidJoin && index > 0 && !slices.Contains(phases[index].kinds, kind) { // Another event does not end a raid.
		index--
	}
	phase, group := phases[index], r.getGroup(index, kind)
	report.RecordLatency(request.Latency, &group.Latency)
	isLateFailure := (kind == KindResume || kind == KindRetriedUpload) && request.StartedAt > phase.From+faultEffectTime
	if slices.Contains(phase.kinds, kind) && !isLateFailure {
		added := hostRequests{Count: 1, Last: request, Fastest: request.Latency}
		if request.Latency == workload.Never {
			added.UnservedCount = 1
		}
		group.Hosts[host] = group.Hosts[host].mergeRequests(added)
	}
	if split != nil {
		sums := splitSums{1}
		for stage, duration := range []time.Duration{split.Wait, split.Connection, split.Handshake, split.Lookup, split.RoundTrip, split.Hold,
			split.Body} {
			sums[stage+1] = duration.Microseconds()
		}
		bucket := int(splitBucketsPerNeper * math.Log(float64(max(request.Latency, 1))))
		group.Splits[bucket] = group.Splits[bucket].addSums(sums)
	}
}

// MergeRequests adds other.
func (r *Requests) MergeRequests(other Requests) {
	for _, added := range other.Groups {
		group := r.getGroup(added.Phase, added.Kind)
		group.Latency.MergeSamples(&added.Latency)
		for host, requests := range added.Hosts {
			group.Hosts[host] = group.Hosts[host].mergeRequests(requests)
		}
		for bucket, sums := range added.Splits {
			group.Splits[bucket] = group.Splits[bucket].addSums(sums)
		}
	}
}
