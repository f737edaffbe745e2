package clients_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/devcluster/clustertest"
)

func TestGoDriverLosesNoWriteAfterEndingATransactionAtTheRateLimit(t *testing.T) {
	cluster, ctx := clustertest.Start(t, devcluster.Options{Settings: map[string]string{"tenant_request_rate": "1"}}), t.Context()
	target := useWebSocket(createEndpoint(t, cluster, "shop", false))
	writer, err := openSocket(t, target.url, target.writeToken)
	require.NoError(t, err)
	reader, err := openSocket(t, target.url, target.readToken)
	require.NoError(t, err)
	retryUntilAccepted := func(call func() error) {
		require.Eventually(t, func() bool { return call() == nil }, time.Minute, 100*time.Millisecond)
	}
	executeSQL := func(sql string) error {
		_, err := writer.ExecContext(ctx, sql)
		return err
	}
	retryUntilAccepted(func() error { return executeSQL("CREATE TABLE items(value)") })
	for _, end := range []string{"ROLLBACK", "COMMIT"} {
		retryUntilAccepted(func() error {
			transaction, err := writer.BeginTx(ctx, nil)
			if err != nil {
				return err
			}
			for err == nil {
				_, err = transaction.ExecContext(ctx, "SELECT 1")
			}
			if end == "ROLLBACK" {
				assert.NoError(t, transaction.Rollback())
			} else {
				assert.ErrorContains(t, transaction.Commit(), "rolled back instead of committed")
			}
			return nil
		})
		retryUntilAccepted(func() error { return executeSQL("INSERT INTO items VALUES ('" + end + "')") })
		var count int
		retryUntilAccepted(func() error {
			return reader.QueryRowContext(ctx, "SELECT count(*) FROM items WHERE value = ?", end).Scan(&count)
		})
		require.Equal(t, 1, count, end)
	}
}
