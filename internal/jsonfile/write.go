// Package jsonfile stores small state files.
package jsonfile

import (
	"encoding/json"
	"os"

	"go.etcd.io/etcd/pkg/v3/ioutil"
)

// WriteValue replaces the file at path atomically with the JSON encoding of value.
func WriteValue(path string, value any) error {
	content, err := json.Marshal(value)
	if err != nil {
		return err
	}
	if err := ioutil.WriteAndSyncFile(path+".tmp", content, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}
