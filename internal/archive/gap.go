package archive

import (
	"fmt"
	"strconv"
	"strings"

	"bitlark.example/bitlark/internal/media/vod"
)

// formatGap returns the vod.Entry.Gap of segment number, if the archive may lack the segments from firstNumber.
func formatGap(firstNumber, number uint64) string {
	if firstNumber >= number {
		return ""
	}
	return fmt.Sprintf("%d-%d", firstNumber, number-1)
}

// getGapStart returns the first number of the gap before entry, or that of entry if it has none.
func getGapStart(entry vod.Entry) uint64 {
	if number := parseLeadingNumber(entry.Gap, "-"); number != 0 {
		return number
	}
	return getNumber(entry)
}

// getNumber returns the segment of entry, or 0 if its URI has none.
func getNumber(entry vod.Entry) uint64 { return parseLeadingNumber(entry.URI, ".") }

func parseLeadingNumber(text, separator string) uint64 {
	digits, _, _ := strings.Cut(text, separator)
	number, _ := strconv.ParseUint(digits, 10, 64) // 0 stands for malformed text.
	return number
}
