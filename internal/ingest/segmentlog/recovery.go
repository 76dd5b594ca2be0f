package segmentlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"path/filepath"
)

const markerSearchBytes = 256 << 10

// recoverFiles indexes every file, oldest first. It removes files without a current record only
// after all files were read and synced, so a failed Open changes nothing.
func (l *Log) recoverFiles() error {
	names, err := l.options.FS.ListFiles(l.directory)
	if err != nil {
		return err
	}
	var files []*logFile
	for _, name := range names {
		id, isLogFile, err := parseFileName(name)
		if err != nil {
			return err
		}
		if !isLogFile {
			continue
		}
		file, err := l.recoverFile(id)
		if err != nil {
			return fmt.Errorf("file %s: %w", name, err)
		}
		files = append(files, file)
		l.lastSequence = id.sequence
	}
	if err := l.options.FS.SyncDirectory(l.directory); err != nil {
		return err
	}
	for _, file := range files {
		l.releaseFile(file)
	}
	return nil
}

func (l *Log) recoverFile(id fileID) (*logFile, error) {
	path := filepath.Join(l.directory, id.formatName())
	opened, err := l.options.FS.OpenFile(path)
	if err != nil {
		return nil, err
	}
	size, err := opened.GetSize()
	if err := errors.Join(err, opened.Sync()); err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	file := &logFile{File: opened, id: id, path: path, size: size}
	l.addFile(file)

	records, err := l.scanHeaders(file)
	if err != nil {
		return nil, err
	}
	records, err = l.recoverLastBatch(records)
	if err != nil {
		return nil, err
	}
	l.indexRecords(records)
	return file, nil
}

// scanHeaders returns the records of file that have a valid header and end inside the file.
func (l *Log) scanHeaders(file *logFile) ([]*record, error) {
	var records []*record
	for offset := int64(0); offset < file.size; {
		header, valid, err := readHeader(file, offset)
		if err != nil {
			return nil, err
		}
		if valid {
			records = append(records, &record{recordHeader: header, file: file, offset: offset})
			offset += header.getRecordSize()
			continue
		}
		l.countDamage(file, offset)
		if offset, err = findMarker(file, offset+1); err != nil {
			return nil, err
		}
	}
	return records, nil
}

func readHeader(file *logFile, offset int64) (header recordHeader, valid bool, err error) {
	remainingBytes := file.size - offset
	if remainingBytes < fixedHeaderBytes {
		return recordHeader{}, false, nil
	}
	fixed := make([]byte, fixedHeaderBytes)
	if _, err := file.ReadAt(fixed, offset); err != nil {
		return recordHeader{}, false, err
	}
	headerSize, valid := decodeHeaderSize(fixed, file.id.marker)
	if !valid || headerSize > remainingBytes {
		return recordHeader{}, false, nil
	}
	encoded := make([]byte, headerSize)
	if _, err := file.ReadAt(encoded, offset); err != nil {
		return recordHeader{}, false, err
	}
	header, valid = decodeHeader(encoded)
	return header, valid && header.getRecordSize() <= remainingBytes, nil
}

// findMarker returns the first offset from start that holds the marker of file, or the file size.
func findMarker(file *logFile, start int64) (int64, error) {
	marker := binary.LittleEndian.AppendUint64(nil, file.id.marker)
	buffer := make([]byte, min(markerSearchBytes, file.size-start))
	for file.size-start >= int64(len(marker)) {
		chunk := buffer[:min(int64(len(buffer)), file.size-start)]
		if _, err := file.ReadAt(chunk, start); err != nil {
			return 0, err
		}
		if index := bytes.Index(chunk, marker); index >= 0 {
			return start + int64(index), nil
		}
		// Chunks overlap, because a marker can span two of them.
		start += int64(len(chunk) - len(marker) + 1)
	}
	return file.size, nil
}

// recoverLastBatch verifies the bodies of the last batch, the only one that a crash can have torn.
// A torn record must not replace a confirmed record with the same key. ReadEntry verifies the others.
func (l *Log) recoverLastBatch(records []*record) ([]*record, error) {
	lastBatchIndex := 0
	for index, scanned := range records {
		if scanned.startsBatch {
			lastBatchIndex = index
		}
	}
	intact := records[:lastBatchIndex]
	var runs []*batch // Of adjacent intact records.
	endOffset := int64(-1)
	for _, scanned := range records[lastBatchIndex:] {
		switch body, err := scanned.readBody(); {
		case errors.Is(err, errChecksumMismatch):
			l.countDamage(scanned.file, scanned.offset)
		case err != nil:
			return nil, err
		default:
			if scanned.offset != endOffset {
				runs = append(runs, &batch{})
			}
			run := runs[len(runs)-1]
			run.records, run.bodies = append(run.records, scanned), append(run.bodies, body)
			intact, endOffset = append(intact, scanned), scanned.offset+scanned.getRecordSize()
		}
	}
	l.rewriteRuns(runs)
	return intact, nil
}

// rewriteRuns writes the records of one file again, at their offsets and with the same bytes. If their
// sync has failed in an earlier process, their pages are readable but clean, and no later sync writes them.
// A full copy-on-write file system refuses the write, and must still open.
func (l *Log) rewriteRuns(runs []*batch) {
	var err error
	for _, run := range runs {
		if first := run.records[0]; err == nil {
			if err = first.file.WriteDurably(run.encodeRecords(), first.offset); err != nil {
				l.options.Logger.Warn("the last batch of a segment log file may not be durable", "path", first.file.path, "error", err)
			}
		}
		for _, rewritten := range run.records {
			rewritten.isUnsynced = err != nil
		}
	}
}
