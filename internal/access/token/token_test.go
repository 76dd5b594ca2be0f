package token

import (
	"errors"
	"testing"
	"time"
)

func newTestSigner(t testing.TB, secrets ...string) *Signer {
	t.Helper()
	var keys [][]byte
	for _, secret := range secrets {
		keys = append(keys, []byte(secret))
	}
	signer, err := NewSigner(keys)
	if err != nil {
		t.Fatal(err)
	}
	return signer
}

func newTestClaims() Claims {
	return Claims{ViewerID: 42, Stream: "chess", Server: "server-7", ExpiresAt: time.Unix(1000, 0), TransferTime: 4 * time.Second, TransferBytes: 1_500_000}
}

func TestVerifyReturnsClaims(t *testing.T) {
	signer, expected := newTestSigner(t, "secret"), newTestClaims()
	for age, expectedErr := range map[time.Duration]error{0: nil, time.Second: ErrExpired} {
		actual, err := signer.VerifyToken(signer.SignToken(expected), expected.ExpiresAt.Add(age))
		if actual != expected || !errors.Is(err, expectedErr) {
			t.Errorf("Verify %v after expiry = %+v, %v; expected %+v, %v", age, actual, err, expected, expectedErr)
		}
	}
}

// Nodes of different versions exchange tokens during a rolling upgrade.
func TestEncodingIsStable(t *testing.T) {
	signer, measured, unmeasured := newTestSigner(t, "secret"), newTestClaims(), newTestClaims()
	unmeasured.TransferTime, unmeasured.TransferBytes = 0, 0
	for signed, claims := range map[string]Claims{
		"AgAAAAAAAAAqAAAAAAAAA-gPoAAW42AFY2hlc3NzZXJ2ZXItNw7lAzaZKtYVLZk-eFWSv1w": measured,
		"AgAAAAAAAAAqAAAAAAAAA-gAAAAW42AFY2hlc3NzZXJ2ZXItN3etGrn3mh1nf0EVGFYjdZQ": unmeasured,
	} {
		// An earlier version has signed the unmeasured token, with a byte count.
		if actual := signer.SignToken(claims); actual != signed && claims == measured {
			t.Errorf("token of %+v = %s, expected %s", claims, actual, signed)
		}
		if actual, err := signer.VerifyToken(signed, claims.ExpiresAt); actual != claims || err != nil {
			t.Errorf("claims of %s = %+v, %v; expected %+v", signed, actual, err, claims)
		}
	}
}

func TestNodeThatHasJustStartedAcceptsTokensOfTheOutage(t *testing.T) {
	signer, claims := newTestSigner(t, "secret"), newTestClaims()
	for _, testCase := range []struct {
		outage, uptime time.Duration
		expectedErr    error
	}{{time.Minute, time.Second, nil}, {time.Minute, Lifetime, ErrExpired}, {maxOutage + time.Second, time.Second, ErrExpired}} {
		claims.ExpiresAt = signer.origin.monotonic.Add(-testCase.outage)
		if _, err := signer.VerifyToken(signer.SignToken(claims), signer.origin.monotonic.Add(testCase.uptime)); !errors.Is(err, testCase.expectedErr) {
			t.Errorf("expiry %v before the start, uptime %v: error = %v, expected %v", testCase.outage, testCase.uptime, err, testCase.expectedErr)
		}
	}
}

func TestTokenOutlastsAShortage(t *testing.T) {
	for _, testCase := range []struct {
		validity, shortage, delay time.Duration // validity counts from the start of the shortage, and delay from its end.
		expectedErr               error
	}{
		{2 * time.Second, time.Minute, Lifetime - time.Second, nil}, {2 * time.Second, time.Minute, Lifetime, ErrExpired},
		{-time.Second, time.Minute, 0, ErrExpired}, {2 * time.Second, maxOutage + time.Minute, 0, ErrExpired},
	} {
		signer, claims, startedAt := newTestSigner(t, "secret"), newTestClaims(), time.Now().Add(time.Hour)
		claims.ExpiresAt = startedAt.Add(testCase.validity)
		for elapsed := time.Duration(0); elapsed <= testCase.shortage; elapsed += time.Second {
			signer.RecordOutage(startedAt.Add(elapsed))
		}
		if _, err := signer.VerifyToken(signer.SignToken(claims), startedAt.Add(testCase.shortage+testCase.delay)); !errors.Is(err, testCase.expectedErr) {
			t.Errorf("%+v: error = %v", testCase, err)
		}
	}
}

func TestSecretRotation(t *testing.T) {
	oldSigner, rotatingSigner, claims := newTestSigner(t, "old"), newTestSigner(t, "new", "old"), newTestClaims()
	if _, err := rotatingSigner.VerifyToken(oldSigner.SignToken(claims), claims.ExpiresAt); err != nil {
		t.Errorf("token of the second secret: %v", err)
	}
	if _, err := oldSigner.VerifyToken(rotatingSigner.SignToken(claims), claims.ExpiresAt); !errors.Is(err, ErrInvalid) {
		t.Errorf("token of an unknown secret: error = %v, expected ErrInvalid", err)
	}
}

func TestNewSignerRejectsMissingSecret(t *testing.T) {
	for _, secrets := range [][][]byte{nil, {[]byte("secret"), nil}} {
		if _, err := NewSigner(secrets); err == nil {
			t.Errorf("NewSigner(%q) succeeded", secrets)
		}
	}
}

func FuzzVerifyAcceptsOnlySignedToken(f *testing.F) {
	signer, claims := newTestSigner(f, "secret"), newTestClaims()
	signed := signer.SignToken(claims)
	f.Add(signed + "\n")
	for index := range signed {
		f.Add(signed[:index])
		f.Add(signed[:index] + string(signed[index]^1) + signed[index+1:])
	}
	f.Fuzz(func(t *testing.T, text string) {
		if _, err := signer.VerifyToken(text, claims.ExpiresAt); text != signed && !errors.Is(err, ErrInvalid) {
			t.Errorf("Verify(%q) error = %v, expected ErrInvalid", text, err)
		}
	})
}

func BenchmarkSignAndVerify(b *testing.B) {
	signer, claims := newTestSigner(b, "secret"), newTestClaims()
	b.ReportAllocs()
	for b.Loop() {
		if _, err := signer.VerifyToken(signer.SignToken(claims), claims.ExpiresAt); err != nil {
			b.Fatal(err)
		}
	}
}
