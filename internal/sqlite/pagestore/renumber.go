package pagestore

import (
	"context"
	"fmt"

	"bilberry.dev/bilberry/internal/base/chain"
)

// Renumber durably gives the latest state the later txid and time of position, without
// appending to the Log. If position has another checksum, the error is ErrDamaged.
func (s *Store) Renumber(ctx context.Context, position chain.Position) error {
	transaction, err := s.BeginWrite(ctx)
	if err != nil {
		return err
	}
	defer transaction.Rollback()
	if base := transaction.Base(); position.Txid <= base.Txid || position.PageCount != base.PageCount {
		return fmt.Errorf("txid %d with %d pages cannot replace txid %d with %d pages",
			position.Txid, position.PageCount, base.Txid, base.PageCount)
	}
	empty := replayer{store: s, transaction: transaction}
	if err := empty.publishTransaction(ctx, position); err != nil {
		return err
	}
	return s.Checkpoint(ctx)
}
