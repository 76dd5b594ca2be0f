package recovery

import (
	"cmp"
	"context"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"bitlark.example/bitlark/internal/metadata/store"
)

// ReadIntact calls read, and returns nil only if etcd was in PhaseNormal of one generation throughout.
func (m *Operator) ReadIntact(ctx context.Context, read func() error) error {
	before, err := m.readIntactGeneration(ctx)
	if err != nil {
		return err
	}
	if err := read(); err != nil {
		return err
	}
	if after, err := m.readIntactGeneration(ctx); err != nil || after != before {
		return cmp.Or(err, store.ErrGenerationChanged)
	}
	return nil
}

func (m *Operator) readIntactGeneration(ctx context.Context) (store.Generation, error) {
	response, err := m.etcd.CommitOperations(ctx, clientv3.OpGet(store.GenerationKey))
	if err != nil {
		return store.Generation{}, err
	}
	current, err := store.DecodeRead[store.Fence](response.Responses[0])
	if err != nil || current.ID == "" || current.Loss != "" {
		return store.Generation{}, fmt.Errorf("etcd is empty, fenced or being restored, so its backup would be incomplete: %w",
			store.ErrHistoryLost)
	}
	return current.Generation, nil
}
