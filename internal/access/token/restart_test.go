package token

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestRestartedNodeAcceptsOnlyTokensThatWereValidWhenItStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startSigner := func() *Signer {
			signer, err := NewSigner([][]byte{[]byte("secret")})
			if err != nil {
				t.Fatal(err)
			}
			return signer
		}
		signer := startSigner()
		old := signer.SignToken(Claims{ViewerID: 1, ExpiresAt: time.Now().Add(Lifetime)})
		time.Sleep(Lifetime + 15*time.Second)
		recent := signer.SignToken(Claims{ViewerID: 3, ExpiresAt: time.Now().Add(Lifetime)})
		for range 2 { // A second restart continues the outage.
			stored := signer.GetOutageStart(time.Now())
			time.Sleep(time.Minute)
			signer = startSigner()
			signer.LimitStartOutage(stored)
			if _, err := signer.VerifyToken(old, time.Now()); !errors.Is(err, ErrExpired) {
				t.Errorf("VerifyToken of a token that expired before the stop = %v, expected ErrExpired", err)
			}
			if _, err := signer.VerifyToken(recent, time.Now()); err != nil {
				t.Errorf("VerifyToken of a token that was valid at the stop = %v, expected nil", err)
			}
		}
	})
}
