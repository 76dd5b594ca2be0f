package api

// PathEntryList is the path of the entry list. It takes the query parameter "region".
const PathEntryList = "/v1/entry"

// RouteEntryList is served by every node, without a token.
const RouteEntryList = "GET " + PathEntryList

// EntryList is the body of RouteEntryList.
type EntryList struct {
	// Servers are the healthy servers of the requested region, and then those of the next region.
	Servers []EntryServer `json:"servers"`
}

// EntryServer is a server at which a viewer may join any stream.
type EntryServer struct {
	URL    string `json:"url"`
	Region string `json:"region"`
	// Weight is the server's relative share of its region's joins. It is positive.
	Weight int64 `json:"weight"`
}
