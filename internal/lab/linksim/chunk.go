package linksim

import (
	"bytes"
	"sync"
	"time"
)

// chunkStorage fits a response of the default segment size.
type chunkStorage [2560]byte

var chunkStorages = sync.Pool{New: func() any { return new(chunkStorage) }}

// chunk is delivered as a whole when its last byte arrives.
type chunk struct {
	data     []byte        // Nil for the end of the stream.
	storage  *chunkStorage // Nil unless data came from chunkStorages.
	charge   int64
	arriveAt time.Duration
}

// newChunk copies data. A short chunk is not pooled, because a blocked sender may hold thousands.
func newChunk(data []byte, charge int64) chunk {
	if storageSize := len(chunkStorage{}); len(data) < storageSize/8 || len(data) > storageSize {
		return chunk{data: bytes.Clone(data), charge: charge}
	}
	storage := chunkStorages.Get().(*chunkStorage)
	return chunk{data: append(storage[:0], data...), storage: storage, charge: charge}
}

// releaseChunks requires that nothing refers to the data of chunks any more.
func releaseChunks(chunks []chunk) {
	for _, released := range chunks {
		if released.storage != nil {
			chunkStorages.Put(released.storage)
		}
	}
}
