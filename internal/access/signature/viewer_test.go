package signature

import (
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/transport/credentials"
)

func TestSignatureCoversItsViewer(t *testing.T) {
	secrets, now := credentials.Secrets{[]byte(testSecret)}, time.Unix(1900000000, 0)
	signed := CreateViewerSignature(secrets[0], "paid-1", "user-7", now.Add(time.Hour))
	longest := CreateViewerSignature(secrets[0], "paid-1", strings.Repeat("v", 48), now.Add(time.Hour))
	for signature, expected := range map[string]bool{
		signed: true, longest: true,
		strings.TrimSuffix(signed, "-user-7"):                                  false,
		strings.TrimSuffix(signed, "7") + "8":                                  false,
		CreateSignature(secrets[0], "paid-1", now.Add(time.Hour)) + "-eve":     false,
		CreateViewerSignature(secrets[0], "paid-1", "a~b", now.Add(time.Hour)): false,
	} {
		if err := VerifySignature(secrets, "paid-1", signature, now); (err == nil) != expected {
			t.Errorf("VerifySignature(%q) = %v, expected validity %t", signature, err, expected)
		}
	}
	if len(longest) > api.MaxSignatureLength {
		t.Errorf("the longest signature has %d bytes, expected at most %d", len(longest), api.MaxSignatureLength)
	}
}

func FuzzVerifySignature(f *testing.F) {
	f.Add("2000000000-00-viewer")
	f.Fuzz(func(t *testing.T, signature string) {
		if VerifySignature(credentials.Secrets{[]byte("a secret that no seed has used")}, "paid-1", signature, time.Unix(0, 0)) == nil {
			t.Errorf("signature %q is valid without the secret", signature)
		}
	})
}
