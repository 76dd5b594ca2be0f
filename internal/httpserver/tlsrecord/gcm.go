package tlsrecord

import (
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"
)

const (
	blockSize = 16
	// chunkSize is what one iteration of sealChunks processes.
	chunkSize = 16 * blockSize
	// fullSize is the plaintext of a full record, with its content type.
	fullSize = FullPayloadSize + 1
)

// fieldElement is a GHASH block as a 128-bit integer, low word first. In this form GHASH is
// POLYVAL, whose reduction needs no bit reversal (RFC 8452, appendix A).
type fieldElement [2]uint64

// vectorKeys and vectorState have the layouts that sealChunks expects.
type vectorKeys struct {
	roundKeys [11][blockSize]byte
	// hashPowers are the powers 16 down to 1 of the hash key.
	hashPowers [chunkSize / blockSize]fieldElement
}

type vectorState struct {
	counter fieldElement
	hash    fieldElement
}

// vectorGCM is AES-128-GCM encryption of full records. It has no branch and no memory access
// that depends on the key or the data.
type vectorGCM struct {
	keys    vectorKeys
	block   cipher.Block
	scratch [blockSize]byte
}

func loadElement(block *[blockSize]byte) fieldElement {
	return fieldElement{binary.BigEndian.Uint64(block[8:]), binary.BigEndian.Uint64(block[:8])}
}

// setKey requires that block is the AES cipher of key.
func (g *vectorGCM) setKey(key *[keySize]byte, block cipher.Block) {
	g.block, g.scratch = block, [blockSize]byte{}
	expandKey(&g.keys.roundKeys, key)
	block.Encrypt(g.scratch[:], g.scratch[:])
	hashKey := loadElement(&g.scratch)
	// The POLYVAL key is the GHASH key times x.
	carryMask := -(hashKey[1] >> 63)
	hashKey = fieldElement{hashKey[0]<<1 ^ carryMask&1, (hashKey[1]<<1 | hashKey[0]>>63) ^ carryMask&0xc2<<56}
	power := hashKey
	for index := len(g.keys.hashPowers) - 1; index >= 0; index-- {
		g.keys.hashPowers[index] = power
		multiplyInto(&power, &hashKey)
	}
}

// sealRecord fills record, whose header is set, with payload as application data and its tag.
func (g *vectorGCM) sealRecord(record *[FullRecordSize]byte, payload *[FullPayloadSize]byte, nonce *[nonceSize]byte) {
	hashKey := &g.keys.hashPowers[len(g.keys.hashPowers)-1]
	var additionalData [blockSize]byte
	copy(additionalData[:], record[:headerSize])
	copy(g.scratch[:], nonce[:])
	binary.BigEndian.PutUint32(g.scratch[nonceSize:], 1)
	state := vectorState{counter: loadElement(&g.scratch), hash: loadElement(&additionalData)}
	state.counter[0]++ // Counter 1 masks the tag.
	multiplyInto(&state.hash, hashKey)

	// The payload is shared and read-only, so only its last chunk is copied to append the type.
	const lastOffset = fullSize - chunkSize
	var lastChunk [chunkSize]byte
	copy(lastChunk[:], payload[lastOffset:])
	lastChunk[chunkSize-1] = typeApplicationData
	sealChunks(&g.keys, &state, &record[headerSize], &payload[0], lastOffset/chunkSize)
	sealChunks(&g.keys, &state, &record[headerSize+lastOffset], &lastChunk[0], 1)

	state.hash[0] ^= fullSize * 8
	state.hash[1] ^= headerSize * 8
	multiplyInto(&state.hash, hashKey)
	tag := record[headerSize+fullSize:]
	binary.BigEndian.PutUint64(tag, state.hash[1])
	binary.BigEndian.PutUint64(tag[8:], state.hash[0])
	g.block.Encrypt(g.scratch[:], g.scratch[:])
	subtle.XORBytes(tag, tag, g.scratch[:])
}
