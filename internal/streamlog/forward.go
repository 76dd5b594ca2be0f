package streamlog

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/ingest"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/streamlog/logpb"
	"bitlark.example/bitlark/internal/streamlog/ownership"
	"bitlark.example/bitlark/internal/timing"
)

const (
	submitTimeout    = 6 * time.Second
	submitRetryDelay = 200 * time.Millisecond
	// While an owner has not answered for ownerCheckDelay, its backup is asked who the owner is.
	ownerCheckDelay    = 500 * time.Millisecond
	ownerCheckInterval = 100 * time.Millisecond
	// All requests together make at most maxOwnerChecksPerSecond of those calls. The 50 broadcasts of a lost server need 500.
	maxOwnerChecksPerSecond = 500
	// waitingRequestTime is what each request that waits for another server adds to the intervals of all such requests.
	waitingRequestTime = 500 * time.Microsecond
	// inspectionDelay is the wait after which the backup's view is not trusted either.
	inspectionDelay = 2 * time.Second
	describeTimeout = time.Second
)

// UploadSegment saves upload on two servers, by way of the stream's owner. Its error is an
// *api.Problem. After status 503 the outcome is unknown, and the same upload may be retried.
func (s *Service) UploadSegment(ctx context.Context, upload ingest.Upload) (ingest.Result, error) {
	startedAt := time.Now()
	result, err := s.saveUpload(ctx, upload)
	status := http.StatusOK
	if problem, isProblem := errors.AsType[*api.Problem](err); isProblem {
		status = problem.Status
	} else if result.Created {
		status = http.StatusCreated
		s.metrics.saveSeconds.Observe(time.Since(startedAt).Seconds())
	}
	if status != http.StatusTooEarly { // No client gets that status.
		s.metrics.uploads.WithLabelValues(strconv.Itoa(status)).Inc()
	}
	return result, err
}

func (s *Service) saveUpload(ctx context.Context, upload ingest.Upload) (ingest.Result, error) {
	request, err := s.newUploadRequest(upload)
	switch {
	case err != nil:
		return ingest.Result{}, err
	case len(upload.Body) == 0:
		return ingest.Result{}, api.NewInvalidRequest("the segment body is empty")
	case len(upload.Body) > s.options.MaxSegmentBytes:
		return ingest.Result{}, api.NewTooLargeProblem(s.options.MaxSegmentBytes)
	}
	request.Body, request.RequestId = upload.Body, cmp.Or(upload.RequestID, rand.Uint64()|1)
	response, err := s.submitRequest(ctx, request, mayDelegateStart(upload))
	if err != nil {
		return ingest.Result{}, err
	}
	return ingest.Result{Number: response.Number, Created: response.Created, UploadURLs: s.listUploadURLs(request.Stream, response.Route)}, nil
}

// OpenBroadcast implements ingest.Publisher.
func (s *Service) OpenBroadcast(ctx context.Context, stream, key, broadcastID string) (api.OpenResult, error) {
	request, err := newSubmitRequest(stream, key, broadcastID)
	if err != nil {
		return api.OpenResult{}, err
	}
	request.Open = true
	response, err := s.submitRequest(ctx, request, false)
	if err != nil {
		return api.OpenResult{}, err
	}
	return api.OpenResult{UploadURLs: s.listUploadURLs(request.Stream, response.Route), MaxBitrateBps: s.options.MaxBitrateBps}, nil
}

// EndBroadcast ends a broadcast. It succeeds without effect if the broadcast is not the current
// one. Its error is an *api.Problem.
func (s *Service) EndBroadcast(ctx context.Context, stream, key, broadcastID string) error {
	request, err := newSubmitRequest(stream, key, broadcastID)
	if err != nil {
		return err
	}
	request.End = true
	_, err = s.submitRequest(ctx, request, false)
	return err
}

// submitRequest follows redirects and takeovers until an owner answers. A stream without holders
// goes to this server, or to its delegate if mayDelegate is true.
func (s *Service) submitRequest(ctx context.Context, request *logpb.SubmitRequest, mayDelegate bool) (*logpb.SubmitResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, submitTimeout)
	defer cancel()
	record := s.getKnownRecord(request.Stream)
	route := s.routes.mergeRoute(request.Stream, logpb.EncodeRoute(record))
	if route.GetOwner() == "" && (request.End || request.Index > 0 || request.Part.GetIndex() > 0) {
		route = s.locateRoute(ctx, request.Stream)
	}
	isDelegated := false
	if route.GetOwner() == "" && !request.End {
		delegate, endStart, err := s.admitStart(ctx, request, mayDelegate)
		if err != nil {
			return nil, err
		}
		defer endStart()
		if route = s.routes.mergeRoute(request.Stream, route); route.GetOwner() == "" && delegate != "" {
			route = &logpb.Route{Epoch: route.GetEpoch(), Owner: delegate} // It must not enter the route cache.
			isDelegated = true
		}
	}
	for ; ; record = s.getKnownRecord(request.Stream) {
		response := s.submitToOwner(ctx, route, record, request)
		if response == nil {
			return nil, s.explainTimeout(request.Stream)
		}
		newest := s.routes.mergeRoute(request.Stream, response.Route)
		switch {
		case response.Problem != nil:
			return nil, logpb.DecodeProblem(response.Problem)
		case !response.Redirected:
			if isDelegated && response.Created {
				s.link.recordDelegatedStart(request, s.getDeclaredBitrate(request))
			}
			return response, nil
		case newest.GetEpoch() == route.GetEpoch(): // The owner has not learned of its epoch yet.
			timing.SleepFor(ctx, submitRetryDelay)
		}
		route = newest
	}
}

// explainTimeout returns the 503 for a request of stream that no owner has answered.
func (s *Service) explainTimeout(stream string) *api.Problem {
	if err := s.options.Metadata.CheckHistoryIntact(); err != nil {
		return api.NewProblem(http.StatusServiceUnavailable, api.ProblemUnavailable, "no owner of stream %q has answered: %v", stream, err)
	}
	var blocked *api.Problem
	s.runWithNodeLock(func(node *ownership.Node, _ time.Time) {
		blocked = cmp.Or(node.ExplainBlockedRecovery(stream), node.ExplainDiskFaults(stream))
	})
	return cmp.Or(blocked, api.NewProblem(http.StatusServiceUnavailable, api.ProblemUnavailable,
		"the owner of stream %q or the metadata store did not answer within %v", stream, submitTimeout))
}

// submitToOwner returns the answer of route's owner, or a redirect as soon as the stream has
// another owner, or nil once ctx ends. record is the newest that this server knows.
func (s *Service) submitToOwner(
	ctx context.Context, route *logpb.Route, record metadata.StreamRecord, request *logpb.SubmitRequest,
) *logpb.SubmitResponse {
	self := string(s.options.Self.ID)
	owner := cmp.Or(route.GetOwner(), self)
	if owner != self {
		if problem := s.acquireLink(ctx, request); problem != nil {
			return &logpb.SubmitResponse{Problem: logpb.EncodeProblem(problem)}
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	var redirect *logpb.SubmitResponse
	// An owner redirects its queued requests by itself when it learns of a later epoch.
	if owner != self || record.Retired || record.Owner.BootID != s.options.Self.BootID {
		s.waitingRequestCount.Add(1)
		defer s.waitingRequestCount.Add(-1)
		watcher.Go(func() {
			if newer := s.waitForNewOwner(ctx, request.Stream, owner, route); newer != nil {
				redirect = &logpb.SubmitResponse{Redirected: true, Route: newer}
				cancel()
			}
		})
	}
	response, err := s.callOwner(ctx, owner, request)
	for err != nil && timing.SleepFor(ctx, s.stretchInterval(submitRetryDelay)) {
		response, err = s.callOwner(ctx, owner, request)
	}
	cancel()
	watcher.Wait()
	if owner != self {
		s.recordForwarding(request, response)
	}
	return cmp.Or(response, redirect)
}

// stretchInterval returns interval, or more if so many requests wait for other servers that their repetitions would load this one.
func (s *Service) stretchInterval(interval time.Duration) time.Duration {
	return max(interval, min(time.Duration(s.waitingRequestCount.Load())*waitingRequestTime, inspectionDelay))
}

// waitForNewOwner returns a later route than route that does not name owner, or the known route if owner has a new relay,
// or nil once ctx ends.
func (s *Service) waitForNewOwner(ctx context.Context, stream, owner string, route *logpb.Route) *logpb.Route {
	startedAt := time.Now()
	askedAt := startedAt
	isNewOwner := func(newest *logpb.Route) bool {
		return newest.GetEpoch() > route.GetEpoch() && cmp.Or(newest.Owner, string(s.options.Self.ID)) != owner
	}
	for delay := ownerCheckDelay; timing.SleepFor(ctx, delay); delay = s.stretchInterval(ownerCheckInterval) {
		newest := s.getKnownRoute(stream)
		// Without a known owner the request waits for the metadata store, so the interval doubles.
		if !isNewOwner(newest) && newest.GetOwner() == "" && time.Since(askedAt) < askedAt.Sub(startedAt) {
			continue
		}
		// Under CPU saturation every owner is slow, and these calls would take the CPU time of the saves.
		if !isNewOwner(newest) && s.options.IsSaturated() && time.Since(askedAt) < queueTimeout {
			continue
		}
		if !isNewOwner(newest) && !s.ownerChecks.Allow() {
			continue
		}
		askedAt = time.Now()
		isBackupInformed := false
		if !isNewOwner(newest) && newest.GetBackup() != "" {
			request := &logpb.DescribeRequest{Stream: stream}
			if time.Since(startedAt) > ownerAnswerTime && !s.options.IsSaturated() {
				request.UnreachableEpoch = newest.Epoch
			}
			described := s.describeStream(ctx, newest.Backup, request)
			isBackupInformed = described.GetRoute().GetEpoch() >= newest.Epoch
			newest = s.getKnownRoute(stream)
			if described == nil && !isNewOwner(newest) && newest.Owner != string(s.options.Self.ID) &&
				!s.options.IsSaturated() && s.findRelay(ctx, stream, newest) {
				return newest
			}
		}
		if !isNewOwner(newest) && ctx.Err() == nil && (!isBackupInformed || time.Since(startedAt) > inspectionDelay) {
			if newest.GetOwner() != "" {
				s.inspectStream(stream)
			}
			newest = s.locateRoute(ctx, stream)
		}
		if isNewOwner(newest) {
			return newest
		}
	}
	return nil
}

// listUploadURLs returns the URLs of the owner, of the backup, which succeeds a failed owner, and
// of another server in the owner's region.
func (s *Service) listUploadURLs(stream string, route *logpb.Route) []string {
	roster := s.options.Metadata.GetRoster()
	var urls []string
	owner, _ := roster.GetMember(cluster.NodeID(route.Owner))
	backup, _ := roster.GetMember(cluster.NodeID(route.Backup))
	fallback := selectServer(roster.ListMembers(cluster.RoleServer, owner.Region), stream, owner.ID, backup.ID)
	for _, member := range []cluster.Member{owner, backup, fallback} {
		if member.PublicURL != "" && !member.CertificateUnusable {
			urls = append(urls, cmp.Or(member.PriorityURL, member.PublicURL))
		}
	}
	if len(urls) == 0 && owner.PublicURL != "" { // After a restore all may be recovering, which stops only playback.
		return []string{cmp.Or(owner.PriorityURL, owner.PublicURL)}
	}
	return urls
}

// selectServer returns the running member with the highest rendezvous score for key, or the zero
// Member.
func selectServer(members []cluster.Member, key string, excluded ...cluster.NodeID) cluster.Member {
	var best cluster.Member
	var bestScore uint64
	for _, member := range members {
		score := cluster.ComputeRendezvousScore(key, member.ID)
		if member.Live && !member.Draining && !slices.Contains(excluded, member.ID) && score >= bestScore {
			best, bestScore = member, score
		}
	}
	return best
}
