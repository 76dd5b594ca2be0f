package plan

import (
	"time"

	"bitlark.example/bitlark/internal/lab/workload"
)

// SpreadEvenly maps consecutive indexes to times that cover [from, to) evenly, by Fibonacci hashing.
func SpreadEvenly(index int, from, to time.Duration) time.Duration {
	fraction := float64(uint32(index)*0x9e3779b9) / (1 << 32)
	return from + time.Duration(fraction*float64(to-from))
}

// GetBroadcastSeries returns the linksim.BodySpec.Series of one broadcast of stream: the one after
// the event with index restartEvent, or the first if that is workload.None.
func (p *Plan) GetBroadcastSeries(stream, restartEvent int) uint32 {
	return uint32(stream + (restartEvent-workload.None)*len(p.Scenario.Streams))
}

// renditionShift is the position of a rendition's index in a series.
const renditionShift = 29

// GetRenditionSeries returns the series of the rendition with index in the broadcast with series.
func GetRenditionSeries(series uint32, index int) uint32 {
	return series | uint32(index)<<renditionShift
}

// ComputeEncodingTime returns when the encoder completes a segment, so every worker can derive that
// from a body. Segments after the first have their stream's phase.
func (p *Plan) ComputeEncodingTime(series, index uint32) time.Duration {
	series &= 1<<renditionShift - 1
	streamIndex, restartEvent := int(series)%len(p.Scenario.Streams), int(series)/len(p.Scenario.Streams)+workload.None
	stream := &p.Scenario.Streams[streamIndex]
	startAt := stream.StartAt
	if restartEvent != workload.None {
		startAt = p.Scenario.Events[restartEvent].At + p.Scenario.Events[restartEvent].Gap
	} else if startAt == 0 {
		startAt = SpreadEvenly(streamIndex, p.Timeline.LoadStart, p.Timeline.BroadcastRampEnd)
	}
	sincePhase := ((startAt-stream.Phase)%workload.SegmentDuration + workload.SegmentDuration) % workload.SegmentDuration
	return max(startAt, startAt-sincePhase+time.Duration(index)*workload.SegmentDuration)
}
