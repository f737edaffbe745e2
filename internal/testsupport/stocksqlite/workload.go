package stocksqlite

import (
	"fmt"
	"math/rand/v2"
)

// ListSetup returns the statements that create the database of ListCommit.
func ListSetup(pageSize int) []string {
	return []string{
		fmt.Sprintf("PRAGMA page_size=%d", pageSize), "PRAGMA auto_vacuum=INCREMENTAL", "PRAGMA journal_mode=WAL",
		"CREATE TABLE items (id INTEGER PRIMARY KEY, value BLOB)", "CREATE TABLE counter (value)", "INSERT INTO counter VALUES (0)",
	}
}

func pick[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

// ListSettings returns random settings for a connection. Its small cache spills uncommitted pages to the WAL.
func ListSettings(random *rand.Rand) []string {
	return []string{
		"PRAGMA busy_timeout=60000", "PRAGMA cache_size=5", "PRAGMA synchronous=" + pick(random, "OFF", "NORMAL", "FULL"),
		"PRAGMA wal_autocheckpoint=" + pick(random, "10", "50", "1000"), "PRAGMA journal_size_limit=" + pick(random, "-1", "0"),
	}
}

// ListCommit returns random statements that make exactly one commit. SQLite before 3.50.2 can lose a commit that
// follows a rollback to a savepoint if it is killed, so those depend on hasSavepoints.
func ListCommit(random *rand.Rand, hasSavepoints bool) (statements []string) {
	switch random.IntN(20) {
	case 0:
		statements = []string{"BEGIN", "INSERT INTO items (value) VALUES (randomblob(200000))", "ROLLBACK"}
	case 1:
		statements = []string{"PRAGMA wal_checkpoint(" + pick(random, "PASSIVE", "FULL", "RESTART", "TRUNCATE") + ")"}
	}
	const update = "UPDATE items SET value = randomblob(length(value))"
	body := []string{fmt.Sprintf("INSERT INTO items (value) VALUES (randomblob(%d))", pick(random, 10, 500, 3000, 20000))}
	switch choice := random.IntN(100); {
	case choice < 3:
		return append(statements, "VACUUM")
	case choice < 10 && hasSavepoints:
		body = []string{"SAVEPOINT s", update, update, "ROLLBACK TO s", update + " WHERE id % 7 = 0"}
	case choice < 15:
		body = []string{
			fmt.Sprintf("INSERT INTO items (value) VALUES (randomblob(%d))", pick(random, 100_000, 100_000, 1_500_000)),
			"DELETE FROM items WHERE length(value) > 90000", "PRAGMA incremental_vacuum",
		}
	case choice < 25:
		body = []string{fmt.Sprintf("DELETE FROM items WHERE id %% 2 = %d OR length(value) > 5000", random.IntN(2)), "PRAGMA incremental_vacuum"}
	case choice < 35:
		body = []string{update + " WHERE id % 3 = 0"}
	}
	return append(append(append(statements, "BEGIN IMMEDIATE", "UPDATE counter SET value = value + 1"), body...), "COMMIT")
}
