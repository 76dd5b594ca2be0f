package node

import (
	"os"
	"path/filepath"
)

// HasJoinedCluster reports whether the server of dataDirectory has ever registered in etcd.
func HasJoinedCluster(dataDirectory string) bool {
	_, err := os.Stat(filepath.Join(dataDirectory, positionFileName))
	return err == nil
}
