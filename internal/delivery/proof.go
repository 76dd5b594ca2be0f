package delivery

import (
	"context"
	"time"

	"bitlark.example/bitlark/internal/delivery/egress"
	"bitlark.example/bitlark/internal/placement"
	"bitlark.example/bitlark/internal/replica"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
)

// provenSnapshot is a state of a replica with a recent freshness proof.
type provenSnapshot struct {
	*replica.Snapshot
	currentAt time.Time
	// expiresAt is when the proof must be checked again.
	expiresAt time.Time
}

// WaitUntilCurrent returns a snapshot with a recent freshness proof, which has a segment unless its
// broadcast has ended or is starting. The proof of an end is younger than the request. It returns within
// timeouts.HeaderDeadline of the request. After an error the viewer must go elsewhere; a refusal keeps its slot.
func (s *Session) WaitUntilCurrent(ctx context.Context) (*replica.Snapshot, error) {
	for {
		proven, err := s.waitForProof(ctx, !s.hasSlot)
		if err == nil && proven.IsEndUnconfirmed(s.getMinEndProofTime()) {
			if err = s.waitForChange(ctx, proven.Changed, s.getHoldDeadline()); err == nil {
				continue
			}
		}
		if err == nil && s.slot.mayBeAhead.Swap(false) { // A slot that the player has had meanwhile must not outrank this one.
			s.service.registerSlot(s.slot)
		}
		return proven.Snapshot, s.redirectOrRefuse(ctx, err)
	}
}

// getMinEndProofTime returns the arrival of the request, so that the wait for the proof of an end overlaps with that
// of BlockReload. A step of the wall clock during the latter may follow a pause of the machine, which outdates the proof.
func (s *Session) getMinEndProofTime() time.Time {
	if s.BlockedAt.IsZero() {
		return s.receivedAt
	}
	return timing.GetLater(s.BlockedAt, s.steppedAt)
}

func (s *Session) waitForProof(ctx context.Context, isFirstBody bool) (provenSnapshot, error) {
	for source, allowsEarlyRelease := s.audience.replica, true; ; {
		// The proof is read first, because it holds for any later snapshot.
		proven := provenSnapshot{currentAt: source.GetCurrentAt(), Snapshot: source.GetSnapshot()}
		if source.GetKey() != proven.Location.GetReplicaKey() && !s.Policy.NamesContent && !s.isReservation { // It gets no further proof.
			return proven, nil
		}
		now := time.Now()
		releaseAge, isEarlyRelease := s.getReleaseAge(now.Sub(proven.currentAt))
		if isEarlyRelease && allowsEarlyRelease {
			if redirect := s.redirectEarly(ctx); redirect != nil {
				return provenSnapshot{}, redirect
			}
			allowsEarlyRelease = false
			continue
		}
		releaseAt := proven.currentAt.Add(releaseAge)
		proven.expiresAt = releaseAt
		if isFirstBody {
			proven.expiresAt = proven.currentAt.Add(timeouts.MaxFirstProofAge)
		}
		changed := s.checkNewestSegment(proven, isFirstBody)
		if now.Before(proven.expiresAt) && (len(proven.Segments) > 0 || proven.Ended || proven.IsStarting) {
			if changed == nil {
				var err error
				proven.Snapshot, err = s.selectRendition(ctx, proven.Snapshot)
				return proven, err
			}
			if isFirstBody && s.service.isPartitioned() {
				return provenSnapshot{}, causeStale
			}
			if err := s.waitForChange(ctx, changed, s.getReplicaDeadline()); err != nil {
				return provenSnapshot{}, err
			}
			continue
		}
		deadline := s.getReplicaDeadline()
		// After a suspension, the wait for the renewed proof may use the time of the lookup.
		renewalDeadline := timing.GetEarlier(s.service.options.Hub.GetResumeTime().Add(timeouts.ProofRenewalTime),
			deadline.Add(timeouts.PathAllowance))
		s.hasSpentLookupTime = renewalDeadline.After(deadline)
		// On a server that lacks CPU time, the next proof is probably waiting for a processor.
		// A resume from its own stale server could only be refused, and a source that has stalled sends an outdated proof first.
		awaitsNextProof := proven.currentAt.IsZero() || s.service.options.IsSaturated() || s.isResume() && s.isReleasedByOwnServer()
		if !awaitsNextProof || s.service.isPartitioned() {
			deadline = timing.GetEarlier(deadline, releaseAt)
		}
		if err := s.waitForChange(ctx, proven.Changed, timing.GetLater(deadline, renewalDeadline)); err != nil {
			return provenSnapshot{}, err
		}
	}
}

// getRequiredTime returns the instant before which every acknowledged segment must be known to the response.
// That is the arrival of the request, less its api.QueryMaxStale, for a first body of api.RouteLive. A step of the wall clock
// may follow a pause of the machine, so no request accepts evidence from before the latest step. A resume with a token from
// the future needs evidence from after its arrival, because the clocks may have paused too.
func (s *Session) getRequiredTime(isFirstBody bool) time.Time {
	switch {
	case s.Policy.NamesContent && !s.isReservation && s.slot.mayBeAhead.Load(): // Its playlist must not end before another server's.
		return s.receivedAt
	case s.Policy.NamesContent || s.isReservation:
	case s.isResume() && s.service.options.Signer.IsFromFuture(s.claims, s.receivedAt):
		return s.receivedAt
	case isFirstBody:
		return timing.GetLater(s.steppedAt, s.receivedAt.Add(-s.maxStale))
	}
	return s.steppedAt
}

// checkNewestSegment returns a channel to wait for, if the response needs a segment that proven may lack.
func (s *Session) checkNewestSegment(proven provenSnapshot, isFirstBody bool) (changed <-chan struct{}) {
	if proven.Ended { // IsEndUnconfirmed decides.
		return nil
	}
	if s.requiredNumber == 0 {
		since := s.getRequiredTime(isFirstBody)
		// A starting replica sends no query for a request that its first proof will probably satisfy.
		if !proven.currentAt.Before(since) || proven.currentAt.IsZero() && s.receivedAt.Sub(since) >= timeouts.MaxFirstProofAge {
			return nil
		}
		s.requiredNumber, changed = s.audience.replica.QueryNewestNumber(since)
		if changed != nil {
			return changed
		}
	}
	if newest := proven.GetNewest(); s.requiredNumber > proven.ExpiredNumber && (newest == nil || newest.Number < s.requiredNumber) {
		return proven.Changed
	}
	return nil
}

// getReplicaDeadline returns when the wait for a current replica ends. A viewer whose server has failed may
// have spent all but timeouts.ResumeAllowance on its timeout, unless it says otherwise, and any new one a part of timeouts.HeaderDeadline
// on its handshake. The replica outlasts its refusal.
func (s *Session) getReplicaDeadline() time.Time {
	switch {
	case s.service.options.IsSaturated():
	case s.isResume() && s.continuesLiveStream() && !s.isReleasedByOwnServer():
		preferredWait := s.preferredWait
		if s.followsStale() { // The redirected request repeats its header, although the standby has used a part of that time.
			preferredWait -= timeouts.ResumeAllowance
		}
		return s.receivedAt.Add(min(max(preferredWait, timeouts.ResumeAllowance-timeouts.PathAllowance), timeouts.HoldTime))
	case s.kind == placement.ViewerNew:
		return s.receivedAt.Add(timeouts.HeaderDeadline - timeouts.ResumeAllowance)
	}
	return s.getHoldDeadline()
}

// continuesLiveStream reports whether a viewer with a token asks api.RouteLive for the stream that it was watching.
// It has no api.QueryAfter until its first body is complete. Without the full api.QueryMaxStale, such a request counts as a join:
// each retry may need a new query of the holders, which can outlast a resume's wait on a long path.
func (s *Session) continuesLiveStream() bool {
	return s.after > 0 || s.maxStale == timeouts.MaxFirstProofAge && !s.Policy.NamesContent && !s.isReservation && !s.isSwitch()
}

// isReleasedByOwnServer reports whether the viewer's own stale server has redirected it, so that it has spent no time on a timeout.
func (s *Session) isReleasedByOwnServer() bool { return s.StaleOrigin == StaleAtOwnServer }

// waitForChange waits for a channel of the replica until deadline. Called after deadline, it returns causeStale.
func (s *Session) waitForChange(ctx context.Context, changed <-chan struct{}, deadline time.Time) error {
	if time.Until(deadline) <= 0 {
		return causeStale
	}
	_, err := s.service.options.Scheduler.WaitForChange(ctx, egress.Wait{Changed: changed, Deadline: deadline})
	return err
}

// getReleaseAge returns the proof age at which the viewer is given up, as far as is known at proofAge. A partitioned server
// redirects joins and resumes at once. Its admitted viewers, and those of an isolated region, each need a handshake
// elsewhere, so they are spread evenly until MaxProofAge. So are the calls of redirectEarly, for which isEarlyRelease is true.
func (s *Session) getReleaseAge(proofAge time.Duration) (releaseAge time.Duration, isEarlyRelease bool) {
	isPartitioned := s.service.isPartitioned()
	if isPartitioned && !s.hasSlot {
		return timeouts.MaxFirstProofAge, false
	}
	minAge, spread := timeouts.GetEvacuationWindow(isPartitioned)
	evacuationAge := minAge + time.Duration(s.claims.ViewerID%uint64(spread))
	if proofAge < evacuationAge || isPartitioned || s.service.options.Router.IsIsolated() {
		return evacuationAge, false
	}
	return timeouts.MaxProofAge, proofAge < timeouts.MaxProofAge && s.needsEarlyRelease()
}
