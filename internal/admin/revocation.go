package admin

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
)

const (
	pathRevocation = "/revocation"
	// queryRecipient makes a server pass the revocation on to that node.
	queryRecipient = "to"
	// deliveryTimeout covers two new connections between regions. It leaves time for another attempt after a takeover.
	deliveryTimeout    = 1500 * time.Millisecond
	deliveryRetryDelay = 100 * time.Millisecond
	// revocationTimeout covers a commit of up to commandTimeout, and then the holders' confirmation. Clients wait 10 s.
	revocationTimeout = 8500 * time.Millisecond
)

// revocationAck is a server's answer to a revocation that it has applied.
type revocationAck struct {
	BootID cluster.BootID `json:"boot_id"`
	// IsSealed and HasVoted refer to metadata.Revocation.Epoch.
	IsSealed bool `json:"is_sealed"`
	HasVoted bool `json:"has_voted"`
}

var errUnconfirmed = errors.New("the change is stored, but not confirmed; repeat the request")

// Recipient is the part of a server that applies revocations.
type Recipient interface {
	ApplyRevocation(revocation metadata.Revocation) error
	// SaveRevocation follows ApplyRevocation, and returns nil once revocation or a later one is synced to disk.
	SaveRevocation(ctx context.Context, revocation metadata.Revocation) error
	// ReportEpoch follows ApplyRevocation. It reports whether this process has sealed revocation.Epoch, or voted to close it.
	ReportEpoch(revocation metadata.Revocation) (isSealed, hasVoted bool)
}

// NewRevocationHandler adds the routes of a Revoker to next, which has the internal routes of the server self.
func NewRevocationHandler(next http.Handler, self cluster.Member, recipient Recipient, transport http.RoundTripper) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", next)
	mux.Handle("POST "+pathSaveRevocation, newSaveHandler(recipient))
	mux.Handle("POST "+pathRevocation, api.NewJSONHandler(func(request *http.Request) (revocationAck, error) {
		revocation, err := decodeRevocation(request)
		if err != nil {
			return revocationAck{}, err
		}
		if to := cluster.NodeID(request.URL.Query().Get(queryRecipient)); to != self.ID {
			ctx, cancel := context.WithTimeout(request.Context(), deliveryTimeout)
			defer cancel()
			return sendRevocation(ctx, transport, revocation, to, to)
		}
		if err := recipient.ApplyRevocation(revocation); err != nil {
			return revocationAck{}, err
		}
		isSealed, hasVoted := recipient.ReportEpoch(revocation)
		return revocationAck{BootID: self.BootID, IsSealed: isSealed, HasVoted: hasVoted}, nil
	}))
	return mux
}

func decodeRevocation(request *http.Request) (revocation metadata.Revocation, err error) {
	if err := json.NewDecoder(request.Body).Decode(&revocation); err != nil {
		return revocation, api.NewInvalidRequest("decode revocation: %v", err)
	}
	return revocation, nil
}

// sendRevocation sends revocation to the server to, by way of the server via.
func sendRevocation(ctx context.Context, transport http.RoundTripper, revocation metadata.Revocation, via, to cluster.NodeID) (revocationAck, error) {
	body, _ := json.Marshal(revocation) // No string or number fails.
	return callNodeWithBody[revocationAck](ctx, transport, http.MethodPost, via, pathRevocation+"?"+url.Values{queryRecipient: {string(to)}}.Encode(), bytes.NewReader(body))
}

// Revoker is a metadata.Client whose rotations and takedowns return only once they are confirmed: the holders of the stream
// cannot save with the earlier key, no lease can be renewed without a takedown, and two servers have the change on disk.
// Servers without etcd keep saving and serving, so the commit alone shows none of that.
type Revoker struct {
	*metadata.Client
	// Transport reaches the listener of Protocol on other nodes.
	Transport http.RoundTripper
}

// RotateKey overrides that of metadata.Client.
func (r Revoker) RotateKey(ctx context.Context, stream string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, revocationTimeout)
	defer cancel()
	commitContext, cancelCommit := context.WithTimeout(ctx, commandTimeout)
	defer cancelCommit()
	key, err := r.Client.RotateKey(commitContext, stream)
	if err != nil {
		return "", err
	}
	return key, r.confirmRevocation(ctx, stream, false)
}

// TakeDownStream overrides that of metadata.Client.
func (r Revoker) TakeDownStream(ctx context.Context, stream string, retireRecord func(metadata.StreamRecord) metadata.StreamRecord) error {
	commitContext, cancelCommit := context.WithTimeout(ctx, commandTimeout)
	defer cancelCommit()
	if err := r.Client.TakeDownStream(commitContext, stream, retireRecord); err != nil {
		return err
	}
	return r.confirmRevocation(ctx, stream, true)
}

// confirmRevocation waits for the holders and for two disks concurrently. The holders' disks therefore delay nothing.
func (r Revoker) confirmRevocation(ctx context.Context, stream string, isTakedown bool) error {
	revocation, err := r.ReadRevocation(ctx, stream)
	if err != nil {
		return fmt.Errorf("%w: %w", errUnconfirmed, err)
	}
	var save sync.WaitGroup
	var saveErr error
	if isTakedown || !revocation.IsFirstKey {
		save.Go(func() { saveErr = r.saveRevocation(ctx, revocation) })
	}
	err = r.waitForEvidence(ctx, revocation, isTakedown)
	save.Wait()
	return cmp.Or(err, saveErr)
}
