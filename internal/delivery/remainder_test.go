package delivery

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"bitlark.example/bitlark/internal/api"
)

func TestOffsetOmitsOnlyBytesOfTheSuccessor(t *testing.T) {
	for name, testCase := range map[string]struct {
		offset, saveCount, expectedOffset int
		age                               time.Duration
		expectedNumber                    uint64
	}{
		"newest":                       {100, 1, 100, 0, 2},
		"too old to repeat as a whole": {segmentSize - 10, 2, segmentSize - 10, 3200 * time.Millisecond, 2},
		"skipped":                      {100, 2, 0, 4800 * time.Millisecond, 3},
		"beyond the end":               {segmentSize, 1, 0, 0, 2},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(t *testing.T, f *fixture) {
				link := f.joinViewers("a", 1)[0]
				f.reportTransferTime(1800 * time.Millisecond)
				f.saveSegment(testStream, testBitrateBps)
				if time.Sleep(testCase.age); testCase.saveCount > 1 {
					f.saveSegment(testStream, testBitrateBps)
				}
				response := f.sendRequest(http.MethodGet, fmt.Sprintf("%s&offset=%d", link, testCase.offset))
				expected := f.streams[testStream].segments[testCase.expectedNumber-1]
				if response.number != expected.Number || !bytes.Equal(response.Body.Bytes(), expected.Body[testCase.expectedOffset:]) {
					t.Fatalf("%d bytes of segment %d, expected segment %d from offset %d", response.Body.Len(), response.number, expected.Number, testCase.expectedOffset)
				}
				if actual := response.Header().Get(api.HeaderOffset); actual != strings.TrimPrefix(fmt.Sprint(testCase.expectedOffset), "0") {
					t.Errorf("%s = %q, expected %d", api.HeaderOffset, actual, testCase.expectedOffset)
				}
				if strings.Contains(response.next, "offset") || response.Header().Get(api.HeaderDigest) != api.FormatDigest(expected.Digest) {
					t.Errorf("headers are %v, expected the digest of the whole, and no offset in the link", response.Header())
				}
			})
		})
	}
}
