package recovery

import (
	"cmp"
	"context"
	"fmt"

	"bitlark.example/bitlark/internal/metadata/store"
)

// ReadIntact calls read with the cluster ID, and returns nil only if etcd was in PhaseNormal of one generation throughout.
func (m *Operator) ReadIntact(ctx context.Context, read func(clusterID string) error) error {
	before, err := m.readIntactGeneration(ctx)
	if err != nil {
		return err
	}
	if err := read(getClusterID(before)); err != nil {
		return err
	}
	if after, err := m.readIntactGeneration(ctx); err != nil || after != before {
		return cmp.Or(err, store.ErrGenerationChanged)
	}
	return nil
}

func (m *Operator) readIntactGeneration(ctx context.Context) (store.Generation, error) {
	response, err := m.etcd.ReadKey(ctx, store.GenerationKey) // A full etcd 3.4 refuses every transaction.
	if err != nil {
		return store.Generation{}, err
	}
	var current store.Fence
	if response.Count > 0 {
		current, err = store.DecodeValue[store.Fence](response.Kvs[0].Key, response.Kvs[0].Value)
	}
	if err != nil || current.ID == "" || current.Loss != "" {
		return store.Generation{}, fmt.Errorf("etcd is empty, fenced or being restored, so its backup would be incomplete: %w",
			store.ErrHistoryLost)
	}
	return current.Generation, nil
}
