package store

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// ListValues returns all values under prefix at one revision, by the remainder of their keys.
func ListValues[Value any](ctx context.Context, client *Conn, prefix string) (values map[string]Value, revision int64, err error) {
	return ListValuesAt[Value](ctx, client, prefix, 0)
}

// ListValuesAt is ListValues at revision, or at the current one for 0.
func ListValuesAt[Value any](ctx context.Context, client *Conn, prefix string, revision int64) (map[string]Value, int64, error) {
	entries, revision, err := client.listPrefixAt(ctx, prefix, revision)
	if err != nil {
		return nil, 0, fmt.Errorf("list %s: %w", prefix, err)
	}
	values := make(map[string]Value, len(entries))
	for _, entry := range entries {
		if values[strings.TrimPrefix(string(entry.Key), prefix)], err = DecodeValue[Value](entry.Key, entry.Value); err != nil {
			return nil, 0, err
		}
	}
	return values, revision, nil
}

// FollowValues calls observe with all values under prefix, by the remainder of their keys, at first
// and after each change, until ctx ends. observe may keep the map.
func FollowValues[Value any](ctx context.Context, client *Conn, prefix string, observe func(map[string]Value)) {
	client.FollowPrefix(ctx, prefix, &valueFollower[Value]{prefix: prefix, observe: observe, logger: client.logger}, nil)
}

type valueFollower[Value any] struct {
	prefix  string
	observe func(map[string]Value)
	logger  *slog.Logger
	values  map[string]Value
}

func (f *valueFollower[Value]) ResetKeys(entries []*mvccpb.KeyValue, _ int64) {
	f.values = make(map[string]Value, len(entries))
	for _, entry := range entries {
		f.applyEntry(entry)
	}
	f.observe(f.values)
}

func (f *valueFollower[Value]) ApplyEvents(events []*clientv3.Event) {
	f.values = maps.Clone(f.values)
	for _, event := range events {
		if event.Type == clientv3.EventTypePut {
			f.applyEntry(event.Kv)
		} else {
			delete(f.values, strings.TrimPrefix(string(event.Kv.Key), f.prefix))
		}
	}
	f.observe(f.values)
}

func (f *valueFollower[Value]) CountKeys() int { return len(f.values) }

func (f *valueFollower[Value]) applyEntry(entry *mvccpb.KeyValue) {
	value, err := DecodeValue[Value](entry.Key, entry.Value)
	if err != nil {
		f.logger.Error("etcd value ignored", "error", err)
		return
	}
	f.values[strings.TrimPrefix(string(entry.Key), f.prefix)] = value
}
