package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/segment"
)

// Rendition describes one encoding of a broadcast: Name, BitrateBps and optionally Codecs, Width and Height.
type Rendition = segment.Rendition

// errRenditionRequired is the result of an upload through a Publisher that has renditions.
var errRenditionRequired = errors.New("the broadcast has renditions, expected each upload through Publisher.SelectRendition")

// RenditionPublisher uploads one rendition. Its methods must not overlap, but may run concurrently with those of other
// renditions. They must return before Publisher.Close is called.
type RenditionPublisher struct{ publisher *Publisher }

// SetRenditions is PublisherOptions.Renditions for a caller that learns them after OpenBroadcast. It must precede every
// upload and SelectRendition.
func (p *Publisher) SetRenditions(renditions []Rendition) (err error) {
	if p.nextIndex > 0 || len(p.renditionPublishers) > 0 {
		return errors.New("SetRenditions follows an upload or SelectRendition, expected it before both")
	}
	p.renditions, err = segment.NewRenditions(renditions)
	return err
}

// SelectRendition returns the uploader of the rendition with name. Each call returns the same one.
func (p *Publisher) SelectRendition(name string) (*RenditionPublisher, error) {
	index, found := p.renditions.FindIndex(name)
	if !found {
		return nil, api.NewUnknownRenditionProblem(http.StatusBadRequest, name, p.renditions)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.renditionPublishers[name] == nil {
		uploader := &Publisher{
			options: p.options, broadcastState: p.broadcastState, rendition: name, indexedBroadcastID: p.broadcastID, hedgeDelay: maxUploadHedgeDelay,
		}
		uploader.options.BitrateBps = p.renditions.GetRendition(index).BitrateBps
		uploader.options.OnRetry = func(cause error) {
			p.retryMu.Lock()
			defer p.retryMu.Unlock()
			p.options.OnRetry(fmt.Errorf("rendition %s: %w", name, cause))
		}
		p.renditionPublishers[name] = &RenditionPublisher{uploader}
	}
	return p.renditionPublishers[name], nil
}

// PublishSegment is Publisher.PublishSegment. Its error is ErrSegmentDropped too if the cluster has marked a gap for segment.Index.
func (r *RenditionPublisher) PublishSegment(ctx context.Context, segment Segment) (uint64, error) {
	return r.publisher.PublishSegment(ctx, segment)
}

// PublishParts is Publisher.PublishParts. A part with another Index than its predecessor begins a new segment.
func (r *RenditionPublisher) PublishParts(ctx context.Context, parts <-chan Part, reportResult func(PartResult)) error {
	return r.publisher.PublishParts(ctx, parts, reportResult)
}

// checkUploader returns the reason why p cannot upload, or nil.
func (p *Publisher) checkUploader() error {
	switch {
	case p.isClosed:
		return ErrClosed
	case p.rendition == "" && !p.renditions.IsZero():
		return errRenditionRequired
	}
	return nil
}

// adoptIndex makes index the next one of a rendition.
func (p *Publisher) adoptIndex(index uint64) error {
	if index < p.nextIndex {
		return fmt.Errorf("a segment of rendition %s has Index %d, expected at least %d", p.rendition, index, p.nextIndex)
	}
	p.nextIndex = index
	return nil
}

// declarationInputs are the values on which the result of declareRenditions depends.
type declarationInputs struct{ bitrateBps, maxBitrateBps int64 }

// declareRenditions returns the list for an upload of p, whose own rendition may have reached bitrateBps.
func (p *Publisher) declareRenditions(bitrateBps int64) segment.Renditions {
	inputs := declarationInputs{bitrateBps, p.maxBitrateBps}
	if inputs == p.declaredFor {
		return p.declared
	}
	elements := p.renditions.ListRenditions()
	for index, rendition := range elements {
		if rendition.Name == p.rendition {
			elements[index].BitrateBps = bitrateBps
		} else if p.maxBitrateBps != 0 {
			elements[index].BitrateBps = min(rendition.BitrateBps, p.maxBitrateBps)
		}
	}
	p.declared, _ = segment.NewRenditions(elements) // Positive bitrates keep a list valid.
	p.declaredFor = inputs
	return p.declared
}
