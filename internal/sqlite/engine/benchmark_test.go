package engine_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ncruces/go-sqlite3"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
)

const accountCount = 500_000

// oltpTransaction updates an indexed column and a text of a random account (?1), and inserts an event.
var oltpTransaction = []string{
	"BEGIN IMMEDIATE",
	"UPDATE accounts SET balance = random() % 1000000, note = hex(randomblob(80 + abs(random()) % 40)) WHERE id = ?1",
	"INSERT INTO events(account, body) VALUES (?1, hex(randomblob(40)))",
	"COMMIT",
}

func createAccountsFile(b *testing.B) string {
	return createStockFile(b, fmt.Sprintf(`CREATE TABLE accounts(id INTEGER PRIMARY KEY, balance, note);
		CREATE TABLE events(id INTEGER PRIMARY KEY, account, body);
		INSERT INTO accounts SELECT value, random() %% 1000000, hex(randomblob(120)) FROM generate_series(1, %d);
		CREATE INDEX by_balance ON accounts(balance)`, accountCount))
}

// measureTransactions reports the rate and the latency distribution of runTransaction.
func measureTransactions(b *testing.B, runTransaction func(account int64) error) {
	var latencies []time.Duration
	for b.Loop() {
		start := time.Now()
		if err := runTransaction(1 + rand.Int64N(accountCount)); err != nil {
			b.Fatal(err)
		}
		latencies = append(latencies, time.Since(start))
	}
	slices.Sort(latencies)
	b.ReportMetric(float64(len(latencies))/b.Elapsed().Seconds(), "txn/s")
	for unit, quantile := range map[string]float64{"p50-µs": 0.5, "p99.9-µs": 0.999, "max-µs": 1} {
		b.ReportMetric(float64(latencies[int(quantile*float64(len(latencies)-1))].Microseconds()), unit)
	}
}

func runEngineTransaction(b *testing.B, session *engine.Session, account int64) error {
	for _, sql := range oltpTransaction {
		statement := engine.Statement{SQL: sql}
		if strings.Contains(sql, "?1") {
			statement.Arguments = []engine.Value{{Type: engine.Integer, Integer: account}}
		}
		if _, err := session.Execute(b.Context(), &statement, nil); err != nil {
			return err
		}
	}
	return nil
}

// BenchmarkPageStore includes patch encoding and durable checkpoints, but no node log.
func BenchmarkPageStore(b *testing.B) {
	session := enginetest.Open(b, enginetest.Options{ImportPath: createAccountsFile(b)}).OpenSession(b)
	measureTransactions(b, func(account int64) error { return runEngineTransaction(b, session, account) })
}

func BenchmarkConcurrentWriters(b *testing.B) {
	fixture := enginetest.Open(b, enginetest.Options{ImportPath: createAccountsFile(b)})
	b.ResetTimer()
	b.RunParallel(func(iterations *testing.PB) {
		for session := fixture.OpenSession(b); iterations.Next(); {
			if err := runEngineTransaction(b, session, 1+rand.Int64N(accountCount)); err != nil {
				b.Error(err)
			}
		}
	})
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "txn/s")
	b.ReportMetric(float64(fixture.Database.Stats().ConnectionsOpened), "connections")
}

// BenchmarkStockWAL runs the same transaction on the default VFS. With
// synchronous=NORMAL it has durable checkpoints and no fsync at commit, as BenchmarkPageStore has.
func BenchmarkStockWAL(b *testing.B) {
	for _, pragmas := range []string{"synchronous=OFF", "synchronous=NORMAL", "synchronous=NORMAL,wal_autocheckpoint=16000"} {
		b.Run(pragmas, func(b *testing.B) {
			stock := openStock(b, createAccountsFile(b))
			require.NoError(b, stock.Exec("PRAGMA journal_mode=WAL; PRAGMA "+strings.ReplaceAll(pragmas, ",", "; PRAGMA ")))
			var statements []*sqlite3.Stmt
			for _, sql := range oltpTransaction {
				statement, _, err := stock.Prepare(sql)
				require.NoError(b, err)
				b.Cleanup(func() { require.NoError(b, statement.Close()) })
				statements = append(statements, statement)
			}
			measureTransactions(b, func(account int64) error { return runStockTransaction(statements, account) })
		})
	}
}

func runStockTransaction(statements []*sqlite3.Stmt, account int64) error {
	for _, statement := range statements {
		if statement.BindCount() > 0 {
			if err := statement.BindInt64(1, account); err != nil {
				return err
			}
		}
		if err := statement.Exec(); err != nil {
			return err
		}
	}
	return nil
}
