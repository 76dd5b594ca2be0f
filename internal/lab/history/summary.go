package history

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"encoding/gob"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"
)

const (
	// summaryResolution is the unit of instants in a summary. Rounding never increases a lag.
	summaryResolution = 10 * time.Millisecond
	// witnessThreshold: a summary keeps a viewer ID only if the viewer stayed at one number for
	// this long, which is twice the usual segment duration.
	witnessThreshold = 4 * time.Second
)

// summaryRow is a segmentRecord and its number as integers that change little from row to row.
type summaryRow [13]int64

// summary is the wire form of a state. Each column holds the varint differences between
// consecutive rows, which compress to about 3 bytes per row.
type summary struct {
	// Aggregates lacks its findings and waits, which are in failures.
	Aggregates  aggregates
	StreamNames []string
	RowCounts   []int
	Columns     [len(summaryRow{})][]byte
	// OfflineAnswers has streamRecord.offlineAnswers by stream name.
	OfflineAnswers map[string][]offlineAnswer
	// FailureTable is the encoded form of failures.
	FailureTable table
	failures     failures
}

func newSummaryRow(number uint64, record *segmentRecord) summaryRow {
	unit := instant(summaryResolution.Milliseconds())
	witnessID := record.witnessID
	if record.availableAt != 0 && record.newestUntil.measureSince(record.availableAt) < witnessThreshold {
		witnessID = 0
	}
	return summaryRow{
		int64(number), int64(record.flags), int64(record.content), int64(record.upload.broadcastHash), int64(record.upload.index),
		int64((record.availableAt + unit - 1) / unit), int64(record.newestUntil / unit), int64(witnessID), int64(record.offlineAt),
		int64(record.encodedAt), int64(record.joinedAt / unit), int64(record.partContent), int64((record.partAt + unit - 1) / unit),
	}
}

func (row summaryRow) toRecord() (number uint64, record segmentRecord) {
	unit := summaryResolution.Milliseconds()
	return uint64(row[0]), segmentRecord{
		flags:       segmentFlags(row[1]),
		content:     Content(row[2]),
		upload:      uploadID{broadcastHash: uint32(row[3]), index: uint64(row[4])},
		availableAt: instant(row[5] * unit),
		newestUntil: instant(row[6] * unit),
		witnessID:   uint64(row[7]),
		offlineAt:   instant(row[8]),
		encodedAt:   instant(row[9]),
		joinedAt:    instant(row[10] * unit),
		partContent: Content(row[11]),
		partAt:      instant(row[12] * unit),
	}
}

// buildSummary returns a summary that shares no mutable memory with s.
func (s *state) buildSummary(isLocal func(stream string) bool) *summary {
	built := &summary{Aggregates: newAggregates(), OfflineAnswers: make(map[string][]offlineAnswer)}
	built.Aggregates.mergeAggregates(s.aggregates)
	var previous summaryRow
	for _, name := range slices.Sorted(maps.Keys(s.streams)) {
		stream := s.streams[name]
		if isLocal != nil && isLocal(getStreamName(name)) {
			built.Aggregates.validateStream(name, stream, 0)
			continue
		}
		built.StreamNames = append(built.StreamNames, name)
		built.RowCounts = append(built.RowCounts, len(stream.segments))
		built.failures.addStream(stream)
		if len(stream.offlineAnswers) > 0 {
			built.OfflineAnswers[name] = slices.Clone(stream.offlineAnswers)
		}
		for _, number := range stream.listNumbers() {
			row := newSummaryRow(number, stream.segments[number])
			for column := range row {
				built.Columns[column] = binary.AppendVarint(built.Columns[column], row[column]-previous[column])
			}
			previous = row
		}
	}
	built.failures.takeFromAggregates(&built.Aggregates)
	return built
}

func (s *summary) encodeTo(writer io.Writer) error {
	s.FailureTable = encodeTable(s.failures.visitFields)
	compressor := gzip.NewWriter(writer)
	if err := gob.NewEncoder(compressor).Encode(s); err != nil {
		return fmt.Errorf("write history summary: %w", err)
	}
	return compressor.Close()
}

func decodeSummary(reader io.Reader) (*summary, error) {
	decompressor, err := gzip.NewReader(reader)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(decompressor) // Reading to the end verifies the checksum.
	if err != nil {
		return nil, err
	}
	decoded := new(summary)
	if err := gob.NewDecoder(bytes.NewReader(data)).Decode(decoded); err != nil {
		return nil, err
	}
	if len(decoded.RowCounts) != len(decoded.StreamNames) {
		return nil, fmt.Errorf("%d row counts for %d streams", len(decoded.RowCounts), len(decoded.StreamNames))
	}
	return decoded, decodeTable(decoded.FailureTable, decoded.failures.visitFields)
}

// mergeSummary consumes added.
func (s *state) mergeSummary(added *summary) error {
	s.mergeAggregates(added.Aggregates)
	s.mergeFailures(&added.failures)
	for name, answers := range added.OfflineAnswers {
		s.addOfflineAnswers(name, answers...)
	}
	var row summaryRow
	for streamIndex, name := range added.StreamNames {
		for range added.RowCounts[streamIndex] {
			for column, data := range added.Columns {
				difference, length := binary.Varint(data)
				if length <= 0 {
					return fmt.Errorf("column %d ends inside stream %q", column, name)
				}
				row[column] += difference
				added.Columns[column] = data[length:]
			}
			number, record := row.toRecord()
			s.mergeSegment(name, number, record)
		}
	}
	return nil
}
