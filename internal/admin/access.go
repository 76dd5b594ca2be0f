package admin

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"sync"

	"bitlark.example/bitlark/internal/access"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/timeouts"
	"bitlark.example/bitlark/internal/timing"
)

// heldRequestDelay follows the confirmation that a stream is private. A request that arrives at the end of the last
// earlier lease is held for up to that long, and the broadcast continues meanwhile.
const heldRequestDelay = timeouts.HeaderDeadline

func (s *Service) setStreamAccess(ctx context.Context, writer http.ResponseWriter, request *http.Request, stream string) error {
	var parsed api.AccessRequest
	const expectedForm = `{"private": true}`
	if err := decodeRequestBody(http.MaxBytesReader(writer, request.Body, maxRequestBytes), &parsed, expectedForm); err != nil {
		return err
	}
	if parsed.Private == nil {
		return api.NewInvalidRequest("the body lacks the field private, expected %s", expectedForm)
	}
	if err := checkAccessSettings(s.options.Policies, stream, *parsed.Private); err != nil {
		return err
	}
	if !*parsed.Private { // Without a version, a late copy of this call could lift a later restriction.
		ctx = api.RequireVersion(ctx)
	}
	if err := s.options.Metadata.SetStreamAccess(ctx, stream, *parsed.Private); err != nil {
		return err
	}
	s.options.Logger.Info("stream access set", "stream", stream, "private", *parsed.Private)
	writer.WriteHeader(http.StatusNoContent)
	return nil
}

func checkAccessSettings(policies access.PolicySource, stream string, isPrivate bool) error {
	switch {
	case isPrivate && len(policies.GetSecrets()) == 0:
		return api.NewProblem(http.StatusConflict, api.ProblemAccessConflict,
			"no node has a playback secret, so nobody could watch stream %q; set playback-secret-file on the directory nodes", stream)
	case !isPrivate && policies.GetPolicy(stream).IsPrivate:
		return api.NewProblem(http.StatusConflict, api.ProblemAccessConflict,
			"stream %q matches a pattern of private-streams, which this call cannot override; remove the pattern first", stream)
	}
	return nil
}

// SetStreamAccess overrides that of metadata.Client. Only a restriction needs the evidence of the stream's servers.
func (r Revoker) SetStreamAccess(ctx context.Context, stream string, isPrivate bool) error {
	confirmContext, cancel := context.WithTimeout(ctx, revocationTimeout-heldRequestDelay)
	defer cancel()
	if err := r.Client.SetStreamAccess(confirmContext, stream, isPrivate); err != nil {
		return err
	}
	revocation, err := r.ReadRevocation(confirmContext, stream)
	if err != nil {
		return fmt.Errorf("%w: %w", errUnconfirmed, err)
	}
	var save sync.WaitGroup
	var saveErr error
	save.Go(func() { saveErr = r.saveRevocation(ctx, revocation) })
	if isPrivate {
		err = r.waitForLeaseGroups(confirmContext, revocation)
		if err == nil && !timing.SleepFor(ctx, heldRequestDelay) {
			err = fmt.Errorf("%w: %w", errUnconfirmed, ctx.Err())
		}
	}
	save.Wait()
	return cmp.Or(err, saveErr)
}

// waitForLeaseGroups returns nil once no lease of the stream can be renewed without revocation. Each later
// record has revocation.Access itself.
func (r Revoker) waitForLeaseGroups(ctx context.Context, revocation metadata.Revocation) error {
	groups := append(revocation.Unconfirmed.ListLeaseGroups(), revocation.Record.ListLeaseGroups()...)
	if len(groups) == 0 {
		return nil
	}
	return repeatUntilConfirmed(ctx, func() *evidence {
		return r.collectEvidence(ctx, revocation, evidence{record: metadata.StreamRecord{Stream: revocation.Stream}, groups: groups, permitsSaves: true})
	})
}
