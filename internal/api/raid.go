package api

import "time"

// Routes of the admin API for announced raids.
const (
	RouteAnnounceRaid = "POST /v1/admin/streams/{stream}/raid"
	RouteCancelRaid   = "DELETE /v1/admin/streams/{stream}/raid"
)

// Headers of a live or playlist response while the stream has an announced raid.
const (
	// HeaderRaid names the stream to which the audience is sent.
	HeaderRaid = "Bitlark-Raid"
	// HeaderRaidDelay is the number of milliseconds until the audience switches, or 0 after that.
	HeaderRaidDelay = "Bitlark-Raid-Delay"
)

// MaxRaidDelay bounds the time for which servers copy a stream that nobody watches there.
const MaxRaidDelay = 10 * time.Minute

// RaidRequest is the request body of RouteAnnounceRaid.
type RaidRequest struct {
	To           string  `json:"to"`
	DelaySeconds float64 `json:"delay_seconds"`
}

// Raid is an announced raid, and the response body of RouteAnnounceRaid.
type Raid struct {
	To       string    `json:"to"`
	SwitchAt time.Time `json:"switch_at"`
}
