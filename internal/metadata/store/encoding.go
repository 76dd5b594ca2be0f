package store

import (
	"encoding/json"
	"fmt"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
)

// FormatVersion is the version of the values that this release writes to etcd.
const FormatVersion = 1

type envelope[T any] struct {
	Version int `json:"version"`
	Value   T   `json:"value"`
}

func EncodeValue(value any) string {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err))
	}
	return fmt.Sprintf(`{"version":%d,"value":%s}`, FormatVersion, encoded)
}

func DecodeValue[T any](key, encoded []byte) (T, error) {
	var wrapper envelope[T]
	err := json.Unmarshal(encoded, &wrapper)
	if wrapper.Version != FormatVersion && (err == nil || wrapper.Version != 0) {
		return *new(T), fmt.Errorf("etcd key %q has format version %d, expected %d", key, wrapper.Version, FormatVersion)
	}
	if err != nil {
		return *new(T), fmt.Errorf("decode etcd key %q: %w", key, err)
	}
	return wrapper.Value, nil
}

// DecodeRead returns the value of a read of one key, or the zero value if the key is absent.
func DecodeRead[T any](read *etcdserverpb.ResponseOp) (value T, err error) {
	if entries := read.GetResponseRange().Kvs; len(entries) > 0 {
		return DecodeValue[T](entries[0].Key, entries[0].Value)
	}
	return value, nil
}

// GetModRevision returns the revision of the last change of a key that was read, or 0 if it is absent.
func GetModRevision(read *etcdserverpb.ResponseOp) int64 {
	if entries := read.GetResponseRange().Kvs; len(entries) > 0 {
		return entries[0].ModRevision
	}
	return 0
}
