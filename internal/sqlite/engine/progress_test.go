package engine_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/progress"
	"bilberry.dev/bilberry/internal/sqlite/engine"
)

func TestRunningStatementRecordsWork(t *testing.T) {
	_, session := openWithTable(t, engine.Limits{QueryTimeout: time.Minute})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var workCount atomic.Int64
	_, err := session.Query(progress.WithWorkFunc(ctx, func() {
		if workCount.Add(1) == 3 {
			cancel()
		}
	}), infiniteQuery)
	require.Error(t, err)
	require.GreaterOrEqual(t, workCount.Load(), int64(3))
}
