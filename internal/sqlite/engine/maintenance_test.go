package engine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
)

func TestMaintenanceAffectsNoOtherSession(t *testing.T) {
	fixture := enginetest.Open(t, enginetest.Options{})
	client, maintenance := fixture.OpenSession(t), fixture.OpenSession(t)
	require.NoError(t, client.ExecuteScript(t.Context(), `CREATE TABLE parent(id INTEGER PRIMARY KEY);
		CREATE TABLE child(id REFERENCES parent);
		CREATE VIRTUAL TABLE search USING fts5(body);
		CREATE TRIGGER refuse BEFORE INSERT ON parent BEGIN SELECT RAISE(ABORT, 'the trigger fired'); END`))
	errorsByStatement := map[string]string{
		"INSERT INTO parent VALUES (1)": "the trigger fired",
		"INSERT INTO child VALUES (2)":  "FOREIGN KEY",
		"DELETE FROM search_docsize":    "may not be modified",
	}
	require.NoError(t, maintenance.StartMaintenance(t.Context(), engine.Maintenance{}))
	for sql := range errorsByStatement {
		require.NoError(t, maintenance.ExecuteScript(t.Context(), sql))
	}
	maintenance.Close()
	for sql, expected := range errorsByStatement {
		require.ErrorContains(t, client.ExecuteScript(t.Context(), sql), expected)
	}
}
