package replica

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/segment"
)

// The replica of the default rendition also serves each selector that the newest broadcast resolves to that rendition. In an
// earlier broadcast the selector may have named another one. Such a reader gets substitutes from the Window for those segments.

type substituteKey struct {
	selector string
	number   uint64
}

// FetchRendition is FetchSegment for a reader with selector.
func (r *Replica) FetchRendition(ctx context.Context, selector string, number uint64) (*segment.Segment, error) {
	fetched, err := r.FetchSegment(ctx, number)
	if selector != r.selector && errors.Is(err, segment.ErrExpired) { // A restart may have abandoned only this replica's rendition.
		return r.hub.options.Window.ReadSegment(ctx, cluster.FormatReplicaKey(r.stream, selector), number)
	}
	if err != nil || fetched.IsSelectedBy(selector) {
		return fetched, err
	}
	return r.readSubstitute(ctx, selector, fetched)
}

// SelectRendition returns snapshot, which is one of r, as a reader with selector sees it.
// It blocks, until deadline, only if that needs a substitute.
func (r *Replica) SelectRendition(ctx context.Context, selector string, snapshot *Snapshot, deadline time.Time) (*Snapshot, error) {
	if selector == r.selector {
		return snapshot, nil
	}
	isOther := func(retained *segment.Segment) bool { return !retained.IsSelectedBy(selector) }
	isOpenOther := snapshot.Open != nil && !snapshot.Open.Info.IsSelectedBy(selector)
	if !isOpenOther && !slices.ContainsFunc(snapshot.Segments, isOther) {
		return snapshot, nil
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	selected := *snapshot
	selected.Segments = slices.Clone(snapshot.Segments)
	if isOpenOther {
		selected.Open = nil
	}
	for index, retained := range snapshot.Segments {
		if isOther(retained) {
			var err error
			if selected.Segments[index], err = r.readSubstitute(ctx, selector, retained); err != nil {
				return nil, err
			}
		}
	}
	return &selected, nil
}

// readSubstitute takes the lock itself. Concurrent calls share one read, whose result stays as long as the segment that it replaces.
func (r *Replica) readSubstitute(ctx context.Context, selector string, replaced *segment.Segment) (*segment.Segment, error) {
	key := substituteKey{selector, replaced.Number}
	var kept *segment.Segment
	r.applyUpdate(func(r *Replica) { kept = r.substitutes[key] })
	if kept != nil {
		return kept, nil
	}
	results := r.substituteReads.DoChan(fmt.Sprint(key), func() (any, error) {
		ctx, cancel := context.WithTimeout(r.hub.lifetime, fetchTimeout)
		defer cancel()
		read, err := r.hub.options.Window.ReadSegment(ctx, cluster.FormatReplicaKey(r.stream, key.selector), key.number)
		if errors.Is(err, segment.ErrExpired) { // A restart of both holders has abandoned the number in that rendition.
			read, err = newGap(selector, replaced), nil
		}
		if err == nil {
			r.applyUpdate(func(r *Replica) {
				if r.substitutes == nil {
					r.substitutes = make(map[substituteKey]*segment.Segment)
				}
				r.substitutes[key] = read
			})
		}
		return read, err
	})
	select {
	case result := <-results:
		return result.Val.(*segment.Segment), result.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// newGap returns the gap that the rendition of selector has in place of replaced.
func newGap(selector string, replaced *segment.Segment) *segment.Segment {
	gap := &segment.Segment{Info: replaced.Info, SavedAt: replaced.SavedAt}
	gap.IsGap = true
	gap.Size = 0
	gap.PartCount = 0
	gap.Digest = segment.Digest{}
	gap.Checksum = 0
	gap.RenditionIndex, _ = gap.Renditions.FindIndex(selector)
	return gap
}

func (r *Replica) expireSubstitutes() {
	maps.DeleteFunc(r.substitutes, func(key substituteKey, _ *segment.Segment) bool {
		_, found := r.cache.findSegment(key.number)
		return !found
	})
}
