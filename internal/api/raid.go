package api

// Headers of a live or playlist response while the stream has an announced raid.
const (
	// HeaderRaid names the stream to which the audience is sent.
	HeaderRaid = "Bitlark-Raid"
	// HeaderRaidDelay is the number of milliseconds until the audience switches, or 0 after that.
	HeaderRaidDelay = "Bitlark-Raid-Delay"
)
