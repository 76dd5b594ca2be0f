package hlsupload

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/testkit/knownissue"
)

// The variants out_01 and out_11 with the start number 0 have the same first files as out_0 and out_1 with 10.
func TestNamesWithoutPlaylistsGiveConsecutiveIndexesOfTheirVariant(t *testing.T) {
	for _, prefixes := range [][2]string{
		{"0", "1"}, {"out_0", "out_1"}, {"cam01", "cam11"}, {"720", "360"}, {"cam1", "cam10"}, {"cam10", "cam1"}, {"high", "low"},
		{"720p30", "480p30"}, {"720p", "480p"}, {"hi30", "lo30"},
		{"2000x1010_", "2048x1024_"}, {"2048_1024_", "2000_1010_"}, {"20000101_", "20001201_"}, {"1500000000_", "1000000000_"},
		{"v0-TIME-", "v1-TIME-"}, {"2048_1024-at-TIME-", "2000_1010-at-TIME-"},
	} {
		for _, startNumber := range []int{0, 1, 9, 10, 20, 90, 100, 1000} {
			if err := matchRunNames(prefixes, startNumber); err != nil {
				t.Errorf("prefixes %q, start number %d: %v", prefixes, startNumber, err)
			}
		}
	}
}

func TestVariantNamesThatDifferInFinalZerosAreSeparated(t *testing.T) {
	for _, prefixes := range [][2]string{{"600", "6000"}, {"6000", "600"}, {"3000", "300"}} {
		if err := matchRunNames(prefixes, 0); err != nil {
			t.Errorf("prefixes %q: %v", prefixes, err)
		}
	}
}

func TestLaterFirstFileDoesNotChangeTheStartDigits(t *testing.T) {
	known := describeFirstFiles([]string{"high0.ts", "low0.ts"}, 0)
	for _, variant := range describeFirstFiles([]string{"high20.ts", "mid20.ts"}, 0) {
		known = mergeVariant(known, variant)
	}
	r := &run{}
	r.record.Renditions = known
	if actual, index, _ := r.matchFileName("mid200.ts"); actual.Name != "mid" || index != 200 {
		t.Errorf("mid200.ts is file %d of %q, expected file 200 of mid", index, actual.Name)
	}
}

// Only the run's newest index, which a new server lacks, tells file 0 of 720p60 from file 600 of 720p.
func TestExtendedVariantNameIsMatched(t *testing.T) {
	err := matchRunNames([2]string{"720p", "720p60"}, 0)
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if err != nil {
			t.Error(err)
		}
	})
}

// timePattern takes the start of the time for the name's time of day.
func TestDateLikeNameBeforeATimeIsMatched(t *testing.T) {
	err := matchRunNames([2]string{"2048_1024-TIME-", "2000_1010-TIME-"}, 0)
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if err != nil {
			t.Error(err)
		}
	})
}

// matchRunNames checks the rendition and the index of each file, and of the last entries of the final playlists.
func matchRunNames(prefixes [2]string, startNumber int) error {
	const fileCount = 1200
	formatName := func(variant, offset int) string {
		createdAt := time.Date(2027, time.January, 31, 23, 59, 2*offset, 0, time.UTC).Format("20060102150405")
		return fmt.Sprintf("%s%d.ts", strings.ReplaceAll(prefixes[variant], "TIME", createdAt), startNumber+offset)
	}
	r := &run{}
	known := describeFirstFiles([]string{formatName(0, 0), formatName(1, 0)}, 0)
	if r.record.Renditions = known; len(known) != 2 {
		return fmt.Errorf("variants = %+v, expected two", known)
	}
	_, firstIndex, _ := r.matchFileName(formatName(0, 0))
	for offset := range fileCount {
		for variant, expected := range known {
			name, expectedIndex := formatName(variant, offset), firstIndex+uint64(offset)
			// Only the record passes from file to file, as if each reached a new server.
			_, digitCount := r.selectReadings(getStem(name))
			known[variant].MinDigitCount = max(known[variant].MinDigitCount, digitCount)
			if actual, index, _ := r.matchFileName(name); actual.Name != expected.Name || index != expectedIndex {
				return fmt.Errorf("%s is file %d of %q, expected file %d of %q", name, index, actual.Name, expectedIndex, expected.Name)
			}
			if offset < fileCount-1 {
				continue
			}
			last := listing{fileName: parseFileName(name), playlist: prefixes[variant] + ".m3u8", sequence: uint64(startNumber + offset)}
			if actual, index := last.describeVariant(known).Name, last.getIndex(known); actual != expected.Name || index != expectedIndex {
				return fmt.Errorf("the entry %s is file %d of %q, expected file %d of %q", name, index, actual, expectedIndex, expected.Name)
			}
		}
	}
	return nil
}
