package history

import (
	"encoding/binary"
	"fmt"
)

// table stores each field of its rows in a column of varints, which compresses far better than rows.
type table struct {
	Columns map[string][]byte
	// Strings holds each distinct string once. Columns have its indexes.
	Strings []string
}

// tableCodec copies fields to or from a table, so one function describes a layout for both directions.
type tableCodec struct {
	table
	isDecoding     bool
	stringIndexes  map[string]int
	previousValues map[string]int64 // By column.
	err            error
}

func encodeTable(visitFields func(*tableCodec)) table {
	codec := tableCodec{table: table{Columns: make(map[string][]byte)}, stringIndexes: make(map[string]int), previousValues: make(map[string]int64)}
	visitFields(&codec)
	return codec.table
}

// decodeTable consumes encoded.
func decodeTable(encoded table, visitFields func(*tableCodec)) error {
	codec := tableCodec{table: encoded, isDecoding: true, previousValues: make(map[string]int64)}
	visitFields(&codec)
	return codec.err
}

type integer interface{ ~int | ~int64 | ~uint64 }

// visitOffset stores the difference between field and base, which must not depend on a later field.
func visitOffset[Value integer](c *tableCodec, column string, field *Value, base Value) {
	if !c.isDecoding {
		c.Columns[column] = binary.AppendVarint(c.Columns[column], int64(*field-base))
		return
	}
	offset, length := binary.Varint(c.Columns[column])
	if length <= 0 {
		c.err = fmt.Errorf("column %q has too few values", column)
		return
	}
	*field, c.Columns[column] = base+Value(offset), c.Columns[column][length:]
}

// visitChange stores the difference between field and the previous value of column.
func visitChange[Value integer](c *tableCodec, column string, field *Value) {
	visitOffset(c, column, field, Value(c.previousValues[column]))
	c.previousValues[column] = int64(*field)
}

func visitRows[Row any](c *tableCodec, rows *[]Row, visitRow func(*Row, *tableCodec)) {
	rowCount := len(*rows)
	visitOffset(c, "row count", &rowCount, 0)
	for index := 0; index < rowCount && c.err == nil; index++ {
		if c.isDecoding {
			*rows = append(*rows, *new(Row))
		}
		visitRow(&(*rows)[index], c)
	}
}

func (c *tableCodec) visitString(column string, field *string) {
	index, found := c.stringIndexes[*field]
	if !found && !c.isDecoding {
		index = len(c.Strings)
		c.stringIndexes[*field], c.Strings = index, append(c.Strings, *field)
	}
	if visitOffset(c, column, &index, 0); index < 0 || index >= len(c.Strings) {
		c.err = fmt.Errorf("column %q has string index %d, expected below %d", column, index, len(c.Strings))
		return
	}
	*field = c.Strings[index]
}

func (c *tableCodec) visitFlags(column string, fields ...*bool) {
	bits := 0
	for index, field := range fields {
		if *field {
			bits |= 1 << index
		}
	}
	visitOffset(c, column, &bits, 0)
	for index, field := range fields {
		*field = bits&(1<<index) != 0
	}
}
