package hlsupload

import (
	"slices"
	"time"

	"bitlark.example/bitlark/internal/metadata"
)

// attribution is what the series of the requests say about one file. It is zero for a file that this server has not received.
type attribution struct {
	senderID uint64
	// distinctIDs name the senders that are other processes. rivalIDs name those of them whose files have alternated with its sender's.
	distinctIDs, rivalIDs []uint64
	// alternativeID names another sender that it fits about as well, or is 0.
	alternativeID uint64
	// hasTwin is true if that sender's file with its index has arrived. isInseparable is true if its sender cannot be told from another at all.
	hasTwin, isInseparable bool
	// senderActiveAt is the start of the latest file of its sender.
	senderActiveAt time.Time
}

// senderTracker tells apart unnamed encoders that send at the same time. Their files have the same indexes and
// timestamps, so only an unbroken series from each, at its own pace, does that. It has no effect on a single encoder.
type senderTracker struct {
	// settled has the latest files whose attribution is final, and settledSenders the state after them.
	settled        []*trackedFile
	settledSenders senderList
	// recent has the later files, in the order of their requests, and senders the state after them. Bodies complete in any order.
	recent  []*trackedFile
	senders senderList
}

// addFiles attributes those of files that are new and unnamed.
func (t *senderTracker) addFiles(files []*file, sections []metadata.InitializationSection) {
	knownCount := len(t.recent)
	for _, f := range files {
		if f.RunName == 0 && f.Duration != 0 && t.findFile(f.isRequest) == nil {
			t.recent = append(t.recent, &trackedFile{EncoderFile: f.EncoderFile, isFirst: f.isFirst(), openedAt: findProcessStart(f, sections)})
		}
	}
	if len(t.recent) == knownCount {
		return
	}
	slices.SortStableFunc(t.recent, func(first, second *trackedFile) int { return first.StartedAt.Compare(second.StartedAt) })
	for _, f := range t.recent { // The earliest request is the original, whichever body was complete first.
		f.isCopy = t.findFile(func(other metadata.EncoderFile) bool { return other.Index == f.Index && other.Digest == f.Digest }) != f
	}
	for ; len(t.recent) > maxCandidateCount; t.recent = t.recent[1:] {
		t.settledSenders.addFile(t.recent[0])
		t.settled = keepLast(append(t.settled, t.recent[0]), maxTicketCount)
	}
	t.senders = slices.Clone(t.settledSenders)
	for _, f := range t.recent {
		t.senders.addFile(f)
	}
}

// findProcessStart returns the start of the request for the section that has come with the first fragment f, or zero.
// A proxy that buffers requests hides it.
func findProcessStart(f *file, sections []metadata.InitializationSection) (openedAt time.Time) {
	limit := pollInterval
	for _, section := range sections {
		if distance := section.CompletedAt.Sub(f.StartedAt).Abs(); distance < limit {
			openedAt, limit = section.StartedAt, distance
		}
	}
	if !f.isFirst() || !f.needsSection() || f.StartedAt.Sub(openedAt) < pollInterval {
		return time.Time{}
	}
	return openedAt
}

func (t *senderTracker) findFile(matches func(metadata.EncoderFile) bool) *trackedFile {
	for _, files := range [][]*trackedFile{t.settled, t.recent} {
		if index := slices.IndexFunc(files, func(f *trackedFile) bool { return matches(f.EncoderFile) }); index >= 0 {
			return files[index]
		}
	}
	return nil
}

// getAttribution returns the attribution of the file index that the request requestID has sent.
func (t *senderTracker) getAttribution(index, requestID uint64) attribution {
	known := t.findFile(func(other metadata.EncoderFile) bool {
		return other.Index == index && hasSameNonce(other.RequestID, requestID)
	})
	if known == nil {
		return attribution{}
	}
	result := attribution{senderID: known.senderID, alternativeID: known.alternativeID, hasTwin: known.hasTwin}
	if own := t.senders.findSender(result.senderID); own != nil {
		result.senderActiveAt = own.last.StartedAt
		for _, other := range t.senders {
			result.isInseparable = result.isInseparable || (!known.isFirst && own.isInseparableFrom(&other))
			if slices.Contains(own.distinctIDs, other.id) || slices.Contains(other.distinctIDs, own.id) {
				result.distinctIDs = append(result.distinctIDs, other.id)
				if slices.Contains(own.interleavedIDs, other.id) && slices.Contains(other.interleavedIDs, own.id) {
					result.rivalIDs = append(result.rivalIDs, other.id)
				}
			}
		}
	}
	return result
}

// disputes reports whether two files seem to be from different processes. A lost or late file can cause that too.
func (a attribution) disputes(other attribution) bool {
	return slices.Contains(a.distinctIDs, other.senderID)
}

// excludes reports whether two files are from processes that have sent at the same time.
func (a attribution) excludes(other attribution) bool {
	return slices.Contains(a.rivalIDs, other.senderID)
}

// confirms reports whether two files are from one such process.
func (a attribution) confirms(other attribution) bool {
	return a.rivalIDs != nil && a.senderID == other.senderID
}

// isAmbiguous reports whether either of two such processes can have sent the file.
func (a attribution) isAmbiguous() bool { return slices.Contains(a.rivalIDs, a.alternativeID) }
