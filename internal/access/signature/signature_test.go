package signature

import (
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/transport/credentials"
)

const testSecret = "0123456789abcdef"

func TestSignMatchesTheDocumentedFormula(t *testing.T) {
	// printf paid-1:2000000000 | openssl dgst -sha256 -hmac 0123456789abcdef
	const expected = "2000000000-a70c905e57d5a3a9757aa2f7b764551eafb2e55e1e719b9a3a848514bb1c11a0"
	if actual := CreateSignature([]byte(testSecret), "paid-1", time.Unix(2000000000, 0)); actual != expected {
		t.Errorf("signature = %s, expected %s", actual, expected)
	}
}

func FuzzVerifyAcceptsOnlyTheSignedValue(f *testing.F) {
	now := time.Unix(1900000000, 0)
	valid := CreateSignature([]byte(testSecret), "paid-1", now.Add(time.Hour))
	for _, seed := range []string{valid, "+" + valid, "0" + valid, strings.ToUpper(valid), "-", "99999999999999999999-"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, signature string) {
		if err := VerifySignature(credentials.Secrets{[]byte(testSecret)}, "paid-1", signature, now); (err == nil) != (signature == valid) {
			t.Errorf("Verify(%q) = %v", signature, err)
		}
	})
}
