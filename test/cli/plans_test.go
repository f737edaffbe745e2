package cli_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
)

func TestLimitsThroughTheCommands(t *testing.T) {
	s, _ := startShop(t)
	s.run("tenant", "create", "small", "--max-size", "64KiB", "--max-forks", "1", "--retention", "7d", "--delete-protection")
	s.run("sql", "small", "CREATE TABLE blobs (content)")
	s.requireFailure(8, "max_size_bytes of 65536", "sql", "small", "INSERT INTO blobs VALUES (randomblob(100000))")
	assert.Equal(t, "168h0m0s", runJSON[adminapi.ForkResult](s, "tenant", "fork", "small", "first").Settings.Retention)
	s.requireFailure(8, "max_fork_count is 1", "tenant", "fork", "first", "second")
	s.requireFailure(8, "delete_protection", "tenant", "delete", "small", "--force")
	assert.Contains(t, s.run("tenant", "set", "small", "--block-writes", "--max-size", "none"), "blocked")
	s.requireFailure(8, "block_writes", "tenant", "restore", "small", "--txid", "0", "--force")
	s.requireFailure(2, "--max-size", "tenant", "set", "small", "--max-size", "large")
}

func TestUsageAndVerificationsFromANodeAndFromTheStore(t *testing.T) {
	s, cluster := startShop(t)
	s.run("tenant", "create", "metered")
	s.run("sql", "metered", "CREATE TABLE numbers AS SELECT value FROM generate_series(1, 7)")
	s.run("tenant", "sync", "metered")
	s.run("verify", "metered")
	latest := runJSON[adminapi.TenantStatus](s, "tenant", "status", "metered")
	for _, location := range [][]string{nil, {"--store", cluster.Info.Store.URL}} {
		report := runJSON[adminapi.UsageReport](s, append([]string{"usage", "--tenant", "metered", "--since", "1h ago"}, location...)...)
		require.Len(t, report.Tenants, 1)
		assert.EqualValues(t, []int64{1, 7, latest.SizeBytes}, []int64{report.Tenants[0].Commits, report.Tenants[0].RowsWritten, report.Tenants[0].DatabaseBytes})
		arguments := append([]string{"report", "verifications", "--tenant", "metered"}, location...)
		checks := runJSON[adminapi.VerificationPage](s, arguments...).Verifications
		require.NotEmpty(t, checks)
		assert.Equal(t, "ok", checks[len(checks)-1].Result)
		assert.Contains(t, s.run(arguments...), checks[len(checks)-1].Checksum.String())
		s.requireFailure(2, "is invalid", append([]string{"report", "verifications", "--tenant", "id:" + latest.ID.String()}, location...)...)
	}
	s.requireFailure(2, "expected at most to_time", "usage", "--since", "1h ago", "--until", "2h ago")
}
