package pagestore

import (
	"bytes"
	"context"
	"fmt"

	"bilberry.dev/bilberry/internal/base/chain"
)

// Replace commits one transaction after which the database equals the SQLite
// file at path, which it leaves in place. It logs only the pages that differ,
// takes a txid even if none does, and does not wait for durability.
func (s *Store) Replace(ctx context.Context, path string) (before, after chain.Position, err error) {
	source, err := openSourceFile(s.directory.files, path)
	if err != nil {
		return before, after, fmt.Errorf("open replacement database %s: %w", path, err)
	}
	defer source.Close()
	if source.pageSize != s.pageSize {
		return before, after, fmt.Errorf("replacement database %s has page size %d, expected %d", path, source.pageSize, s.pageSize)
	}
	transaction, err := s.BeginWrite(ctx)
	if err != nil {
		return before, after, err
	}
	defer transaction.Rollback()
	if err := transaction.writeDifferences(ctx, source); err != nil {
		return before, after, err
	}
	after, _, err = transaction.commitChanges(ctx, true)
	return transaction.Base(), after, err
}

func (t *Transaction) writeDifferences(ctx context.Context, source *sourceFile) error {
	var previous, current block
	for run := range iterateRange(0, source.pageCount, source.pageSize) {
		current.resetRun(run, source.pageSize)
		err := runSteps(
			ctx.Err,
			func() error { return source.readBlock(current) },
			func() error { return t.readBaseRun(ctx, run, &previous) },
		)
		if err != nil {
			return err
		}
		for index := range run.count {
			if bytes.Equal(previous.getImage(index).data, current.getPage(index)) {
				continue
			}
			if err := t.WritePage(current.getNumber(index), current.getPage(index)); err != nil {
				return err
			}
		}
	}
	return t.Truncate(source.pageCount)
}
