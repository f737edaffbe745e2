// Package layouts_test compares the stored layouts of history, on patches from the real engine.
package layouts_test

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
	"bilberry.dev/bilberry/internal/tools/workload"
)

const meanCommitInterval = 500 * time.Microsecond

var (
	workloadName     = flag.String("workload", "oltp", "the workload")
	databaseBytes    = flag.Int64("size", 256<<20, "the initial size of the database in bytes")
	transactionCount = flag.Int("transactions", 200_000, "the number of transactions")
	cacheDirectory   = flag.String("cache", "", "a directory that keeps the captured transactions for later runs")
)

// capturedHistory is a workload's initial database and the transactions that follow it.
type capturedHistory struct {
	tenant  workload.Tenant
	records []chain.Record
}

func loadHistory(b *testing.B) *capturedHistory {
	definition, err := workload.Find(*workloadName)
	require.NoError(b, err)
	history := &capturedHistory{tenant: workload.Tenant{Workload: definition, SizeBytes: *databaseBytes, Seed: 1}}
	name := fmt.Sprintf("%s-%d-%d", *workloadName, *databaseBytes, *transactionCount)
	path := filepath.Join(cmp.Or(*cacheDirectory, b.TempDir()), name)
	encoded, err := os.ReadFile(path)
	if err != nil {
		encoded = history.captureTransactions(b)
		require.NoError(b, os.WriteFile(path, encoded, 0o600))
	}
	for record, err := range segment.DecodeInline(chain.TenantID{}, encoded) {
		require.NoError(b, err)
		history.records = append(history.records, record)
	}
	return history
}

func (h *capturedHistory) openInitialDatabase(b *testing.B) *enginetest.Fixture {
	path := filepath.Join(b.TempDir(), "initial.db")
	require.NoError(b, workload.BuildFile(b.Context(), h.tenant, path))
	return enginetest.Open(b, enginetest.Options{ImportPath: path})
}

func (h *capturedHistory) captureTransactions(b *testing.B) []byte {
	fixture, commitTime := h.openInitialDatabase(b), chain.Now().Add(time.Hour)
	var encoder segment.InlineEncoder
	fixture.SetHooks(enginetest.Hooks{Append: func(record chain.Record) error {
		commitTime += chain.Time(rand.ExpFloat64() * float64(meanCommitInterval))
		record.Time = commitTime
		encoder.Add(record)
		return nil
	}})
	session, builder := fixture.OpenSession(b), workload.NewTransactionBuilder(h.tenant)
	execute := func(sql string, arguments ...any) {
		statement := engine.Statement{SQL: sql}
		for _, argument := range arguments {
			if text, isText := argument.(string); isText {
				statement.Arguments = append(statement.Arguments, engine.Value{Type: engine.Text, Bytes: []byte(text)})
			} else {
				statement.Arguments = append(statement.Arguments, engine.Value{Type: engine.Integer, Integer: argument.(int64)})
			}
		}
		_, err := session.Execute(b.Context(), &statement, nil)
		require.NoError(b, err)
	}
	for index := range int64(*transactionCount) {
		execute("BEGIN")
		for _, statement := range builder.Build(index, index) {
			execute(statement.SQL, statement.Arguments...)
		}
		execute("COMMIT")
	}
	return encoder.Finish(nil)
}

func (h *capturedHistory) getLast() chain.Position { return h.records[len(h.records)-1].Position }

// splitRecords returns the records in groups of count transactions.
func (h *capturedHistory) splitRecords(count int) (groups [][]chain.Record) {
	start := 0
	for index, record := range h.records {
		if record.Final && (int(record.Txid)%count == 0 || index == len(h.records)-1) {
			groups, start = append(groups, h.records[start:index+1]), index+1
		}
	}
	return groups
}
