package bench

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/tools/bench/measure"
	"bilberry.dev/bilberry/internal/tools/workload"
)

const (
	historyClientCount = 128
	// recordedCommitCount is the number of final commits among which points are chosen. They follow the most history.
	recordedCommitCount = 10_000
)

// recordedCommit is an acknowledged transaction of the oltp workload, as its client knows it.
type recordedCommit struct {
	measure.Attempt
	// row is the score, body and id that it wrote.
	row client.Values
}

// commitHistory commits count transactions in a closed loop, and returns the last ones in txid order.
func (t *trial) commitHistory(ctx context.Context, tenant workload.Tenant, count int64) ([]recordedCommit, error) {
	var startedCount atomic.Int64
	var mutex sync.Mutex
	var commits []recordedCommit
	firstSequence := time.Now().UnixMicro()
	group, ctx := errgroup.WithContext(ctx)
	for range historyClientCount {
		group.Go(func() error {
			builder := workload.NewTransactionBuilder(tenant)
			for number := startedCount.Add(1); number <= count; number = startedCount.Add(1) {
				sequence := firstSequence + number
				statements := builder.Build(sequence, sequence)
				txid, err := t.service.Commit(ctx, tenant.Name, statements)
				if err = cmp.Or(err, ctx.Err()); err != nil {
					return fmt.Errorf("commit transaction %d of %d: %w", number, count, err)
				}
				if number%1e6 == 0 {
					slog.Info("committing history", "count", number, "total_count", count)
				}
				if count-number < recordedCommitCount {
					mutex.Lock()
					commits = append(commits, recordedCommit{measure.Attempt{Sequence: sequence, Txid: txid}, statements[0].Arguments})
					mutex.Unlock()
				}
			}
			return nil
		})
	}
	err := group.Wait()
	slices.SortFunc(commits, func(a, b recordedCommit) int { return cmp.Compare(a.Txid, b.Txid) })
	return commits, err
}

// checkIndexedRow looks up the row of commit through the secondary index of database.
func checkIndexedRow(ctx context.Context, node *client.Client, database string, commit recordedCommit) error {
	result, err := node.ExecuteSQL(ctx, database, "SELECT score, body, id FROM items WHERE score = ?", commit.row[0])
	isExpected := func(row client.Values) bool { return slices.Equal(row, commit.row) }
	if err == nil && !slices.ContainsFunc(result.Rows, isExpected) {
		err = fmt.Errorf("%s has the rows %v, expected %v of txid %d", database, result.Rows, commit.row, commit.Txid)
	}
	return err
}

// checkLastEvent checks that the events of database end with that of commit and laterCount others.
func checkLastEvent(ctx context.Context, node *client.Client, database string, commit recordedCommit, laterCount int) error {
	return checkSingleRow(ctx, node, database, client.Values{commit.Sequence},
		"SELECT sequence FROM events ORDER BY id DESC LIMIT 1 OFFSET ?", laterCount)
}

func checkSingleRow(
	ctx context.Context, node *client.Client, database string, expected client.Values, sql string, arguments ...any,
) error {
	result, err := node.ExecuteSQL(ctx, database, sql, arguments...)
	if err == nil && (len(result.Rows) != 1 || !slices.Equal(result.Rows[0], expected)) {
		err = fmt.Errorf("%q on %s gives %v, expected %v", sql, database, result.Rows, expected)
	}
	return err
}
