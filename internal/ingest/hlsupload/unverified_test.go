package hlsupload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"bitlark.example/bitlark/internal/media"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/testkit/knownissue"
)

const unverifiedOutageDuration = 10 * time.Second

// uncachedKeyCluster cannot reject a wrong key before etcdReturnsAt.
type uncachedKeyCluster struct {
	*fakeCluster
	issuedKeys []string
}

func (u uncachedKeyCluster) VerifyKey(ctx context.Context, stream, key string) error {
	if time.Now().Before(u.etcdReturnsAt) && slices.Contains(u.issuedKeys, key) {
		return errors.Join(metadata.ErrIssuedKeyUnverified, errOutage)
	} else if time.Now().Before(u.etcdReturnsAt) {
		return errOutage
	}
	return u.fakeCluster.VerifyKey(ctx, stream, key)
}

// sendInitSectionAfterUploads returns the status of a section that follows .mp4 uploads of bodySizes to other streams,
// while no key can be checked.
func sendInitSectionAfterUploads(t *testing.T, bodySizes []int) (status int) {
	return sendInitSectionAfterBodies(t, make([]byte, 1<<20), bodySizes)
}

// sendInitSectionAfterBodies is sendInitSectionAfterUploads with bodies that repeat content.
func sendInitSectionAfterBodies(t *testing.T, content []byte, bodySizes []int, issuedKeys ...string) (status int) {
	synctest.Test(t, func(*testing.T) {
		cluster := &fakeCluster{etcdReturnsAt: time.Now().Add(unverifiedOutageDuration)}
		server := newTestServer(cluster)
		server.options.Metadata, server.options.MaxSegmentBytes = uncachedKeyCluster{cluster, issuedKeys}, 16<<20
		var requests sync.WaitGroup
		for index, size := range bodySizes {
			parts := []io.Reader{bytes.NewReader(content[:size%len(content)])}
			for range size / len(content) {
				parts = append(parts, bytes.NewReader(content))
			}
			streamIndex := index
			if slices.Contains(issuedKeys, "wrong") { // A replaced key is issued for one stream.
				streamIndex = 0
			}
			request := httptest.NewRequest(http.MethodPut, fmt.Sprintf("/ingest/other%d/wrong/part0.mp4", streamIndex), io.MultiReader(parts...))
			request.ContentLength = int64(size)
			requests.Go(func() { server.mux.ServeHTTP(httptest.NewRecorder(), request) })
			synctest.Wait()
		}
		status = server.putFile("init.mp4", formatBox("moov", "new"))
		requests.Wait()
	})
	return status
}

func TestLargeUnverifiedUploadsDoNotDisplaceAnInitSection(t *testing.T) {
	bodySizes := slices.Concat(slices.Repeat([]int{16 << 20}, 16), slices.Repeat([]int{500_000}, 4), slices.Repeat([]int{1000}, 20))
	if status := sendInitSectionAfterUploads(t, bodySizes); status != http.StatusNoContent {
		t.Errorf("status of init.mp4 = %d, expected 204", status)
	}
}

func TestAnyNumberOfUnverifiedUploadsDoesNotDisplaceAnInitSection(t *testing.T) {
	for _, uploadCount := range []int{maxKeyWaiterCount - 1, maxKeyWaiterCount, 5000} {
		if status := sendInitSectionAfterUploads(t, slices.Repeat([]int{1}, uploadCount)); status != http.StatusNoContent {
			t.Errorf("status of init.mp4 after %d uploads = %d, expected 204", uploadCount, status)
		}
	}
}

func TestInitSectionsWithWrongKeysDoNotDisplaceAValidInitSection(t *testing.T) {
	initSection := []byte(formatBox("moov", "other"))
	capacity := maxWaitingInitSectionBytes / (requestOverheadBytes + len(initSection))
	for _, test := range []struct {
		count      int
		issuedKeys []string
	}{
		{capacity, nil}, // The valid key is of a release without signatures.
		{capacity + maxKeyWaiterCount, []string{"key"}},
		{capacity + maxKeyWaiterCount, []string{"key", "wrong"}},
	} {
		if status := sendInitSectionAfterBodies(t, initSection, slices.Repeat([]int{len(initSection)}, test.count), test.issuedKeys...); status != http.StatusNoContent {
			t.Errorf("status of init.mp4 after %d sections, with the issued keys %q = %d, expected 204", test.count, test.issuedKeys, status)
		}
	}
}

// The valid key is of a release without signatures.
func TestInitSectionsWithWrongKeysDoNotDisplaceThatOfAnUnsignedKey(t *testing.T) {
	initSection := []byte(formatBox("moov", "other"))
	sectionCount := maxWaitingInitSectionBytes/(requestOverheadBytes+len(initSection)) + maxKeyWaiterCount
	status := sendInitSectionAfterBodies(t, initSection, slices.Repeat([]int{len(initSection)}, sectionCount))
	if status != http.StatusNoContent && status != http.StatusServiceUnavailable {
		t.Fatalf("status of init.mp4 after %d sections = %d, expected 204 or 503", sectionCount, status)
	}
	knownissue.ExpectFailure(t, func(t testing.TB) {
		if status != http.StatusNoContent {
			t.Errorf("status of init.mp4 after %d sections = %d, expected 204", sectionCount, status)
		}
	})
}

// Only the start of the body is read before the key is checked.
func TestLargeUnverifiedFileIsSavedWholeOrRejected(t *testing.T) {
	body := formatBox("moov", "new") + formatBox("moof", "") + "\x00\x02\x00\x08mdat" + strings.Repeat("m", 2*media.MaxInitializationBytes)
	for _, sentBytes := range []int{20, len(body) - 1, len(body)} {
		synctest.Test(t, func(t *testing.T) {
			cluster := &fakeCluster{etcdReturnsAt: time.Now().Add(unverifiedOutageDuration)}
			expectedStatus, expectedBody, end := http.StatusCreated, body, io.EOF
			if sentBytes < len(body) {
				expectedStatus, expectedBody, end = http.StatusBadRequest, "", io.ErrUnexpectedEOF
			}
			status := newTestServer(cluster).sendRequest(http.MethodPut, "/ingest/show/key/1/index0.mp4", io.MultiReader(strings.NewReader(body[:sentBytes]), iotest.ErrReader(end)))
			if saved := cluster.describeSaved(); status != expectedStatus || saved != expectedBody {
				t.Errorf("with %d bytes, got status %d and saved %d bytes, expected %d and %d", sentBytes, status, len(saved), expectedStatus, len(expectedBody))
			}
		})
	}
}
