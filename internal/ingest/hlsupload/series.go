package hlsupload

import (
	"cmp"
	"math"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/metadata"
)

const (
	// minRequestGap is the least time between two requests that shows their order. ffmpeg polls a paced input at that
	// interval, and the kernel's tick is at most as long.
	minRequestGap = 10 * time.Millisecond
	maxStartPace  = 0.8
)

// sender is a series of consecutive unnamed files, saved or not, that one encoder process has sent to this server.
type sender struct {
	// id is the request ID of first.
	id          uint64
	first, last metadata.EncoderFile
	// hasFirstFile is true if first is the first file of the process.
	hasFirstFile bool
	// repeatsInput is true if last is a copy.
	repeatsInput bool
	// pace is the mean time between its requests, divided by their media time. It is 0 until the second file.
	pace float64
	// startPace is the same for its first file, or 0 if that is unknown.
	startPace float64
	// distinctIDs name the senders that have other files with its indexes, and interleavedIDs those that have sent while it was running.
	distinctIDs, interleavedIDs []uint64
	// dispute is the latest file that another sender has got and that can be its own, or nil.
	dispute *dispute
	// deviation is that of last from its pace.
	deviation time.Duration
	// partnerID names the sender that has started together with it, or is 0.
	partnerID uint64
	// separation counts the files that have clearly kept their order with those of that sender, minus the others.
	separation int
	// hasUnclearFile is true if it has got a file that fits that sender as well, and no second file with that index has come.
	hasUnclearFile bool
}

type dispute struct {
	*trackedFile
	// winner is the state of the other sender before that file.
	winner sender
}

// trackedFile is a file without its body.
type trackedFile struct {
	metadata.EncoderFile
	isFirst bool
	// openedAt is the start of the request for the section of a first fragment, which ffmpeg opens when it starts. It is zero if that is unknown.
	openedAt time.Time
	// isCopy is true if an earlier request has had the same index and bytes.
	isCopy bool
	// alternativeID names a sender that it fits about as well as that with senderID, or is 0.
	senderID, alternativeID uint64
	// hasTwin is true if that sender's file with its index has been compared with it.
	hasTwin bool
}

// senderList has the latest senders.
type senderList []sender

func (l senderList) findSender(id uint64) *sender {
	if index := slices.IndexFunc(l, func(s sender) bool { return s.id == id }); index >= 0 {
		return &l[index]
	}
	return nil
}

// addFile sets the senders of f, which must not have started before the last file of any sender.
func (l *senderList) addFile(f *trackedFile) {
	own, alternative := l.selectSender(f)
	f.senderID, f.alternativeID, f.hasTwin = 0, 0, false
	switch {
	case own == nil && f.isCopy && !f.isFirst: // It is a repeated request.
	case own == nil:
		l.addSender(f)
	case own.dispute != nil && own.dispute.Index == f.Index && f.StartedAt.Sub(own.dispute.StartedAt) <= reorderDelay && l.findSender(own.dispute.winner.id) != nil:
		l.settleDispute(own, f)
	default:
		if alternative != nil {
			f.alternativeID, alternative.dispute = alternative.id, &dispute{f, *own}
			alternative.dispute.winner.dispute = nil // A list of all earlier ones would grow without bound.
			own.hasUnclearFile = own.hasUnclearFile || (own.partnerID == alternative.id && alternative.measureDeviation(f) < 2*own.measureDeviation(f)+minRequestGap)
		}
		own.addSuccessor(f, *l)
	}
}

// addSender starts a series with f.
func (l *senderList) addSender(f *trackedFile) {
	slices.SortStableFunc(*l, func(first, second sender) int { return first.last.StartedAt.Compare(second.last.StartedAt) })
	added := sender{id: f.RequestID, first: f.EncoderFile, hasFirstFile: f.isFirst}
	if partner := l.findPartner(f); partner != nil {
		added.partnerID, partner.partnerID = partner.id, added.id
	}
	if !f.openedAt.IsZero() {
		// The encoder's latency adds to that time, and the first frames shorten it, so it only shows a clearly faster pace.
		if pace := float64(f.StartedAt.Sub(f.openedAt)) / float64(f.Duration); pace < maxStartPace {
			added.startPace = pace
		}
		for index := range *l {
			if other := &(*l)[index]; other.last.StartedAt.After(f.openedAt) {
				added.interleavedIDs, other.interleavedIDs = addSenderID(added.interleavedIDs, other.id), addSenderID(other.interleavedIDs, added.id)
			}
		}
	}
	*l = keepLast(append(*l, added), maxRunCount)
	(*l)[len(*l)-1].setLast(f, *l)
}

// selectSender returns the sender that f continues, or nil, and another that f fits about as well, or nil.
func (l senderList) selectSender(f *trackedFile) (own, alternative *sender) {
	var fitting []*sender
	var fitsAfterGap bool
	for index := range l {
		switch s := &l[index]; {
		case (f.isCopy && !s.repeatsInput) || !canFollow(s.last, f.EncoderFile):
		case countSteps(s.last.Index, f.Index) == 1:
			fitting = append(fitting, s)
		default:
			fitsAfterGap = fitsAfterGap || s.measureDeviation(f) <= paceTolerance
		}
	}
	if fitsAfterGap { // A sender that has lost a file must not continue one that has stopped there.
		fitting = slices.DeleteFunc(fitting, func(s *sender) bool { return !s.isOnPace(f) })
	}
	slices.SortStableFunc(fitting, func(first, second *sender) int {
		return cmp.Compare(first.measureDeviation(f), second.measureDeviation(f))
	})
	for _, s := range fitting {
		switch {
		case own == nil:
			own = s
		case !isComparable(s.measureDeviation(f), fitting[0].measureDeviation(f)):
		case s.first.StartedAt.After(own.last.StartedAt) && !slices.Contains(s.interleavedIDs, own.id): // It seems to be a restart.
			own, alternative = s, own
		case alternative == nil:
			alternative = s
		}
	}
	return own, alternative
}

// isComparable reports whether jitter can explain the difference between two deviations.
func isComparable(first, second time.Duration) bool {
	return max(first, second) < 2*min(first, second)+pollInterval
}

// settleDispute adds f, which shows that own is running too. The two senders exchange f and the disputed file if that fits better.
func (l senderList) settleDispute(own *sender, f *trackedFile) {
	twin, previous := own.dispute.trackedFile, own.dispute.winner
	other := l.findSender(previous.id)
	measurePair := func(ownFile, otherFile *trackedFile) time.Duration {
		return time.Duration(math.Hypot(float64(own.measureDeviation(ownFile)), float64(previous.measureDeviation(otherFile))))
	}
	deviation, exchangedDeviation := measurePair(f, twin), measurePair(twin, f)
	if exchangedDeviation < deviation && other.last.RequestID == twin.RequestID && canFollow(previous.last, f.EncoderFile) {
		*other, f, twin = previous, twin, f
		other.addSuccessor(twin, l)
	}
	own.addSuccessor(f, l)
	own.interleavedIDs, other.interleavedIDs = addSenderID(own.interleavedIDs, other.id), addSenderID(other.interleavedIDs, own.id)
	f.hasTwin, twin.hasTwin, other.hasUnclearFile = true, true, previous.hasUnclearFile
	isAmbiguous := isComparable(deviation, exchangedDeviation)
	if own.partnerID == other.id {
		isAmbiguous = !own.keepsOrderWith(other)
	}
	if f.alternativeID, twin.alternativeID = 0, 0; isAmbiguous {
		f.alternativeID, twin.alternativeID = other.id, own.id
	}
}

func (s *sender) addSuccessor(f *trackedFile, all senderList) {
	if s.isOnPace(f) { // A late file does not show that s is running.
		for _, other := range all {
			if other.last.StartedAt.After(s.last.StartedAt) {
				s.interleavedIDs = addSenderID(s.interleavedIDs, other.id)
			}
		}
	}
	s.deviation = s.measureDeviation(f)
	sample := float64(max(f.StartedAt.Sub(s.last.StartedAt), 1)) / float64(max(measureAdvance(s.last, f.EncoderFile), pollInterval))
	s.pace = (3*cmp.Or(s.pace, sample) + sample) / 4
	s.setLast(f, all)
	for index := range all {
		if other := &all[index]; s.partnerID == other.id && other.last.Index == f.Index {
			if s.keepsOrderWith(other) {
				s.separation++
			} else {
				s.separation--
			}
			other.separation = s.separation
		}
	}
}

// findPartner returns the sender whose only file is another first file that has come within the usual jitter before f, or nil.
func (l senderList) findPartner(f *trackedFile) *sender {
	for index := range l {
		if s := &l[index]; f.isFirst && s.hasFirstFile && s.pace == 0 && s.first.Digest != f.Digest && f.StartedAt.Sub(s.first.StartedAt) < pollInterval {
			return s
		}
	}
	return nil
}

// keepsOrderWith reports whether the last files of s and other, which have one index, are further apart than their jitter explains.
func (s *sender) keepsOrderWith(other *sender) bool {
	return s.last.StartedAt.Sub(other.last.StartedAt).Abs() > minRequestGap+s.deviation+other.deviation
}

// isInseparableFrom reports whether s and other have both run with so little time between their files that they may have been exchanged for good.
func (s *sender) isInseparableFrom(other *sender) bool {
	return s.partnerID == other.id && s.pace >= 0.5 && (s.separation < 0 || s.hasUnclearFile || s.first.StartedAt.Sub(other.first.StartedAt).Abs() < minRequestGap)
}

func (s *sender) setLast(f *trackedFile, all senderList) {
	s.last, s.repeatsInput, f.senderID = f.EncoderFile, f.isCopy, s.id
	for _, other := range all {
		hasOtherStart := s.hasFirstFile && other.hasFirstFile && s.first.Digest != other.first.Digest
		if other.id != s.id && (hasOtherStart || (!f.isCopy && f.Digest != other.last.Digest && other.first.Index <= f.Index && f.Index <= other.last.Index)) {
			s.distinctIDs = addSenderID(s.distinctIDs, other.id)
		}
	}
}

func (s *sender) isOnPace(f *trackedFile) bool {
	return s.measureDeviation(f) <= max(paceTolerance, s.predictInterval(f))
}

func (s *sender) predictInterval(f *trackedFile) time.Duration {
	return time.Duration(min(cmp.Or(s.pace, s.startPace, 1)*float64(measureAdvance(s.last, f.EncoderFile)), float64(maxAdvance)))
}

// measureDeviation returns how far the start of f is from the time at which s would send it.
func (s *sender) measureDeviation(f *trackedFile) time.Duration {
	return (f.StartedAt.Sub(s.last.StartedAt) - s.predictInterval(f)).Abs()
}

// addSenderID does not modify ids, which the copies of a sender share.
func addSenderID(ids []uint64, added uint64) []uint64 {
	if slices.Contains(ids, added) {
		return ids
	}
	return keepLast(append(slices.Clone(ids), added), 2*maxRunCount)
}
