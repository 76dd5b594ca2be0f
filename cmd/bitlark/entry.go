package main

import (
	"context"
	"fmt"
	"os"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/timeouts"
)

// fetchEntryList returns nil if no node has a list promptly. Viewers then join at f.URLs.
func (f *URLFlag) fetchEntryList(ctx context.Context, region string) *client.EntryList {
	ctx, cancel := context.WithTimeout(ctx, timeouts.ResumeAllowance)
	defer cancel()
	list, err := client.FetchEntryList(ctx, client.EntryListOptions{URLs: f.URLs, Region: region})
	if err != nil {
		fmt.Fprintf(os.Stderr, "joining without an entry list: %v\n", err)
	}
	return list
}
