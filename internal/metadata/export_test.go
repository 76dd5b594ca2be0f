package metadata

import "context"

// CountWriterKeys returns the number of writers that have a key in etcd.
func (m *Maintenance) CountWriterKeys(ctx context.Context) (int, error) {
	entries, _, err := m.client.listPrefix(ctx, writerPrefix)
	return len(entries), err
}
