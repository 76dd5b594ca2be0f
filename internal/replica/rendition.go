package replica

import (
	"cmp"
	"context"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/segment"
)

// A replica whose key names a rendition is superseded once a new broadcast lacks that rendition, or has it as its default.
// It then has no source and is not reported, and its viewers continue on the replica of the default rendition.

func (r *Replica) isSuperseded() bool { return r.selector != "" && r.location.GetReplicaKey() != r.key }

// adoptSupersedingLocation starts r if the replica of the default rendition shows that the broadcast lacks r's. A subscriber
// with an outdated location then learns the new one, and not only that this server has no such replica.
func (r *Replica) adoptSupersedingLocation(now time.Time) {
	newest := r.hub.findNewestLocation(r.stream, r.selector)
	if newest.Stream != "" && newest.SelectRendition(r.selector).GetReplicaKey() != r.key {
		r.setLocation(newest, now)
	}
}

// GetKey returns the replica's key. It takes no lock.
func (r *Replica) GetKey() cluster.ReplicaKey { return r.key }

// ResolveKey returns the replica key for a reader of stream with selector, by the newest location that this server has.
// Without any, the key has selector, and a directory node resolves it.
func (h *Hub) ResolveKey(stream, selector string) cluster.ReplicaKey {
	key := cluster.FormatReplicaKey(stream, selector)
	if selector == "" {
		return key
	}
	return cmp.Or(h.findNewestLocation(stream, selector).SelectRendition(selector).GetReplicaKey(), key)
}

// FindRenditions returns the renditions of stream that the replica of selector or the default one knows, or the zero value.
func (h *Hub) FindRenditions(stream, selector string) segment.Renditions {
	return h.findNewestLocation(stream, selector).Renditions
}

// findNewestLocation returns the newer location of the two replicas that may serve selector, or the zero value.
func (h *Hub) findNewestLocation(stream, selector string) (newest cluster.StreamLocation) {
	for _, candidate := range [...]cluster.ReplicaKey{cluster.FormatReplicaKey(stream, selector), cluster.FormatReplicaKey(stream, "")} {
		if value, found := h.replicas.Load(candidate); found {
			if location := value.(*Replica).GetSnapshot().Location; location.Stream != "" && !isNewerLocation(newest, location) {
				newest = location
			}
		}
	}
	return newest
}

// AcquireRendition is AcquireReplica for the rendition of stream that selector resolves to. The renditions are a fact of the stream,
// so the replica gets the newest location that this server has, even if the directory is outdated or does not answer.
func (h *Hub) AcquireRendition(ctx context.Context, stream, selector string) (*Replica, error) {
	acquired, err := h.AcquireReplica(ctx, h.ResolveKey(stream, selector))
	if selector == "" {
		return acquired, err
	}
	if key := h.ResolveKey(stream, selector); err == nil && key != acquired.key {
		defer acquired.ReleaseReference()
		acquired, err = h.AcquireReplica(ctx, key)
	}
	newest := h.findNewestLocation(stream, selector)
	switch {
	case err != nil && !newest.Live:
		return nil, err
	case err != nil:
		acquired = h.lockReplica(newest.SelectRendition(selector).GetReplicaKey())
		acquired.referenceCount++
	case acquired.GetSnapshot().Location == newest.SelectRendition(acquired.selector):
		return acquired, nil
	default:
		acquired.mu.Lock()
	}
	defer acquired.releaseLock()
	acquired.learnLocation(newest, time.Now())
	if acquired.upstream.source == "" {
		acquired.selectSource(time.Now())
	}
	return acquired, nil
}

// updateStreamReplicas calls update for the replica of each rendition of stream, with its lock held.
func (h *Hub) updateStreamReplicas(stream string, update func(r *Replica)) {
	h.updateReplica(cluster.FormatReplicaKey(stream, ""), update)
	for _, value := range h.namedReplicas.Range {
		if r := value.(*Replica); r.stream == stream {
			r.applyUpdate(update)
		}
	}
}

// lockOrigin returns the replica of rendition with its lock held. It makes this server an origin, unless a newer epoch is known.
func (h *Hub) lockOrigin(location cluster.StreamLocation, rendition segment.RenditionRef) (*Replica, time.Time) {
	key := location.GetReplicaKey()
	if rendition.RenditionIndex > 0 {
		key = cluster.FormatReplicaKey(location.Stream, rendition.GetRenditionName())
	}
	r, now := h.lockReplica(key), time.Now()
	if previous := r.location.Renditions; r.selector == "" && !previous.IsZero() && previous != location.Renditions {
		r.releaseLock() // Nothing else tells the replica of a rendition that a new broadcast lacks.
		h.updateStreamReplicas(location.Stream, func(r *Replica) { r.setLocation(location, now) })
		r = h.lockReplica(key)
	}
	r.becomeOrigin(location, now)
	return r, now
}

// measureRendition records the format and the peak bitrate of saved in the replica of the default rendition, so
// that a server can describe every rendition without a copy of it. It takes the lock itself.
func (h *Hub) measureRendition(location cluster.StreamLocation, saved *segment.Segment) {
	index, found := location.Renditions.FindIndex(saved.GetRenditionName())
	if !found || saved.IsGap || h.options.InspectFormat == nil {
		return
	}
	inspected := h.options.InspectFormat(saved.Body)
	r, now := h.lockOrigin(location, segment.RenditionRef{})
	defer r.releaseLock()
	elements := location.Renditions.ListRenditions()
	for other, declared := range elements {
		if earlier, found := r.measured.FindIndex(declared.Name); found && other != index {
			elements[other] = r.measured.GetRendition(earlier)
		}
	}
	elements[index] = elements[index].WithFormat(inspected)
	elements[index].BitrateBps = cmp.Or(saved.PeakBitrateBps, elements[index].BitrateBps)
	if slices.Equal(elements, r.measured.ListRenditions()) {
		return
	}
	if list, err := segment.NewRenditions(elements); err == nil { // A body can state any resolution.
		r.setMeasuredRenditions(list, now)
	}
}

func (r *Replica) setMeasuredRenditions(measured segment.Renditions, now time.Time) {
	if measured != r.measured {
		r.measured = measured
		r.publishSnapshot(false)
		r.sendStatus(now, true, false)
	}
}
