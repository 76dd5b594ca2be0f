package metadata

import (
	"bitlark.example/bitlark/internal/metadata/store"
)

// The types of package store that records and state files contain.
type (
	// Writer is store.Writer.
	Writer = store.Writer
	// Checkpoint is store.Checkpoint.
	Checkpoint = store.Checkpoint
	// Position is store.Position.
	Position = store.Position
	// Generation is store.Generation.
	Generation = store.Generation
)

// FencingDelay is store.FencingDelay, for which a Client holds its results after etcd has started to answer.
const FencingDelay = store.FencingDelay

// The errors of package store that the methods of Client return.
var (
	ErrHistoryLost = store.ErrHistoryLost
	ErrMemberLive  = store.ErrMemberLive
)

// GetPosition is valid after WaitForRegistration.
func (c *Client) GetPosition() Position { return c.etcd.GetPosition() }

// RequireCheckpoint makes the node use only an etcd that has checkpoint. It may precede Run.
func (c *Client) RequireCheckpoint(checkpoint Checkpoint) { c.etcd.RequireCheckpoint(checkpoint) }

// GetFenceID returns "" unless etcd is fenced. A further loss changes the result.
func (c *Client) GetFenceID() string { return c.etcd.GetFenceID() }

// IsHistoryLost reports whether etcd is fenced, or a restore is running or was interrupted.
func (c *Client) IsHistoryLost() bool { return c.etcd.IsHistoryLost() }

// CheckHistoryIntact returns nil, or ErrHistoryLost with the missing servers and the operator's next step. It does not block.
func (c *Client) CheckHistoryIntact() error { return c.etcd.CheckHistoryIntact() }
