package metadata

import (
	"encoding/json"
	"fmt"
)

// FormatVersion is the version of the values that this release writes to etcd.
const FormatVersion = 1

type envelope struct {
	Version int             `json:"version"`
	Value   json.RawMessage `json:"value"`
}

func encodeValue(value any) string {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err))
	}
	return fmt.Sprintf(`{"version":%d,"value":%s}`, FormatVersion, encoded)
}

func decodeValue[T any](key, encoded []byte) (T, error) {
	var value T
	var wrapper envelope
	if err := json.Unmarshal(encoded, &wrapper); err != nil {
		return value, fmt.Errorf("decode etcd key %q: %w", key, err)
	}
	if wrapper.Version != FormatVersion {
		return value, fmt.Errorf("etcd key %q has format version %d, expected %d", key, wrapper.Version, FormatVersion)
	}
	if err := json.Unmarshal(wrapper.Value, &value); err != nil {
		return value, fmt.Errorf("decode etcd key %q: %w", key, err)
	}
	return value, nil
}
