// Package jsonfile stores state files with checksums: a small value that each write replaces, or a Log of changes.
package jsonfile

import (
	"encoding/json"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/pkg/v3/ioutil"
)

// WriteValue replaces the file at path atomically and durably with the JSON encoding of value, and a checksum.
func WriteValue(path string, value any) error {
	content, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return replaceFile(path, appendChecksum(content))
}

func replaceFile(path string, content []byte) error { return ReplaceFile(path, content, 0o600) }

// ReplaceFile replaces the file at path atomically and durably with content.
func ReplaceFile(path string, content []byte, mode os.FileMode) error {
	if err := ioutil.WriteAndSyncFile(path+".tmp", content, mode); err != nil {
		return err
	}
	if err := os.Rename(path+".tmp", path); err != nil {
		return err
	}
	directory, err := fileutil.OpenDir(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer directory.Close()
	return fileutil.Fsync(directory)
}
