package tlsrecord

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"math/rand/v2"
	"testing"
)

func newTestSealer(t testing.TB, secret []byte) *Sealer {
	if !IsSupported() {
		t.Skip("the CPU lacks AVX-512 with VAES and VPCLMULQDQ")
	}
	sealer := &Sealer{}
	sealer.setSecret(secret)
	return sealer
}

// compareWithStandardLibrary derives a key, a payload and alignments from seed.
func compareWithStandardLibrary(t *testing.T, seed []byte, sequence uint32) {
	secret := sha256.Sum256(seed)
	vector, reference := newTestSealer(t, secret[:]), newTestSealer(t, secret[:])
	vector.sequence = uint64(sequence % maxRecordsPerKey)
	reference.sequence = vector.sequence
	payload := make([]byte, 2*FullPayloadSize+256)[secret[0]:]
	_, _ = rand.NewChaCha8(secret).Read(payload)
	original, expected := bytes.Clone(payload), make([]byte, secret[1])
	for rest := payload; len(rest) > 0; rest = rest[min(len(rest), FullPayloadSize):] {
		expected = reference.appendRecord(expected, rest[:min(len(rest), FullPayloadSize)], typeApplicationData)
	}
	if actual := vector.AppendData(make([]byte, secret[1]), payload); !bytes.Equal(actual, expected) || !bytes.Equal(payload, original) {
		t.Fatalf("seed %x, sequence %d: the records differ from those of crypto/cipher, or the payload has changed", seed, sequence)
	}
}

func TestVectorRecordsEqualStandardLibrary(t *testing.T) {
	for index := range uint32(2000) {
		compareWithStandardLibrary(t, []byte{byte(index), byte(index >> 8)}, index*index*index)
	}
}

func FuzzVectorRecordsEqualStandardLibrary(f *testing.F) {
	f.Add([]byte("seed"), uint32(maxRecordsPerKey-1))
	f.Fuzz(compareWithStandardLibrary)
}

func TestNewSealerContinuesOnlyAfterAuthenticData(t *testing.T) {
	secret := bytes.Repeat([]byte{7}, sha256.Size)
	previous := newTestSealer(t, secret)
	ticket := previous.appendRecord(nil, []byte("ticket"), typeHandshake)
	data := previous.AppendData(nil, []byte("data"))
	if NewSealer(secret, ticket) != nil || NewSealer(secret[1:], data) != nil || NewSealer(secret, data[:3]) != nil {
		t.Error("NewSealer accepted a handshake record, a wrong secret or a truncated record")
	}
	actual, expected := NewSealer(secret, data).AppendCloseNotify(nil), previous.AppendCloseNotify(nil)
	if !bytes.Equal(actual, expected) {
		t.Errorf("next record = %x, expected %x", actual, expected)
	}
}

func TestKeyChangesAtRecordLimit(t *testing.T) {
	sealer := newTestSealer(t, make([]byte, sha256.Size))
	sealer.sequence = maxRecordsPerKey
	oldSecret := hex.EncodeToString(sealer.secret)
	output := sealer.AppendData(nil, []byte("x"))
	if len(output) != KeyUpdateRecordSize+1+overhead || sealer.sequence != 1 || hex.EncodeToString(sealer.secret) == oldSecret {
		t.Errorf("%d bytes and sequence %d, expected a KeyUpdate and one record under a new secret", len(output), sealer.sequence)
	}
}

func BenchmarkSealRecord(b *testing.B) {
	sealer := newTestSealer(b, make([]byte, sha256.Size))
	payload, output := make([]byte, FullPayloadSize), make([]byte, 0, FullRecordSize+KeyUpdateRecordSize)
	for name, seal := range map[string]func(){
		"vector":   func() { sealer.AppendData(output, payload) },
		"standard": func() { sealer.appendRecord(output, payload, typeApplicationData) },
	} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(FullPayloadSize)
			b.ReportAllocs()
			for b.Loop() {
				seal()
			}
		})
	}
}
