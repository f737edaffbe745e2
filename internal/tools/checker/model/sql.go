// Package model defines the checker's SQL, and computes expected database
// contents by running it in a SQLite that has none of the product's code.
package model

import (
	"fmt"
	"math/rand/v2"
	"strings"
)

// LedgerLength is the number of rows that LedgerQuery returns at most.
const LedgerLength = 6

// LedgerQuery selects the latest writes, newest first.
var LedgerQuery = fmt.Sprintf("SELECT txid, operation_id FROM ledger ORDER BY txid DESC LIMIT %d", LedgerLength)

const itemKeyCount = 200

// BuildWrite returns the statements of the write operationID, without BEGIN and COMMIT.
// txidExpression is SQL for the txid that the write takes. The table total depends on
// every earlier write and on their order.
func BuildWrite(operationID int64, txidExpression string) []string {
	statements := []string{
		"CREATE TABLE IF NOT EXISTS ledger (txid INTEGER PRIMARY KEY, operation_id INTEGER)",
		"CREATE TABLE IF NOT EXISTS total (id INTEGER PRIMARY KEY, value INTEGER)",
		"CREATE TABLE IF NOT EXISTS item (id INTEGER PRIMARY KEY, score INTEGER, body TEXT)",
		createNoteTable,
		fmt.Sprintf("INSERT INTO ledger VALUES (%s, %d)", txidExpression, operationID),
		fmt.Sprintf("DELETE FROM ledger WHERE txid < (SELECT min(txid) FROM (%s))", LedgerQuery),
		fmt.Sprintf("INSERT INTO total VALUES (1, %d) ON CONFLICT DO UPDATE SET value = (value %% 2147483647) * 48271 + excluded.value", operationID),
	}
	random := rand.New(rand.NewPCG(uint64(operationID), 0))
	for range 1 + random.IntN(3) {
		statements = append(statements, drawChange(random))
	}
	for _, change := range drawNoteChanges(operationID) {
		statements = append(statements, change.formatSQL())
	}
	return statements
}

func drawChange(random *rand.Rand) string {
	key := random.IntN(itemKeyCount)
	switch percentile := random.IntN(100); {
	case percentile < 55:
		return fmt.Sprintf("REPLACE INTO item VALUES (%d, %d, '%s')", key, random.IntN(1000), drawText(random, 600))
	case percentile < 60: // Overflow pages.
		return fmt.Sprintf("REPLACE INTO item VALUES (%d, 0, '%s')", key, drawText(random, 30_000))
	case percentile < 85:
		return fmt.Sprintf("UPDATE item SET score = (score * 7 + id) %% 100003 WHERE id BETWEEN %d AND %d", key, key+random.IntN(40))
	case percentile < 92:
		return fmt.Sprintf("UPDATE item SET body = '%s' || substr(body, 9) WHERE id %% 16 = %d", drawText(random, 30), key%16)
	case percentile < 98:
		return fmt.Sprintf("DELETE FROM item WHERE id BETWEEN %d AND %d", key, key+random.IntN(20))
	case percentile < 99:
		return "CREATE INDEX IF NOT EXISTS item_score ON item (score, id)"
	}
	return "DROP INDEX IF EXISTS item_score"
}

func drawText(random *rand.Rand, maxLength int) string {
	var text strings.Builder
	for length := random.IntN(maxLength); text.Len() < length; {
		fmt.Fprintf(&text, "%x", random.Uint64())
	}
	return text.String()
}
