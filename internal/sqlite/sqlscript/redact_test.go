package sqlscript_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"bilberry.dev/bilberry/internal/sqlite/sqlscript"
)

func TestRedactLiteralsKeepsNamesAndNumbers(t *testing.T) {
	for sql, expected := range map[string]string{
		" UPDATE users\n SET email='it''s' /* secret */ WHERE id = 17; -- secret": "UPDATE users SET email=? WHERE id = 17;",
		`INSERT INTO "a'b" VALUES (x'00ff', 'unterminated`:                        `INSERT INTO "a'b" VALUES (x?, ?`,
		"DROP TABLE IF EXISTS main.'orders'; DELETE FROM 'users'":                 "DROP TABLE IF EXISTS main.'orders'; DELETE FROM 'users'",
		"UPDATE OR IGNORE 'users' SET a = a IS DISTINCT FROM 'secret'":            "UPDATE OR IGNORE 'users' SET a = a IS DISTINCT FROM ?",
	} {
		assert.Equal(t, expected, sqlscript.RedactLiterals(sql, false))
		assert.Equal(t, expected, sqlscript.RedactLiterals(sql, true))
	}
}

func TestRedactLiteralsOmitsWhatMayBeADoubleQuotedString(t *testing.T) {
	sql := `UPDATE "users" SET "email" = "secret" WHERE "users"."id" IN ("a", lower("b"))`
	assert.Equal(t, `UPDATE "users" SET "email" = "?" WHERE "users"."id" IN ("?", lower("?"))`, sqlscript.RedactLiterals(sql, true))
	assert.Equal(t, sql, sqlscript.RedactLiterals(sql, false))
}
