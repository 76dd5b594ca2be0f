package requestbody

import (
	"bytes"
	"net/http"
)

// heldOverheadBytes replaces requestOverheadBytes for a request that has left its connection.
const heldOverheadBytes = 16 << 10

// heldBodies is the part of a pool that has outlasted its responses. It may take half of the pool.
type heldBodies struct {
	usedBytes      int
	bytesByAccount map[string]int
}

// IsHeld reports whether the request of writer has got its response, and its body stays in memory for further attempts.
func IsHeld(writer http.ResponseWriter) bool {
	holder, canHold := writer.(interface{ IsHeld() bool })
	return canHold && holder.IsHeld()
}

// HoldBody moves the complete body of u out of the limits of its stream's running uploads, or returns false if there is no
// memory for that. A stream may hold as much as it leaves free for others, and at least its limit. A second call has no effect.
// Unlike the other methods, it may run in another goroutine, between ReadBody and Close.
func (u *Upload) HoldBody() bool {
	b := u.budget
	b.mu.Lock()
	defer b.mu.Unlock()
	if u.heldBytes > 0 {
		return true
	}
	target, name, byteCount := &b.verified, u.stream, u.chargedBytes-requestOverheadBytes+heldOverheadBytes
	if u.pool == &b.unverified {
		target, name = u.pool, u.accountName
	}
	freeBytes := target.limitBytes/2 - target.held.usedBytes - byteCount
	if freeBytes < 0 || target.held.bytesByAccount[name]+byteCount > max(freeBytes, b.streamLimitBytes) ||
		(target != u.pool && target.usedBytes+byteCount > target.limitBytes) {
		return false
	}
	u.setCharge(0)
	u.pool, u.accountName, u.heldBytes = target, name, byteCount
	u.addHeldBytes(byteCount)
	return true
}

// addHeldBytes requires Budget.mu.
func (u *Upload) addHeldBytes(byteCount int) {
	held := &u.pool.held
	if held.bytesByAccount == nil {
		held.bytesByAccount = make(map[string]int)
	}
	if held.bytesByAccount[u.accountName] += byteCount; held.bytesByAccount[u.accountName] == 0 {
		delete(held.bytesByAccount, u.accountName)
	}
	held.usedBytes += byteCount
	u.pool.usedBytes += byteCount
}

// trimBody releases the spare capacity of a body whose length was unknown, because it can be held for minutes.
func (u *Upload) trimBody(body []byte) []byte {
	if spareBytes := cap(body) - len(body); spareBytes <= max(len(body)/8, 1) {
		return body
	}
	body = bytes.Clone(body)
	u.budget.mu.Lock()
	defer u.budget.mu.Unlock()
	u.setCharge(cap(body) + requestOverheadBytes)
	return body
}
