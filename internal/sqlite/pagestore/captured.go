package pagestore

import (
	"context"
	"errors"

	"bilberry.dev/bilberry/internal/base/chain"
)

// ErrUnexpectedChecksum reports a transaction that was rolled back, because it leads to another state than the expected one.
var ErrUnexpectedChecksum = errors.New("the transaction is rolled back")

// CommitCaptured is Commit for a transaction that was made elsewhere at commitTime, which exceeds the time of Base.
// It fails unless the result has the checksum expected, and takes a txid even if no byte changed. It needs format 5.
func (t *Transaction) CommitCaptured(ctx context.Context, expected chain.Checksum, commitTime chain.Time) (chain.Position, error) {
	t.capturedTime = commitTime
	position, _, err := t.commitChanges(ctx, &expected)
	return position, err
}
