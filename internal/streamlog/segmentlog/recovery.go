package segmentlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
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

	scan, err := scanFile(file)
	if err != nil {
		return nil, err
	}
	for _, offset := range scan.damagedOffsets {
		l.countDamage(file, offset)
	}
	if len(scan.wrongOffsets) > 0 {
		file.referenceCount++
		isTorn := !slices.ContainsFunc(scan.records, func(r *record) bool { return r.startsBatch && r.offset > slices.Min(scan.wrongOffsets) })
		l.damagedFiles = append(l.damagedFiles, damagedFile{file, len(scan.records), slices.Max(scan.wrongOffsets), isTorn})
	}
	l.rewriteRuns(scan.lastBatchRuns)
	l.indexRecords(scan.records, nil)
	return file, nil
}

// fileScan is the result of reading one file.
type fileScan struct {
	// records have a valid header, and those of the last batch also a valid body.
	records []*record
	// lastBatchRuns are the adjacent records of the last batch.
	lastBatchRuns  []*batch
	damagedOffsets []int64
	// wrongOffsets omits the damage that no read can cause: a file that ends inside a record.
	wrongOffsets []int64
}

func scanFile(file *logFile) (*fileScan, error) {
	scan := &fileScan{}
	if err := scan.readHeaders(file); err != nil {
		return nil, err
	}
	return scan, scan.verifyLastBatch()
}

// readHeaders collects the records of file that have a valid header and end inside the file.
func (s *fileScan) readHeaders(file *logFile) error {
	for offset := int64(0); offset < file.size; {
		switch header, err := readHeader(file, offset); {
		case err == nil:
			s.records = append(s.records, &record{recordHeader: header, file: file, offset: offset})
			offset += header.getRecordSize()
		case errors.Is(err, errIncompleteRecord), errors.Is(err, errChecksumMismatch):
			s.addDamage(offset, err)
			if offset, err = findMarker(file, offset+1); err != nil {
				return err
			}
		default:
			return err
		}
	}
	return nil
}

func (s *fileScan) addDamage(offset int64, cause error) {
	s.damagedOffsets = append(s.damagedOffsets, offset)
	if errors.Is(cause, errChecksumMismatch) {
		s.wrongOffsets = append(s.wrongOffsets, offset)
	}
}

var errIncompleteRecord = errors.New("file ends inside the record")

// readHeader returns errIncompleteRecord, errChecksumMismatch or the disk's error if offset has no valid record.
func readHeader(file *logFile, offset int64) (recordHeader, error) {
	remainingBytes := file.size - offset
	if remainingBytes < fixedHeaderBytes {
		return recordHeader{}, errIncompleteRecord
	}
	fixed := make([]byte, fixedHeaderBytes)
	if _, err := file.ReadAt(fixed, offset); err != nil {
		return recordHeader{}, err
	}
	headerSize, valid := decodeHeaderSize(fixed, file.id.marker)
	if !valid || headerSize > remainingBytes { // No checksum has verified headerSize.
		return recordHeader{}, errChecksumMismatch
	}
	encoded := make([]byte, headerSize)
	if _, err := file.ReadAt(encoded, offset); err != nil {
		return recordHeader{}, err
	}
	switch header, valid := decodeHeader(encoded); {
	case !valid:
		return recordHeader{}, errChecksumMismatch
	case header.getRecordSize() > remainingBytes:
		return recordHeader{}, errIncompleteRecord
	default:
		return header, nil
	}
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

// verifyLastBatch verifies the bodies of the last batch, the only one that a crash can have torn.
// A torn record must not replace a confirmed record with the same key. ReadEntry verifies the others.
func (s *fileScan) verifyLastBatch() error {
	lastBatchIndex := 0
	for index, scanned := range s.records {
		if scanned.startsBatch {
			lastBatchIndex = index
		}
	}
	intact := s.records[:lastBatchIndex]
	endOffset := int64(-1)
	for _, scanned := range s.records[lastBatchIndex:] {
		switch _, body, err := scanned.readBody(nil); {
		case errors.Is(err, errChecksumMismatch):
			s.addDamage(scanned.offset, err)
		case err != nil:
			return err
		default:
			if scanned.offset != endOffset {
				s.lastBatchRuns = append(s.lastBatchRuns, &batch{})
			}
			run := s.lastBatchRuns[len(s.lastBatchRuns)-1]
			run.records, run.bodies = append(run.records, scanned), append(run.bodies, body)
			intact, endOffset = append(intact, scanned), scanned.offset+scanned.getRecordSize()
		}
	}
	s.records = intact
	return nil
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
