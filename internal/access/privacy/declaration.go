package privacy

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/base64"
	"strings"
	"time"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/transport/credentials"
)

// DeclareSettings returns what a node that starts at now publishes in its member record.
func DeclareSettings(now time.Time, patterns []string, playbackSecrets, clusterSecrets credentials.Secrets) cluster.PrivacySettings {
	declared := cluster.PrivacySettings{DeclaredAt: now.UnixMicro(), Patterns: strings.Join(patterns, " ")}
	if len(playbackSecrets) > 0 {
		sealed := deriveCiphers(clusterSecrets)[0].Seal(nil, nil, bytes.Join(playbackSecrets, []byte(" ")), nil)
		declared.SealedSecrets = base64.StdEncoding.EncodeToString(sealed)
	}
	return declared
}

// openSecrets returns nil unless one of clusterSecrets has sealed encoded.
func openSecrets(clusterSecrets credentials.Secrets, encoded string) credentials.Secrets {
	sealed, err := base64.StdEncoding.DecodeString(encoded)
	if err != nil {
		return nil
	}
	for _, candidate := range deriveCiphers(clusterSecrets) {
		if plaintext, err := candidate.Open(nil, nil, sealed, nil); err == nil {
			return bytes.Fields(plaintext)
		}
	}
	return nil
}

func deriveCiphers(clusterSecrets credentials.Secrets) (ciphers []cipher.AEAD) {
	for _, key := range clusterSecrets.DeriveKeys("playback secrets") {
		block, _ := aes.NewCipher(key) // Neither call fails for a key of 32 bytes.
		derived, _ := cipher.NewGCMWithRandomNonce(block)
		ciphers = append(ciphers, derived)
	}
	return ciphers
}
