package ingress

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/api"
)

const (
	// handshakeTimeout bounds the time until the encoder's key, and openTimeout the cluster's answer to it.
	handshakeTimeout = 10 * time.Second
	openTimeout      = 10 * time.Second
	// rejectionHoldDuration is how long a connection that the cluster has rejected counts as a handshake. It bounds the rate
	// at which one address uses up the ports for connections to a directory node.
	rejectionHoldDuration = time.Second
	maxKeyLength          = 256
)

// session is the state of one call of ServeConnection.
type session struct {
	*Service
	protocol   string
	connection Connection
	logger     *slog.Logger
	stream     string // Empty before readCredentials.
	// cancel closes the connection. The first cause is the result of the session.
	cancel          context.CancelCauseFunc
	isAuthenticated bool
	// openDuration includes the wait for the replacement of a half-open connection.
	openDuration time.Duration
	warnings     inputWarnings
	warningLog   *rate.Limiter
	// backlogPartCount is the number of parts that wait for their upload.
	backlogPartCount atomic.Int64
	// limitRejection is the cluster's latest 429.
	limitRejection atomic.Pointer[timedError]
}

type timedError struct {
	err error
	at  time.Time
}

func (s *session) runSession(ctx context.Context) error {
	removeHandshake, err := s.admission.addHandshake(s.connection.RemoteAddr(), s.cancel)
	if err != nil {
		return s.rejectConnection(ctx, err)
	}
	defer func() { removeHandshake() }()
	publisher, err := s.readCredentials()
	if err == nil {
		defer releasePublisher(ctx, publisher)
		err = s.admission.addBroadcast()
	}
	if err != nil {
		return s.rejectConnection(ctx, err)
	}
	defer s.admission.removeBroadcast()
	if err := s.openBroadcast(ctx, publisher); err != nil {
		time.AfterFunc(rejectionHoldDuration, removeHandshake)
		removeHandshake = func() {}
		return s.rejectConnection(ctx, err)
	}
	removeHandshake()
	s.isAuthenticated = true
	s.logger.Info("broadcast opened", "broadcast", publisher.GetBroadcastID())
	s.countBroadcasts(1)
	defer s.countBroadcasts(-1)
	return s.publishMedia(ctx, publisher)
}

// releasePublisher closes the connections of publisher, without ending its broadcast.
func releasePublisher(ctx context.Context, publisher *client.Publisher) {
	ctx, cancel := context.WithCancel(ctx)
	cancel()
	_ = publisher.Close(ctx) // It sends no request.
}

func (s *session) countBroadcasts(change int64) {
	s.broadcastCount.Add(change)
	s.metrics.broadcasts.WithLabelValues(s.protocol).Add(float64(change))
}

func (s *session) rejectConnection(ctx context.Context, err error) error {
	err = cmp.Or(context.Cause(ctx), err)
	s.connection.Reject(err)
	return err
}

func (s *session) readCredentials() (*client.Publisher, error) {
	timer := time.AfterFunc(handshakeTimeout, func() { s.cancel(fmt.Errorf("%w: no stream key within %v", errTimeout, handshakeTimeout)) })
	defer timer.Stop()
	text, err := s.connection.ReadStreamKey()
	if err != nil {
		return nil, err
	}
	stream, key, err := parseStreamKey(text)
	if err != nil {
		return nil, err
	}
	s.stream, s.logger = stream, s.logger.With("stream", stream)
	publisher, err := client.NewPublisher(client.PublisherOptions{
		URLs: s.options.DirectoryURLs, Stream: stream, Key: key, Transport: s.options.Transport,
		OnRetry: s.recordRetry, GetInputWarning: s.warnings.describeRecentWarnings,
	})
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnauthorized, err)
	}
	return publisher, nil
}

// openBroadcast waits beyond the timeout of publisher while the stream's previous connection at this ingress is silent,
// and uploads a backlog. Without that backlog, another encoder keeps the stream busy.
func (s *session) openBroadcast(ctx context.Context, publisher *client.Publisher) error {
	ctx, cancel := context.WithTimeout(ctx, openTimeout)
	defer cancel()
	for startedAt := time.Now(); ; {
		stored, _ := s.receivers.Load(s.stream)
		previous, _ := stored.(*receiver)
		hadBacklog := previous.hasBacklog() // It keeps the stream busy for api.HeartbeatTimeout after its end.
		err := publisher.OpenBroadcast(ctx)
		s.openDuration = time.Since(startedAt)
		switch problem, isProblem := errors.AsType[*client.Problem](err); {
		case !isProblem || problem.Type != api.ProblemStreamBusy:
			return classifyClusterError(err)
		case ctx.Err() != nil: // The wait was too short to show another encoder.
			return fmt.Errorf("%w: the previous broadcast is not replaced within %v", ErrUnavailable, openTimeout)
		case (!hadBacklog && !previous.hasBacklog()) || !previous.isSilent():
			return ErrStreamBusy
		}
	}
}

func (s *session) publishMedia(ctx context.Context, publisher *client.Publisher) error {
	// The queued segments outlast the connection, but not a rejection by the cluster.
	group, uploadContext := errgroup.WithContext(context.WithoutCancel(ctx))
	startTask := func(run func() error) {
		group.Go(func() error {
			err := RecoverPanic(run)
			s.cancel(err)
			return err
		})
	}
	uploads := &uploadGroup{publisher: publisher, startUploader: func(target partPublisher) *uploader {
		started := newUploader(target, s.metrics, s.options.MaxSegmentBytes, &s.backlogPartCount)
		startTask(func() error { return s.explainUploadError(started.uploadQueue(uploadContext, s.reportDroppedParts)) })
		return started
	}}
	input := newReceiver(ctx, s, uploads)
	s.receivers.Store(s.stream, input)
	defer s.receivers.CompareAndDelete(s.stream, input)
	startTask(func() error {
		if err := publisher.SendHeartbeats(ctx, input.takeActivity); ctx.Err() == nil {
			return classifyClusterError(err)
		}
		s.reportRefusal(ctx, publisher)
		return nil
	})
	readError := input.receiveMedia(ctx)
	s.cancel(readError)
	closeError := uploads.closeQueues(ctx)
	if err := cmp.Or(group.Wait(), readError, closeError); err != nil {
		return err
	}
	return classifyClusterError(publisher.Close(context.WithoutCancel(ctx)))
}

func (s *session) reportDroppedParts(cause error) {
	s.metrics.losses.WithLabelValues(s.protocol).Inc()
	s.warnings.recordWarning("the cluster has dropped the rest of a segment")
	s.logger.Warn("the rest of a segment is dropped", "error", cause)
}

// reportWarning counts media that viewers do not get as the encoder has sent it.
func (s *session) reportWarning(cause string) {
	if s.warnings.recordWarning(cause) && s.warningLog.Allow() {
		s.logger.Warn("input has a problem", "cause", cause)
	}
}

// reportRefusal sends one more heartbeat if the cause of ctx is the encoder's input, so that the stream's health has it.
func (s *session) reportRefusal(ctx context.Context, publisher *client.Publisher) {
	cause := context.Cause(ctx)
	if result := classifyResult(cause); errors.Is(cause, context.Canceled) || (result != resultInvalidInput && result != resultRateLimit) {
		return
	}
	s.warnings.recordWarning("the ingress has closed the connection: " + cause.Error())
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*api.HeartbeatInterval)
	defer cancel()
	_ = publisher.SendHeartbeats(ctx, func() bool { return true }) // The log has the cause in any case.
}

func (s *session) recordRetry(cause error) {
	if problem, isProblem := errors.AsType[*client.Problem](cause); isProblem && problem.Status == http.StatusTooManyRequests {
		s.limitRejection.Store(&timedError{problem, time.Now()})
		s.reportWarning("the cluster delays the uploads: " + problem.Detail)
	}
}

// explainUploadError attributes an expired part to the limit that has delayed it or its predecessors.
func (s *session) explainUploadError(err error) error {
	if latest := s.limitRejection.Load(); latest != nil && errors.Is(err, ErrUnavailable) && time.Since(latest.at) < client.DefaultMaxBacklog/3 {
		return classifyClusterError(latest.err)
	}
	return err
}

// classifyClusterError wraps an error of a client.Publisher in the matching error of this package.
func classifyClusterError(err error) error {
	switch problem, isProblem := errors.AsType[*client.Problem](err); {
	case err == nil:
		return nil
	case !isProblem:
	case problem.Status == http.StatusUnauthorized, problem.Status == http.StatusForbidden:
		return ErrUnauthorized
	case problem.Type == api.ProblemStreamBusy, problem.Type == api.ProblemBroadcastReplaced:
		return ErrStreamBusy
	case problem.Status == http.StatusTooManyRequests, problem.Status == http.StatusRequestEntityTooLarge:
		return fmt.Errorf("%w: %w", errRateLimit, err)
	}
	return fmt.Errorf("%w: %w", ErrUnavailable, err)
}
