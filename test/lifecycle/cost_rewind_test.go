package lifecycle_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

// The rounds omit the stream, to which a rewind under writes adds one pack before its pause and one within it.
func TestRewindWaitsForFewRoundsOfRequests(t *testing.T) {
	const small, large = "DELETE FROM items", "UPDATE bulk SET content = randomblob(3000)"
	for label, testCase := range map[string]struct {
		mistake                  string
		hasStandby, isReset      bool
		writeCount, maxReadCount int
	}{
		// Both copies of the manifest, and its witness.
		"transaction":                {mistake: small, writeCount: 3, maxReadCount: 4},
		"transaction with a standby": {mistake: small, hasStandby: true, writeCount: 3, maxReadCount: 2},
		// Also the last segment and the ownership marker. Four reads load the tenant again.
		"switch":                 {mistake: large, writeCount: 5, maxReadCount: 8},
		"switch with a standby":  {mistake: large, hasStandby: true, writeCount: 5, maxReadCount: 6},
		"reset of a shared fork": {mistake: small, isReset: true, maxReadCount: 7},
	} {
		t.Run(label, func(t *testing.T) {
			settings := newSwitchSettings()
			if testCase.hasStandby {
				settings.StandbySizeBytes = 1 << 20
			}
			runWithOptions(t, cluster.Options{Settings: settings, StoreProfile: emulator.ProfileNone}, func(f *fixture) {
				f.createTenant(1)
				f.commit("CREATE TABLE bulk AS SELECT randomblob(3000) AS content FROM generate_series(1, 400)")
				f.requireSuccess(f.admin.SnapshotTenant(f.ctx, name))
				f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
				if testCase.hasStandby {
					f.waitForStandby(nil)
				}
				tenantName, restore := name, f.admin.RestoreTenant
				if testCase.isReset {
					tenantName, restore = f.createFork(name, "shared", "1h").Name, f.admin.ResetFork
				}
				f.requireSuccess(f.admin.ExecuteSQL(f.ctx, tenantName, testCase.mistake))
				f.requireSuccess(f.admin.SyncTenant(f.ctx, tenantName))
				f.requireSuccess(f.admin.CompactTenant(f.ctx, tenantName))
				f.requireSuccess(f.admin.ExecuteSQL(f.ctx, tenantName, "INSERT INTO items VALUES (1)"))
				rounds := f.listRounds(func() { f.requireSuccess(restore(f.ctx, tenantName, chain.AtTxid(3))) }, "/snapshots/")
				writeCount := strings.Count(strings.Join(rounds, " "), "write")
				assert.Equal(f.t, testCase.writeCount, writeCount, rounds)
				assert.LessOrEqual(f.t, len(rounds)-writeCount, testCase.maxReadCount, rounds)
			})
		})
	}
}
