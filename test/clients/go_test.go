package clients_test

import (
	"database/sql"
	"errors"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tursodatabase/libsql-client-go/libsql"
	"golang.org/x/sync/errgroup"
)

func TestGoDriver(t *testing.T) {
	runThroughEachRoute(t, func(t *testing.T, target endpoint) {
		database := openDatabase(t, target.url, target.writeToken)
		_, err := database.ExecContext(t.Context(), `CREATE TABLE items(id INTEGER PRIMARY KEY, ratio REAL, label TEXT, payload BLOB);
			CREATE TABLE counter(value); INSERT INTO counter VALUES (0)`)
		require.NoError(t, err)
		checkValues(t, database)
		checkTransactions(t, database)
		checkRebuild(t, database, openDatabase(t, target.url, target.otherWriteToken))

		reader := openDatabase(t, target.url, target.readToken)
		_, err = reader.ExecContext(t.Context(), "DELETE FROM items")
		require.ErrorContains(t, err, "read-only")
		require.Equal(t, 1, queryInteger(t, reader, "SELECT count(*) FROM items"))
		_, err = openDatabase(t, target.url, "invalid").ExecContext(t.Context(), "SELECT 1")
		require.ErrorContains(t, err, "token")
	})
}

func openDatabase(t *testing.T, url, token string) *sql.DB {
	connector, err := libsql.NewConnector(url, libsql.WithAuthToken(token))
	require.NoError(t, err)
	database := sql.OpenDB(connector)
	t.Cleanup(func() { require.NoError(t, database.Close()) })
	return database
}

func queryInteger(t *testing.T, database *sql.DB, query string) (value int) {
	require.NoError(t, database.QueryRowContext(t.Context(), query).Scan(&value))
	return value
}

func checkValues(t *testing.T, database *sql.DB) {
	const insert = "INSERT INTO items VALUES (?, ?, ?, ?)"
	expected := []any{int64(math.MaxInt64), 0.25, "blåbær \"'", []byte{0, 255}}
	result, err := database.ExecContext(t.Context(), insert, expected...)
	require.NoError(t, err)
	id, err := result.LastInsertId()
	require.NoError(t, err)

	var ratio float64
	var label string
	var payload []byte
	row := database.QueryRowContext(t.Context(), "SELECT * FROM items WHERE id = :id", sql.Named("id", id))
	require.NoError(t, row.Scan(&id, &ratio, &label, &payload))
	require.Equal(t, expected, []any{id, ratio, label, payload})

	_, err = database.ExecContext(t.Context(), insert, expected...)
	require.ErrorContains(t, err, "UNIQUE constraint failed: items.id")
}

// checkRebuild turns foreign keys off on the pool, which gives each call a new stream. otherDatabase has another token.
func checkRebuild(t *testing.T, database, otherDatabase *sql.DB) {
	_, err := database.ExecContext(t.Context(), `CREATE TABLE parent(id INTEGER PRIMARY KEY); INSERT INTO parent VALUES (1);
		CREATE TABLE child(id REFERENCES parent ON DELETE CASCADE); INSERT INTO child VALUES (1)`)
	require.NoError(t, err)
	for _, step := range []struct {
		sql           string
		refusingPools []*sql.DB // which cannot drop the parent after sql
	}{
		{"PRAGMA foreign_keys=OFF", []*sql.DB{database, otherDatabase}},
		{"CREATE TABLE new_parent(id INTEGER PRIMARY KEY)", []*sql.DB{database, otherDatabase}},
		{"INSERT INTO new_parent SELECT * FROM parent", []*sql.DB{otherDatabase}},
		{"DROP TABLE parent", nil},
		{"ALTER TABLE new_parent RENAME TO parent", []*sql.DB{database, otherDatabase}},
	} {
		_, err = database.ExecContext(t.Context(), step.sql)
		require.NoError(t, err)
		for _, pool := range step.refusingPools {
			_, err = pool.ExecContext(t.Context(), "DROP TABLE parent")
			require.ErrorContains(t, err, "FOREIGN KEY constraint failed")
			require.Regexp(t, "refer to the dropped table|have lost their parents", err.Error())
		}
		require.Equal(t, 1, queryInteger(t, database, "SELECT count(*) FROM child"))
		require.Zero(t, queryInteger(t, database, "SELECT count(*) FROM pragma_foreign_key_check"))
	}
}

func checkTransactions(t *testing.T, database *sql.DB) {
	initialTxid := queryInteger(t, database, "SELECT bilberry_txid()")
	var group errgroup.Group
	for index := range 20 {
		group.Go(func() error {
			transaction, err := database.BeginTx(t.Context(), nil)
			if err != nil {
				return err
			}
			if _, err = transaction.ExecContext(t.Context(), "UPDATE counter SET value = value + 1"); err != nil || index%4 == 0 {
				return errors.Join(err, transaction.Rollback())
			}
			return transaction.Commit()
		})
	}
	require.NoError(t, group.Wait())
	require.Equal(t, 15, queryInteger(t, database, "SELECT value FROM counter"))
	require.Equal(t, initialTxid+15, queryInteger(t, database, "SELECT bilberry_txid()"))
}
