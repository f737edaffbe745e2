package cli_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestSQLReadsAPastPointThroughANodeOrFromTheStore(t *testing.T) {
	s, cluster := startShop(t)
	s.run("tenant", "create", "notes")
	s.run("sql", "notes", "CREATE TABLE notes (body); INSERT INTO notes VALUES ('old'); UPDATE notes SET body = 'new'")
	assert.Equal(t, "body\nnew\n", s.run("sql", "notes", "--timestamp", "now", "SELECT body FROM notes"))
	for _, command := range [][]string{{"sql", "notes"}, {"sql", "notes", "--store", cluster.Info.Store.URL}} {
		assert.Equal(t, "body\nold\n", s.run(append(command, "--txid", "2", "SELECT body FROM notes")...))
		s.requireFailure(1, "read-only", append(command, "--txid", "2", "DELETE FROM notes")...)
	}
	for _, node := range cluster.Nodes {
		assert.NoError(t, node.Kill())
	}
	assert.Equal(t, "body\nnew\n", s.withInput("SELECT body FROM notes;").run("sql", "notes", "--store",
		cluster.Info.Store.URL))
}
