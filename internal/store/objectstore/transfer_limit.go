package objectstore

import "context"

// LimitTransfers returns store with a call of wait for the size of each transfer. Only that of a Get follows it.
func LimitTransfers(store Store, wait func(ctx context.Context, byteCount int) error) Store {
	return limitedStore{Store: store, wait: wait}
}

type limitedStore struct {
	Store
	wait func(ctx context.Context, byteCount int) error
}

func (s limitedStore) Put(ctx context.Context, key string, data []byte, options PutOptions) (string, error) {
	if err := s.wait(ctx, len(data)); err != nil {
		return "", err
	}
	return s.Store.Put(ctx, key, data, options)
}

func (s limitedStore) Get(ctx context.Context, key string) (Object, error) {
	object, err := s.Store.Get(ctx, key)
	if err != nil {
		return object, err
	}
	return object, s.wait(ctx, len(object.Data))
}

func (s limitedStore) ReadRange(ctx context.Context, key string, offset int64, buffer []byte) error {
	if err := s.wait(ctx, len(buffer)); err != nil {
		return err
	}
	return s.Store.ReadRange(ctx, key, offset, buffer)
}
