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
	"syscall"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/timing"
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

// receipt is a server's answer to a revocation that it has applied.
type receipt struct {
	BootID cluster.BootID `json:"boot_id"`
	// HoldsStream is true while the server is the owner or backup of the stream.
	HoldsStream bool `json:"holds_stream"`
}

var errOwnerUnconfirmed = errors.New("the earlier key is revoked, but its owner may not know that; repeat the request")

// Recipient is the part of a server that applies revocations.
type Recipient interface {
	ApplyRevocation(revocation metadata.Revocation) error
	// SaveRevocation follows ApplyRevocation, and returns nil once revocation or a later one is synced to disk.
	SaveRevocation(ctx context.Context, revocation metadata.Revocation) error
	HoldsStream(stream string) bool
}

// NewRevocationHandler adds the routes of a Revoker to next, which has the internal routes of the server self.
func NewRevocationHandler(next http.Handler, self cluster.Member, recipient Recipient, transport http.RoundTripper) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", next)
	mux.Handle("POST "+pathSaveRevocation, newSaveHandler(recipient))
	mux.Handle("POST "+pathRevocation, api.NewJSONHandler(func(request *http.Request) (receipt, error) {
		revocation, err := decodeRevocation(request)
		if err != nil {
			return receipt{}, err
		}
		if to := cluster.NodeID(request.URL.Query().Get(queryRecipient)); to != self.ID {
			ctx, cancel := context.WithTimeout(request.Context(), deliveryTimeout)
			defer cancel()
			return sendRevocation(ctx, transport, revocation, to, to)
		}
		err = recipient.ApplyRevocation(revocation)
		return receipt{BootID: self.BootID, HoldsStream: recipient.HoldsStream(revocation.Stream)}, err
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
func sendRevocation(ctx context.Context, transport http.RoundTripper, revocation metadata.Revocation, via, to cluster.NodeID) (receipt, error) {
	body, _ := json.Marshal(revocation) // No string or number fails.
	return callNodeWithBody[receipt](ctx, transport, http.MethodPost, via, pathRevocation+"?"+url.Values{queryRecipient: {string(to)}}.Encode(), bytes.NewReader(body))
}

// Revoker is a metadata.Client whose rotations and takedowns return only once the holders of the stream cannot save
// with the earlier key, and a server has the change on disk. The holders may lack etcd, and keep saving with the key that they have cached.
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
	var formerHolders []cluster.NodeID
	err := r.Client.TakeDownStream(commitContext, stream, func(record metadata.StreamRecord) metadata.StreamRecord {
		formerHolders = record.FormerHolders
		return retireRecord(record)
	})
	if err != nil {
		return err
	}
	var deliveries sync.WaitGroup
	defer deliveries.Wait()
	for _, id := range formerHolders {
		deliveries.Go(func() { r.informFormerHolder(ctx, stream, id) })
	}
	return r.confirmRevocation(ctx, stream, true)
}

// informFormerHolder needs no receipt: the server saves nothing, and may have been gone for long. It may still store segments.
func (r Revoker) informFormerHolder(ctx context.Context, stream string, id cluster.NodeID) {
	ctx, cancel := context.WithTimeout(ctx, deliveryTimeout)
	defer cancel()
	if revocation, err := r.ReadRevocation(ctx, stream); err == nil {
		_, _ = r.deliverRevocation(ctx, revocation, id, revocation.Takedown.Owner.ID)
	}
}

// confirmRevocation waits for the holders and for a disk concurrently. The holders' disks therefore delay nothing.
func (r Revoker) confirmRevocation(ctx context.Context, stream string, isTakedown bool) error {
	revocation, err := r.ReadRevocation(ctx, stream)
	if err != nil {
		return fmt.Errorf("%w: %w", errOwnerUnconfirmed, err)
	}
	var save sync.WaitGroup
	var saveErr error
	if isTakedown || !revocation.IsFirstKey {
		save.Go(func() { saveErr = r.saveRevocation(ctx, revocation) })
	}
	err = r.waitForHolders(ctx, revocation, isTakedown)
	save.Wait()
	return cmp.Or(err, saveErr)
}

func (r Revoker) waitForHolders(ctx context.Context, revocation metadata.Revocation, isTakedown bool) error {
	stream := revocation.Stream
	for {
		var cause, err error
		var owner, backup metadata.Holder
		if isTakedown {
			owner, backup = revocation.Takedown.Owner, revocation.Takedown.Backup
		} else if revocation.Record.Live { // The next broadcast needs a new record, with which its owner reads the key.
			owner, backup = revocation.Record.Owner, revocation.Record.Backup
		}
		switch {
		case revocation.MayHaveUnknownPair && !revocation.IsFirstKey && !r.isLiveProcess(owner):
			cause = metadata.ErrServersAwaited
		case owner.ID == "" || r.informHolders(ctx, revocation, owner, backup, isTakedown):
			return nil
		default:
			cause = fmt.Errorf("the owner %q of stream %q has not confirmed that; remove that server if it is gone", owner.ID, stream)
		}
		if err = timing.WaitForChange(ctx, nil, deliveryRetryDelay); err == nil {
			revocation, err = r.ReadRevocation(ctx, stream)
		}
		if err != nil {
			return fmt.Errorf("%w: %w", errOwnerUnconfirmed, cause)
		}
	}
}

// isLiveProcess reports whether holder is in contact with etcd. After a restore, it is then no holder of an earlier generation.
func (r Revoker) isLiveProcess(holder metadata.Holder) bool {
	member, _ := r.GetRoster().GetMember(holder.ID)
	return member.Live && member.BootID == holder.BootID
}

// informHolders reports whether the owner has applied revocation, or the pair can no longer save.
func (r Revoker) informHolders(ctx context.Context, revocation metadata.Revocation, owner, backup metadata.Holder, isTakedown bool) bool {
	var deliveries sync.WaitGroup
	defer deliveries.Wait()
	deliveryContext, cancel := context.WithTimeout(ctx, deliveryTimeout)
	defer cancel()
	var backupReceipt receipt
	var backupErr error
	deliveries.Go(func() {
		backupReceipt, backupErr = r.deliverRevocation(deliveryContext, revocation, backup.ID, owner.ID)
	})
	_, ownerErr := r.deliverRevocation(deliveryContext, revocation, owner.ID, backup.ID)
	if ownerErr == nil && !isTakedown {
		return true
	}
	deliveries.Wait() // The backup also stores the window that a takedown deletes.
	hasBackupLeft := backupErr == nil && (backupReceipt.BootID != backup.BootID || (isTakedown && !backupReceipt.HoldsStream))
	return ownerErr == nil || hasBackupLeft || r.isGone(ctx, owner, ownerErr) || r.isGone(ctx, backup, backupErr)
}

// deliverRevocation sends revocation to a holder directly and through its partner, and returns the first receipt.
// Its error is that of the direct request.
func (r Revoker) deliverRevocation(ctx context.Context, revocation metadata.Revocation, to, partner cluster.NodeID) (receipt, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var relay sync.WaitGroup
	var relayed receipt
	var relayErr error
	relay.Go(func() {
		if relayed, relayErr = sendRevocation(ctx, r.Transport, revocation, partner, to); relayErr == nil {
			cancel()
		}
	})
	direct, err := sendRevocation(ctx, r.Transport, revocation, to, to)
	if err == nil {
		cancel()
	}
	if relay.Wait(); err != nil && relayErr == nil {
		return relayed, nil
	}
	return direct, err
}

// isGone reports whether the process holder, to which a delivery has ended with deliveryErr, has stopped for good.
// An expired lease alone does not show that: a pair keeps saving without etcd.
func (r Revoker) isGone(ctx context.Context, holder metadata.Holder, deliveryErr error) bool {
	isRegistered, hasLease, err := r.ReadHolderState(ctx, holder)
	return err == nil && (!isRegistered || (!hasLease && errors.Is(deliveryErr, syscall.ECONNREFUSED)))
}
