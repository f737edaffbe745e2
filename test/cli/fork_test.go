package cli_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"bilberry.dev/bilberry/internal/base/adminapi"
)

func TestPullRequestPipelineNeedsOnlyAnOwnerToken(t *testing.T) {
	admin, cluster := startShop(t)
	withToken := func(token adminapi.Token) shell {
		return admin.withEnvironment("BILBERRY_URL="+cluster.Nodes[0].URL, "BILBERRY_TOKEN="+token.Token)
	}
	pipeline := withToken(runJSON[adminapi.Token](admin, "token", "create", "shop", "--access", "owner"))
	for _, invalid := range []string{"", "0s", "-1h", "soon", "3", "100000d"} {
		pipeline.requireFailure(2, "expires", "tenant", "fork", "shop", "pr-7", "--expires-in="+invalid)
	}
	assert.Contains(t, pipeline.run("tenant", "fork", "shop", "pr-7", "--expires-in", "3 days"), "Expires: ")
	assert.Contains(t, pipeline.run("tenant", "forks", "shop"), "pr-7")

	application := withToken(runJSON[adminapi.Token](pipeline, "token", "create", "pr-7", "--access", "read_write"))
	application.run("sql", "pr-7", "DROP TABLE orders")
	admin.run("sql", "shop", "INSERT INTO orders(item) VALUES ('later')")
	pipeline.requireFailure(2, "--force", "tenant", "reset", "pr-7")
	assert.Contains(t, pipeline.run("tenant", "reset", "pr-7", "--force"), "restore pr-7 --txid 3 --force")
	assert.Contains(t, application.run("sql", "pr-7", selectOrders), "later")
	assert.Contains(t, pipeline.run("tenant", "status", "pr-7"), "shop at txid 2, whose objects it shares")

	admin.run("tenant", "sync", "pr-7")
	admin.run("restore", "pr-7", "--output", "fork.db")
	admin.run("tenant", "export", "shop", "-o", "source.db")
	assert.Equal(t, admin.readFile("source.db"), admin.readFile("fork.db"))

	pipeline.run("tenant", "delete", "pr-7", "--force")
	assert.NotContains(t, pipeline.run("tenant", "forks", "shop"), "pr-7")
}
