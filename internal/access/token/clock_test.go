package token

import (
	"errors"
	"testing"
	"time"
)

// newSteppedSigner returns a Signer whose wall clock has been stepped by step since its start, and
// the current reading of that clock.
func newSteppedSigner(t *testing.T, step time.Duration) (*Signer, time.Time) {
	signer := newTestSigner(t, "secret")
	signer.origin.monotonic = signer.origin.monotonic.Add(-time.Hour)
	signer.origin.wall = signer.origin.wall.Add(-time.Hour - step)
	signer.outage.Store(&outage{endedAt: signer.origin.monotonic})
	return signer, time.Now()
}

func TestForwardStepOfTheVerifierExpiresNoToken(t *testing.T) {
	for _, testCase := range []struct {
		step, age time.Duration // age is how long ago the token expired by the stepped clock.
		expected  error
	}{
		{7 * time.Minute, 7*time.Minute - 10*time.Second, nil},
		{7 * time.Minute, 7*time.Minute + 10*time.Second, ErrExpired},
		{-7 * time.Minute, -10 * time.Second, nil},
		{-7 * time.Minute, 10 * time.Second, ErrExpired},
		{24 * time.Hour, maxClockStep + 10*time.Second, ErrExpired},
	} {
		verifier, now := newSteppedSigner(t, testCase.step)
		claims := newTestClaims()
		claims.ExpiresAt = now.Add(-testCase.age)
		if _, err := verifier.VerifyToken(newTestSigner(t, "secret").SignToken(claims), now); !errors.Is(err, testCase.expected) {
			t.Errorf("%+v: error = %v", testCase, err)
		}
	}
}

func TestBackwardStepOfTheIssuerShortensNoToken(t *testing.T) {
	for step, expected := range map[time.Duration]time.Duration{-7 * time.Minute: Lifetime + 7*time.Minute, 7 * time.Minute: Lifetime} {
		issuer, now := newSteppedSigner(t, step)
		claims := newTestClaims()
		claims.RenewExpiry(now)
		verified, err := issuer.VerifyToken(issuer.SignToken(claims), now)
		if actual := verified.ExpiresAt.Sub(now); err != nil || (actual-expected).Abs() > 2*time.Second {
			t.Errorf("step %v: lifetime by the stepped clock = %v, %v, expected %v", step, actual, err, expected)
		}
	}
}
