package lifecycle_test

import (
	"bytes"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

// messageCounter is a log output that counts the records that contain substring.
type messageCounter struct {
	substring string
	count     atomic.Int64
}

func (c *messageCounter) Write(record []byte) (int, error) {
	c.count.Add(int64(bytes.Count(record, []byte(c.substring))))
	return len(record), nil
}

// expireSparseTenant returns how many log records contain substring while a tenant that cannot hydrate expires.
func (f *fixture) expireSparseTenant(substring string) int64 {
	chunkKey := f.createLargeTenant()
	f.refuseDownloads(secondChunk)
	f.failOverAndInsert(f.owner)
	f.damageObjects(emulator.DamageDelete, chunkKey)
	f.endStoreFaults()
	reports := &messageCounter{substring: substring}
	slog.SetDefault(slog.New(slog.NewMultiHandler(slog.Default().Handler(), slog.NewTextHandler(reports, nil))))
	f.requireSuccess(f.admin.UpdateSettings(f.ctx, name, adminapi.TenantSettings{Retention: "10s"}))
	f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
	time.Sleep(5 * time.Minute)
	require.True(f.t, f.readManifest().IsTombstone())
	return reports.count.Load()
}

func TestExpiryOfASparseTenantEndsItsHydrationWithoutADamageReport(t *testing.T) {
	runScenario(t, func(f *fixture) { require.Zero(f.t, f.expireSparseTenant("its backup expired at")) })
}

// delayTombstoneCommit lets readers see the tombstone for two minutes before its write ends.
func (f *fixture) delayTombstoneCommit() {
	delayOnce := sync.OnceFunc(func() {
		f.refuseUploads("/manifest.1")
		time.AfterFunc(2*time.Minute, f.endStoreFaults)
	})
	f.hook.Store(new(storeHook(func(_ *cluster.Machine, method, key string) {
		if method == "PUT" && strings.HasSuffix(key, "/manifest.0") && f.id != (chain.TenantID{}) && f.readManifest().IsTombstone() {
			delayOnce()
		}
	})))
}

func TestHydrationThatReadsATombstoneBeforeItsCommitReportsNoDamage(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.delayTombstoneCommit()
		require.Zero(f.t, f.expireSparseTenant("the local database is damaged"))
	})
}

func TestHydrationThatReadsATombstoneBeforeItsCommitLogsNoFailure(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.delayTombstoneCommit()
		require.Zero(f.t, f.expireSparseTenant("its backup expired at"))
	})
}
