package main

import (
	"context"
	"encoding/json"
	"os"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/api"
)

// EventsCommand prints the event feed.
type EventsCommand struct {
	AdminFlags
	After  string `help:"Start after the event with this ID, or at the end with \"latest\". Default: at the oldest event."`
	Follow bool   `help:"Continue with new events until interrupted, also through outages."`
}

// Run prints one JSON object on each line.
func (c *EventsCommand) Run(ctx context.Context) error {
	admin, err := c.newAdmin()
	if err != nil {
		return err
	}
	encoder := json.NewEncoder(os.Stdout)
	for cursor := c.After; ; {
		page, err := admin.ListEvents(ctx, cursor) // Also with Follow, so that a wrong URL is an error.
		if err != nil {
			return err
		}
		for _, event := range page.Events {
			if err := encoder.Encode(event); err != nil {
				return err
			}
		}
		if cursor = page.Next; c.Follow {
			return printNewEvents(ctx, admin, cursor, encoder)
		}
		if len(page.Events) < api.MaxPageSize {
			return nil
		}
	}
}

func printNewEvents(ctx context.Context, admin *client.Admin, cursor string, encoder *json.Encoder) error {
	for event, err := range admin.FollowEvents(ctx, cursor) {
		if err == nil {
			err = encoder.Encode(event)
		}
		if err != nil && ctx.Err() == nil {
			return err
		}
	}
	return nil
}
