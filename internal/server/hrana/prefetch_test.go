package hrana

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
)

// countingBase counts its reads.
type countingBase struct {
	chain.PageSource
	readCount atomic.Int64
}

func (b *countingBase) ReadPages(ctx context.Context, firstPage uint32, buffer []byte) error {
	b.readCount.Add(1)
	return b.PageSource.ReadPages(ctx, firstPage, buffer)
}

func TestWriteReadsItsAbsentPagesBeforeItTakesTheWriteLock(t *testing.T) {
	const update = "UPDATE items SET value = value + 1 WHERE id = 2500"
	for name, requests := range map[string][]string{
		"execute": {buildExecute(update)},
		"batch":   {buildUnconditionalBatch("BEGIN IMMEDIATE", update, "COMMIT")},
		"stored SQL": {
			fmt.Sprintf(`{"type":"store_sql","sql_id":1,"sql":%q}`, update),
			`{"type":"batch","batch":{"steps":[{"stmt":{"sql_id":1}}]}}`,
		},
	} {
		s := startServer(t, Options{}, engine.Limits{})
		s.postPipeline("", buildExecute("INSERT INTO items SELECT value, 7 FROM generate_series(1, 5000)"), closeRequest)
		base := &countingBase{PageSource: s.Store.BeginRead()}
		s.Fixture = enginetest.Open(t, enginetest.Options{Base: base})
		readCountAtGate := sync.OnceValue(base.readCount.Load)
		s.SetHooks(enginetest.Hooks{AdmitWrite: func() error {
			require.NotZero(t, readCountAtGate(), name)
			return nil
		}})
		response := s.postPipeline("", append(requests, buildExecute("SELECT value FROM items WHERE id = 2500"))...)
		require.Contains(t, response.getResult(len(requests)), `"value":"8"`, name)
		require.Equal(t, readCountAtGate(), base.readCount.Load(), name)
	}
}
