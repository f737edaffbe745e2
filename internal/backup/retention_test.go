package backup

import (
	"bytes"
	"context"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/store/register"
)

// failOverToSetting gives every tenant an owner with this retention and a short grace period.
func (n *node) failOverToSetting(retention time.Duration) {
	n.options.Retention, n.options.GCGrace = retention, 2*time.Second
	n.failOver()
}

// dropRetention rewrites the manifest as a release that does not know the field does.
func (n *node) dropRetention(d *database) {
	d.tenant.Close()
	require.NoError(n.t, d.tenant.Update(n.ctx, func(m *manifest.Manifest) error {
		m.Retention = manifest.Retention{}
		return nil
	}))
}

func TestNodeWithAShortSettingExpiresNoHistory(t *testing.T) {
	t.Parallel()
	for _, isRecorded := range []bool{true, false} {
		runNode(t, Options{}, func(t *testing.T, n *node) {
			live, deleted := n.createDatabase(), n.createDatabase()
			for _, d := range n.databases {
				n.commitTransactions(d, 3)
				require.NoError(t, d.tenant.Snapshot(n.ctx))
			}
			require.NoError(t, deleted.tenant.Update(n.ctx, markDeleted))
			if !isRecorded {
				n.dropRetention(live)
				n.dropRetention(deleted)
			}
			n.failOverToSetting(time.Minute)
			fork, err := n.forkDatabase(live, 1)
			require.NoError(t, err)
			n.commitTransactions(fork, 3)
			advanceClock(2 * day)
			for _, d := range n.databases {
				n.requireExactHistory(d)
				require.Equal(t, 30*day, d.tenant.Manifest().Retention.Period)
			}
		})
	}
}

func TestLongerSettingAppliesAtOnceAndOnlyARequestShortens(t *testing.T) {
	runNode(t, Options{Retention: day}, func(t *testing.T, n *node) {
		d := n.createDatabase()
		n.commitTransactions(d, 3)
		for _, setting := range []time.Duration{5 * day, day} {
			n.failOverToSetting(setting)
			advanceClock(2 * day)
			n.requireExactHistory(d)
		}

		require.NoError(t, d.tenant.SetRetention(n.ctx, time.Hour))
		n.failOverToSetting(5 * day)
		advanceClock(time.Hour)
		require.Equal(t, time.Hour, d.tenant.GetRetention())
		_, err := n.restorePoint(d, chain.AtTxid(1))
		require.Equal(t, failure.PointExpired, failure.CodeOf(err))
	})
}

func TestUnrecordedRetentionIsNeverInferredBelowTheEarlierOwners(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ earlier, age, minimum, maximum time.Duration }{
		"history has expired":        {earlier: 40 * day, age: 45 * day, minimum: 40 * day, maximum: 41*day + time.Minute},
		"a short one has expired":    {earlier: 7 * day, age: 10 * day, minimum: 7 * day, maximum: 8*day + time.Minute},
		"history beyond the default": {earlier: 365 * day, age: 35 * day},
	} {
		t.Run(name, func(t *testing.T) {
			runNode(t, Options{Retention: test.earlier}, func(t *testing.T, n *node) {
				d := n.createDatabase()
				n.commitTransactions(d, 3)
				busy := n.createDatabase()
				for range test.age / (6 * time.Hour) {
					n.commitTransactions(busy, 1) // Its packs close time for the idle tenant too.
					advanceClock(6 * time.Hour)
				}
				n.dropRetention(d)
				n.failOverToSetting(time.Hour)
				advanceClock(day)
				period := d.tenant.Manifest().Retention.Period
				require.True(t, test.minimum <= period && period <= test.maximum, period)
				if period == 0 {
					n.requireExactHistory(d)
				}
			})
		})
	}
}

// addUnknownField returns the encoded record with a field that this release does not know next to "base".
func addUnknownField(encoded []byte) []byte {
	body := encoded[:len(encoded)-chain.ChecksumSize]
	return chain.AppendChecksum(bytes.Replace(body, []byte(`"base":`), []byte(`"layers":["a"],"base":`), 1))
}

func TestManifestOfALaterReleaseIsNeitherRewrittenNorActedOn(t *testing.T) {
	runNode(t, Options{Retention: day}, func(t *testing.T, n *node) {
		d := n.createDatabase()
		n.writeSegments(d, 2, 2)
		require.NoError(t, d.tenant.Compact(n.ctx))
		current := d.tenant.committer.Current()
		require.NotEmpty(t, current.Manifest.Garbage)
		later, err := register.Swap(n.ctx, n.store, catalog.ManifestKey(d.id), current.Value, addUnknownField(current.Data))
		require.NoError(t, err)
		keys := n.listKeys(d.id.KeyPrefix())

		n.commitTransactions(d, 2)
		advanceClock(3 * day)
		require.ErrorIs(t, d.tenant.Update(n.ctx, incrementTokenEpoch), chain.ErrUnsupportedVersion)
		_, err = d.tenant.Verify(n.ctx)
		require.ErrorIs(t, err, chain.ErrUnsupportedVersion)
		stored, err := catalog.ReadManifest(n.ctx, n.store, d.id)
		require.NoError(t, err)
		require.Equal(t, later.Data, stored.Data)
		require.Subset(t, n.store.Keys(), keys)
		require.Zero(t, n.service.Stats().DamagedObjectCount)
		n.requireExactHistory(d)
	})
}

func TestArchiveOfALaterReleaseIsCopiedButNeitherRewrittenNorExpired(t *testing.T) {
	runNode(t, Options{Retention: 2 * day}, func(t *testing.T, n *node) {
		d := n.createArchivedDatabase()
		archive := d.tenant.Manifest().Archives[0]
		data, err := objectstore.GetVerified(n.ctx, n.store, archive.Copies[0])
		require.NoError(t, err)
		data = addUnknownField(data)
		archive, err = catalog.WriteEncodedArchive(n.ctx, n.store, d.id, archive, data)
		require.NoError(t, err)
		require.NoError(t, d.tenant.Update(n.ctx, func(m *manifest.Manifest) error {
			m.Archives[0] = archive
			return nil
		}))
		referencedByTheField := d.id.KeyPrefix() + "snapshots/layers/a"
		_, err = n.store.Put(n.ctx, referencedByTheField, []byte("content"), objectstore.PutOptions{})
		require.NoError(t, err)
		require.NoError(t, n.store.Delete(n.ctx, archive.Copies[0].Key))

		for range 12 {
			n.writeSegments(d, 1, 1)
			require.NoError(t, d.tenant.Snapshot(n.ctx))
		}
		advanceClock(5 * day)
		for _, ref := range d.tenant.Manifest().Archives[0].Copies {
			stored, err := objectstore.GetVerified(n.ctx, n.store, ref)
			require.NoError(t, err)
			require.Equal(t, data, stored)
		}
		require.Contains(t, n.store.Keys(), referencedByTheField)
		require.Zero(t, n.service.Stats().FailedJobCount)
	})
}

func TestLongestRetentionExpiresNothing(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		d := n.createDatabase()
		n.writeSegments(d, 1, 2)
		require.NoError(t, d.tenant.Update(n.ctx, markDeleted))
		require.NoError(t, d.tenant.SetRetention(n.ctx, math.MaxInt64))
		advanceClock(day)
		n.requireExactHistory(d)
	})
}

func TestTenantExpiresDuringItsRepair(t *testing.T) {
	runNode(t, Options{Retention: day, VerifyInterval: 10_000 * day}, func(t *testing.T, n *node) {
		d := n.createDatabase()
		n.writeSegments(d, 1, 2)
		require.NoError(t, d.tenant.Update(n.ctx, markDeleted))
		advanceClock(day - time.Minute)
		key := n.listKeys("/segments/")[0]
		require.NoError(t, n.store.Damage(key, memstore.DamageDelete))
		d.viewErr = failure.NewMissing(key)
		n.store.SetHook(func(_ context.Context, request memstore.Request, apply func() error) error {
			if request.Method == objectstore.MethodGet && request.Key == key && !d.tenant.GetStatus().Protected {
				time.Sleep(2 * time.Minute)
			}
			return apply()
		})
		d.tenant.RequestVerification()
		advanceClock(day)
		require.True(t, d.isExpired.Load())
	})
}
