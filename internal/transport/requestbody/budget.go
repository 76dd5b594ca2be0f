package requestbody

import (
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/metadata"
)

// Memory limits, in bodies of the maximum size.
const (
	streamBodyCount     = 4
	verifiedBodyCount   = 64
	unverifiedBodyCount = 16
)

const (
	// minBodyLimitBytes keeps a low size limit from reducing the number of streams that a node serves.
	minBodyLimitBytes = 16 << 20
	// maxStreamUploadCount bounds the requests of one stream, however small their bodies are. Held ones do not count.
	maxStreamUploadCount = 256
	// requestOverheadBytes is the charge for the connection and the goroutines of an upload.
	requestOverheadBytes = 64 << 10
	// An upload is advancing if it has received 1/advanceDivisor of its buffer within the last advanceInterval.
	advanceDivisor  = 8
	advanceInterval = time.Second
)

// Budget bounds the memory of a node's uploads, for each stream and in all. At a limit it aborts an
// incomplete upload of the stream that uses the most memory: the one whose last byte is the oldest.
// So stalled uploads block neither another stream nor a retry. It is safe for concurrent use.
type Budget struct {
	streamLimitBytes int

	mu sync.Mutex // Guards the pools, their accounts and their uploads.
	// The pools are separate, so a client without a key cannot abort a verified upload.
	// issued has the keys with metadata.ErrIssuedKeyUnverified, in one account for each stream.
	verified, issued, unverified pool
	lastSequence                 uint64
}

type pool struct {
	limitBytes, usedBytes int
	accounts              map[string]*account
	held                  heldBodies
}

// account is the uploads of one stream key.
type account struct {
	usedBytes int
	uploads   []*Upload
}

// NewBudget returns the Budget of a node whose segments have at most maxBodyBytes.
func NewBudget(maxBodyBytes int) *Budget {
	bodyBytes := max(maxBodyBytes, minBodyLimitBytes) + 2*requestOverheadBytes
	return &Budget{
		streamLimitBytes: streamBodyCount * bodyBytes,
		verified:         pool{limitBytes: verifiedBodyCount * bodyBytes, accounts: make(map[string]*account)},
		issued:           pool{limitBytes: unverifiedBodyCount * bodyBytes, accounts: make(map[string]*account)},
		unverified:       pool{limitBytes: unverifiedBodyCount * bodyBytes, accounts: make(map[string]*account)},
	}
}

// BeginUpload starts an upload whose key is verified, or that another node has forwarded. The
// caller must call Close.
func (b *Budget) BeginUpload(stream, key string) *Upload {
	return b.newUpload(&b.verified, stream, key)
}

// BeginCheckedUpload is BeginUpload for a key whose check has returned keyErr, which is not metadata.ErrInvalidKey.
func (b *Budget) BeginCheckedUpload(stream, key string, keyErr error) *Upload {
	if errors.Is(keyErr, metadata.ErrIssuedKeyUnverified) {
		return b.newUpload(&b.issued, stream, "")
	} else if keyErr != nil {
		return b.newUpload(&b.unverified, stream, key)
	}
	return b.BeginUpload(stream, key)
}

func (b *Budget) newUpload(target *pool, stream, key string) *Upload {
	return &Upload{budget: b, pool: target, stream: stream, accountName: stream + " " + key, closed: make(chan struct{})}
}

// ReserveBytes raises the upload's reservation to a body of byteCount. Its error is an *api.Problem.
func (u *Upload) ReserveBytes(byteCount int) error {
	aborted, isReserved := u.resizeReservation(byteCount + requestOverheadBytes)
	if !isReserved {
		return newMemoryProblem()
	}
	for _, other := range aborted {
		<-other.closed // Its read has already failed.
	}
	return nil
}

func newMemoryProblem() error {
	return api.NewProblem(http.StatusServiceUnavailable, api.ProblemUnavailable,
		"the uploads in progress exceed this node's memory limit for the stream, or for all streams").WithRetryAfter(time.Second)
}

func (u *Upload) resizeReservation(byteCount int) (aborted []*Upload, isReserved bool) {
	u.budget.mu.Lock()
	defer u.budget.mu.Unlock()
	if u.isAborted {
		return nil, false
	}
	if u.sequence == 0 {
		u.budget.lastSequence++
		u.sequence = u.budget.lastSequence
	}
	u.setCharge(byteCount)
	own := u.pool.accounts[u.accountName]
	for {
		var victim *Upload
		switch {
		case own.usedBytes > u.budget.streamLimitBytes || len(own.uploads) > maxStreamUploadCount:
			victim = own.selectVictim(u)
		case u.pool.usedBytes > u.pool.limitBytes:
			victim = u.pool.selectPoolVictim(u)
		default:
			return aborted, true
		}
		if victim == nil {
			u.setCharge(0)
			return nil, false
		}
		victim.isAborted = true
		victim.interruptRead()
		victim.setCharge(0)
		aborted = append(aborted, victim)
	}
}

// selectPoolVictim returns the upload that yields to requester in a full pool, or nil: one of the largest stream, unless that has
// less than the requester's. An advancing upload yields only to an earlier one, or if its stream is larger even without
// it. So the work that is nearest to its end is kept, however many uploads begin.
func (p *pool) selectPoolVictim(requester *Upload) (victim *Upload) {
	own := p.accounts[requester.accountName]
	largestBytes, latest := own.usedBytes-1, requester
	for _, other := range p.accounts {
		candidate := other.selectVictim(requester)
		if candidate == nil {
			continue
		}
		isAdvancing := time.Since(*candidate.advancedAt.Load()) < advanceInterval
		if isLarger := other == own || other.usedBytes > own.usedBytes; isLarger && other.usedBytes > largestBytes &&
			(!isAdvancing || other.usedBytes-candidate.chargedBytes > own.usedBytes) {
			victim, largestBytes = candidate, other.usedBytes
		}
		if candidate.sequence > latest.sequence {
			latest = candidate
		}
	}
	if victim == nil && latest != requester {
		return latest
	}
	return victim
}

// selectVictim returns the incomplete upload whose last byte is the oldest, or nil.
func (a *account) selectVictim(requester *Upload) (victim *Upload) {
	for _, candidate := range a.uploads {
		if candidate != requester && candidate.interruptRead != nil &&
			(victim == nil || candidate.progressAt.Load().Before(*victim.progressAt.Load())) {
			victim = candidate
		}
	}
	return victim
}

// setCharge requires Budget.mu. An upload is in its account while its charge is positive.
func (u *Upload) setCharge(byteCount int) {
	own := u.pool.accounts[u.accountName]
	if own == nil {
		own = new(account)
		u.pool.accounts[u.accountName] = own
	}
	own.uploads = slices.DeleteFunc(own.uploads, func(other *Upload) bool { return other == u })
	if byteCount > 0 {
		own.uploads = append(own.uploads, u)
	} else if len(own.uploads) == 0 {
		delete(u.pool.accounts, u.accountName)
	}
	own.usedBytes += byteCount - u.chargedBytes
	u.pool.usedBytes += byteCount - u.chargedBytes
	u.chargedBytes = byteCount
}
