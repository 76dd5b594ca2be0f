package api

import (
	"math"
	"time"
)

// Routes of the admin API for announced raids.
const (
	RouteAnnounceRaid = "POST /v1/admin/streams/{stream}/raid"
	RouteCancelRaid   = "DELETE /v1/admin/streams/{stream}/raid"
)

// Headers of a live or playlist response while the stream has an announced raid.
const (
	// HeaderRaid names the stream to which the audience is sent.
	HeaderRaid = "Bitlark-Raid"
	// HeaderRaidDelay is the number of milliseconds until the viewer switches, or 0 after that.
	HeaderRaidDelay = "Bitlark-Raid-Delay"
	// HeaderRaidID is an opaque value that differs between two announcements.
	HeaderRaidID = "Bitlark-Raid-Id"
)

// MaxRaidDelay bounds the time for which servers copy a stream that nobody watches there.
const MaxRaidDelay = 10 * time.Minute

// MaxRaidSpread bounds the time over which an audience switches.
const MaxRaidSpread = 10 * time.Second

// RaidRequest is the request body of RouteAnnounceRaid.
type RaidRequest struct {
	To            string  `json:"to"`
	DelaySeconds  float64 `json:"delay_seconds"`
	SpreadSeconds float64 `json:"spread_seconds"`
}

// Raid is an announced raid, and the response body of RouteAnnounceRaid.
type Raid struct {
	To            string    `json:"to"`
	SwitchAt      time.Time `json:"switch_at"`
	SpreadSeconds float64   `json:"spread_seconds"`
}

// ComputeSwitchOffset returns how long after SwitchAt the viewer with the random viewerID switches.
func (r Raid) ComputeSwitchOffset(viewerID uint64) time.Duration {
	return time.Duration(r.SpreadSeconds * float64(time.Second) * float64(viewerID) / math.MaxUint64)
}
