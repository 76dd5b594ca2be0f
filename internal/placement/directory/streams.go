package directory

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/segment"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
)

// barrierTimeout bounds the wait for etcd to confirm that a stream is offline. A read at a follower takes up to four round
// trips, and may first wait for an earlier read. The rest of timeouts.HoldTime is for the server's calls.
const barrierTimeout = 4*timeouts.PathAllowance + 200*time.Millisecond

// streamObserver applies the watch of stream records.
type streamObserver struct{ *Service }

func (o streamObserver) SetStream(location cluster.StreamLocation) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if location.Epoch < o.getTakedown(location.Stream).Epoch { // An old copy of etcd can have such a record.
		o.deleteLocation(location.Stream)
		return
	}
	keys := listReplicaKeys(location)
	for _, key := range keys {
		_, selector := cluster.SplitReplicaKey(cluster.ReplicaKey(key))
		o.options.Policy.SetStream(time.Now(), location.SelectRendition(selector))
	}
	previous := o.GetLocation(location.Stream)
	o.locations.Store(location.Stream, &location) // After the policy has its keys, so that lookups find them.
	for _, key := range listReplicaKeys(previous)[1:] {
		if !slices.Contains(keys, key) {
			o.options.Policy.RemoveStream(time.Now(), key)
		}
	}
}

func (o streamObserver) RemoveStream(stream string) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.deleteLocation(stream)
}

// deleteLocation requires s.mutex.
func (s *Service) deleteLocation(stream string) {
	location := s.GetLocation(stream)
	location.Stream = stream
	s.locations.Delete(stream)
	for _, key := range listReplicaKeys(location) {
		s.options.Policy.RemoveStream(time.Now(), key)
	}
}

// listReplicaKeys returns the key of each rendition of a stream, as the policy takes it. The first is that of the default one.
func listReplicaKeys(location cluster.StreamLocation) []string {
	keys := []string{location.Stream}
	for index := 1; index < location.Renditions.GetCount(); index++ {
		keys = append(keys, string(cluster.FormatReplicaKey(location.Stream, location.Renditions.GetRendition(index).Name)))
	}
	return keys
}

// waitForStreams returns once the watch has loaded the stream records, even if etcd has failed since.
func (s *Service) waitForStreams(ctx context.Context) {
	for ok := true; ok; ok = timing.SleepFor(ctx, warmUpPollInterval) {
		if err := s.options.Metadata.WaitForStreamWatch(ctx); err == nil || errors.Is(err, metadata.ErrHistoryLost) {
			return
		}
		for range s.locations.Range {
			return
		}
	}
}

// findLocation returns nil if the watch has not shown stream as live or in the window since its last takedown.
// It also takes a replica key, which it resolves.
func (s *Service) findLocation(key string) *cluster.StreamLocation {
	stream, selector := cluster.SplitReplicaKey(cluster.ReplicaKey(key))
	value, _ := s.locations.Load(stream)
	location, _ := value.(*cluster.StreamLocation)
	if location != nil && selector != "" {
		return new(location.SelectRendition(selector))
	}
	return location
}

// confirmLocation is findLocation after the watch has caught up with etcd. With an error it
// returns the unconfirmed result.
func (s *Service) confirmLocation(ctx context.Context, stream string) (*cluster.StreamLocation, error) {
	ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
	defer cancel()
	if err := s.options.Metadata.WaitForStreamWatch(ctx); err != nil {
		return s.findLocation(stream), fmt.Errorf("cannot tell whether stream %q is live: %w", stream, err)
	}
	return s.findLocation(stream), nil
}

// recordTakedowns keeps the latest takedown of each stream, and deletes a location from before it.
func (s *Service) recordTakedowns(takedowns map[string]metadata.Takedown) {
	for stream, takedown := range takedowns {
		if known := s.getTakedown(stream); takedown == known || takedown.Epoch < known.Epoch {
			continue
		}
		s.mutex.Lock()
		s.takedowns.Store(stream, takedown)
		if location := s.findLocation(stream); location != nil && location.Epoch < takedown.Epoch {
			s.deleteLocation(stream)
		}
		s.mutex.Unlock()
	}
}

// getTakedown returns the zero Takedown if stream has none.
func (s *Service) getTakedown(stream string) metadata.Takedown {
	value, _ := s.takedowns.Load(stream)
	takedown, _ := value.(metadata.Takedown)
	return takedown
}

// checkNotTakenDown refuses the fetch of a segment that a server without etcd may still deliver.
func (s *Service) checkNotTakenDown(stream, numberText string) error {
	number, _ := strconv.ParseUint(numberText, 10, 63) // The server refuses a malformed one.
	if number > 0 && number <= s.getTakedown(stream).LastNumber {
		return api.ConvertReadError(segment.ErrExpired, number)
	}
	return nil
}

// checkRoutable returns nil if stream may be live, or if it is in the window and acceptsEnded is true:
// a viewer that resumes still needs the last segment and the 410, and one that rewinds the window.
// after is the last segment of a viewer with a token, or 0.
func (s *Service) checkRoutable(ctx context.Context, stream string, acceptsEnded bool, after uint64) error {
	isRoutable := func(location *cluster.StreamLocation) bool {
		return location != nil && (!location.IsOffline() || acceptsEnded)
	}
	if isRoutable(s.findLocation(stream)) {
		return nil
	}
	location, err := s.confirmLocation(ctx, stream)
	if isRoutable(location) {
		return nil
	}
	if err != nil {
		return err
	}
	if after != 0 && after <= s.getTakedown(stream).LastNumber {
		return api.NewEndedProblem(stream, after)
	}
	return api.NewOfflineProblem(stream)
}
