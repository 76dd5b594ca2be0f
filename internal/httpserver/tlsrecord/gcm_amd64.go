//go:build !purego

package tlsrecord

import (
	"crypto/fips140"

	"golang.org/x/sys/cpu"
)

// IsSupported reports whether NewSealer may be called. GODEBUG=cpu.avx512f=off and
// GODEBUG=fips140=on each make it false.
func IsSupported() bool {
	x86 := &cpu.X86
	return x86.HasAVX512F && x86.HasAVX512BW && x86.HasAVX512VL && x86.HasAVX512VAES && x86.HasAVX512VPCLMULQDQ && !fips140.Enabled()
}

// expandKey computes the AES-128 key schedule.
//
//go:noescape
func expandKey(roundKeys *[11][16]byte, key *[16]byte)

// multiplyInto replaces product by product × factor × x^-128.
//
//go:noescape
func multiplyInto(product, factor *fieldElement)

// sealChunks encrypts and hashes chunkCount × chunkSize bytes. chunkCount must be positive.
//
//go:noescape
func sealChunks(keys *vectorKeys, state *vectorState, output, input *byte, chunkCount int)
