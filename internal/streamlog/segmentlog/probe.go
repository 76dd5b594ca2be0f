package segmentlog

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"path/filepath"
)

// probeFileName is no name of a log file, so Open ignores it.
const probeFileName = "probe.tmp"

// ProbeDisk writes and syncs a temporary file of byteCount bytes beside the log. It must not run concurrently with itself.
func (l *Log) ProbeDisk(byteCount int) error {
	path := filepath.Join(l.directory, probeFileName)
	if err := l.options.FS.RemoveFile(path); err != nil && !errors.Is(err, fs.ErrNotExist) { // A crash may have left the file.
		return err
	}
	file, err := l.options.FS.CreateFile(path)
	if err != nil {
		return err
	}
	content := make([]byte, byteCount)
	rand.Read(content) // A compressing file system needs no space for zeros.
	return errors.Join(file.WriteDurably([][]byte{content}, 0), file.Close(), l.options.FS.RemoveFile(path))
}
