package ownership

import (
	"strconv"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/metadata"
)

// RunFile describes a request of an encoder that reads no response, and so cannot choose a broadcast. The owner saves
// a file only above the stream's metadata.RunMark. The zero value describes a request of another client.
type RunFile struct {
	metadata.RunID
	// AwaitsPredecessor refuses the request with api.NewEarlyFileProblem unless the previous file of its run is saved.
	AwaitsPredecessor bool
	// FollowsInterruption is true if a lower index has got api.ProblemBroadcastInterrupted, so that this file is not saved yet.
	FollowsInterruption bool
	// Discontinuity is true if the timestamps do not continue those of the previous file.
	Discontinuity bool
}

// getNextRunIndex returns the lowest index that the run of the mark may save in rendition, or in any rendition for "".
func (q *requestQueue) getNextRunIndex(rendition string) uint64 {
	s := q.stream
	mark := s.record.Run
	if s.tail.BroadcastID != mark.BroadcastID || mark.Name == 0 {
		return mark.NextIndex
	}
	nextIndex := s.tail.Index + 1
	for index := range s.tail.Renditions.GetCount() {
		if rendition == "" || rendition == s.tail.Renditions.GetRendition(index).Name {
			nextIndex = min(nextIndex, s.getNextRenditionUploadID(index).index)
		}
	}
	return max(mark.NextIndex, nextIndex)
}

// addsRendition reports whether request is a file of the current run in a rendition that its broadcast lacks. A run does not
// announce its variants, and the renditions of a broadcast are fixed, so even a late file then starts another broadcast.
func (q *requestQueue) addsRendition(request *Request) bool {
	record := &q.stream.record
	_, found := record.Renditions.FindIndex(request.Rendition)
	return request.Rendition != "" && !found && request.Run.RunID == record.Run.RunID && record.Run.BroadcastID == record.BroadcastID
}

// assignRunBroadcast sets the BroadcastID of a request with a RunFile. A run that outlasts its broadcast gets another one.
func (q *requestQueue) assignRunBroadcast(request *queuedRequest) {
	s := q.stream
	if request.Run.Name == 0 || request.assigned != (entryKey{}) {
		return
	}
	if mark := s.record.Run; request.Run.RunID == mark.RunID && !q.addsRendition(&request.Request) {
		request.BroadcastID = mark.BroadcastID
		if mark.BroadcastID == s.record.BroadcastID || request.endsBroadcast() || request.Index < q.getNextRunIndex(request.Rendition) ||
			(!request.Run.FollowsInterruption && q.checkInterruption(&request.Request) != nil) {
			return
		}
	}
	request.BroadcastID = request.Run.GetBroadcastPrefix() + strconv.FormatUint(max(s.record.Epoch, s.node.minNumber), 10)
}

// checkRun returns the reason why the mark refuses request, or nil. The Index of an end is that of the run's last file.
func (q *requestQueue) checkRun(request *Request) *api.Problem {
	run, mark, nextIndex := request.Run, q.stream.record.Run, q.getNextRunIndex(request.Rendition)
	// A run with renditions has VariantHash 0. It supersedes its first variant, which has started alone.
	isSameRun := run.KeyHash == mark.KeyHash && run.Name == mark.Name && (run.VariantHash != 0 || mark.VariantHash == 0)
	switch {
	case run.Name == 0:
	case run.KeyHash == mark.KeyHash && run.Name < mark.Name:
		return api.NewSupersededRunProblem(run.Name, mark.Name)
	case isSameRun && run.VariantHash != mark.VariantHash:
		return api.NewSecondVariantProblem(run.Name)
	case isSameRun && !request.endsBroadcast() && request.Index < nextIndex && !q.mayBeMissing(request) && !q.addsRendition(request):
		return api.NewLateFileProblem(run.Name, request.Index, nextIndex)
	case run.AwaitsPredecessor && !q.addsRendition(request) &&
		(!isSameRun || request.Index-request.UnusedIndexCount > nextIndex || (request.endsBroadcast() && request.Index == nextIndex)):
		return api.NewEarlyFileProblem(run.Name)
	}
	return nil
}

// supersedesRun reports whether request, which checkRun accepts, replaces the broadcast of an earlier run.
func (q *requestQueue) supersedesRun(request *Request) bool {
	return request.Run.Name != 0 && q.stream.record.BroadcastID == q.stream.record.Run.BroadcastID
}

// buildRunMark returns the mark of the epoch in which change starts or ends a broadcast.
func (q *requestQueue) buildRunMark(change *Request) metadata.RunMark {
	mark := q.stream.record.Run
	mark.NextIndex = q.getNextRunIndex("")
	switch {
	case change.Run.Name == 0:
	case change.endsBroadcast():
		mark.NextIndex = max(mark.NextIndex, change.Index+1)
	case change.Run.RunID == mark.RunID:
		mark.BroadcastID, mark.NextIndex = change.BroadcastID, max(mark.NextIndex, change.Index)
	default:
		mark = metadata.RunMark{RunID: change.Run.RunID, BroadcastID: change.BroadcastID, NextIndex: change.Index}
	}
	return mark
}
