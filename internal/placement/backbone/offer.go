package backbone

import (
	"maps"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/cluster"
)

// PageCount is the number of pages into which streams are divided by their hash. A summary carries one page of
// offers, and a planning round examines one page of copies, which bounds the size of both.
const PageCount = 16

// GetPageIndex returns the page of the stream with streamHash.
func GetPageIndex(streamHash uint64) int { return int(streamHash % PageCount) }

// OfferPage lists the streams of one page that a region offers to relay. It is immutable.
type OfferPage struct {
	Index int
	// StreamHashes is ascending. ServerIndexes has the index in Servers of each stream's replica.
	StreamHashes  []uint64
	ServerIndexes []uint32
	Servers       []cluster.NodeID
}

// NewOfferPage returns the page with the servers of serversByStreamHash.
func NewOfferPage(index int, serversByStreamHash map[uint64]cluster.NodeID) *OfferPage {
	page := &OfferPage{Index: index, StreamHashes: slices.Sorted(maps.Keys(serversByStreamHash))}
	page.ServerIndexes = make([]uint32, len(page.StreamHashes))
	serverIndexes := make(map[cluster.NodeID]uint32)
	for position, streamHash := range page.StreamHashes {
		server := serversByStreamHash[streamHash]
		if _, found := serverIndexes[server]; !found {
			serverIndexes[server], page.Servers = uint32(len(page.Servers)), append(page.Servers, server)
		}
		page.ServerIndexes[position] = serverIndexes[server]
	}
	return page
}

func (p *OfferPage) isValid() bool {
	return p.Index >= 0 && p.Index < PageCount && len(p.ServerIndexes) == len(p.StreamHashes) &&
		!slices.ContainsFunc(p.ServerIndexes, func(index uint32) bool { return int(index) >= len(p.Servers) })
}

// offerTable has the newest pages of one other region.
type offerTable struct {
	pages [PageCount]*OfferPage
	// The region counts as reachable until expiresAt.
	expiresAt time.Duration
}

// isUnresponsive is false for a region that has never sent a page, such as one that is too far for summaries.
func (t *offerTable) isUnresponsive(now time.Duration) bool {
	return t.expiresAt != 0 && now >= t.expiresAt
}

// findServer returns "" if the stream is not offered. isKnown is false if that page is missing or has expired.
func (t *offerTable) findServer(now time.Duration, streamHash uint64) (server cluster.NodeID, isKnown bool) {
	page := t.pages[GetPageIndex(streamHash)]
	if page == nil || t.isUnresponsive(now) {
		return "", false
	}
	if position, found := slices.BinarySearch(page.StreamHashes, streamHash); found {
		return page.Servers[page.ServerIndexes[position]], true
	}
	return "", true
}
