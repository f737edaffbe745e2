package backup

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

// SendDamageReport needs a peer call, which test/lifecycle covers.
func (d *database) SendDamageReport(context.Context, chain.TenantID, []string) error { return nil }

// blockScrubs fails the reads of segments, which a scrub needs and the confirmation of a snapshot's damage does not.
func (n *node) blockScrubs() {
	n.keepsHook = true
	n.store.SetHook(func(_ context.Context, request memstore.Request, apply func() error) error {
		if request.Method == objectstore.MethodGet && strings.Contains(request.Key, "/segments/") {
			return errUnavailable
		}
		return apply()
	})
}

func requireHeldPosition(t *testing.T, d *database, heldTxid chain.Txid) {
	t.Helper()
	status := d.tenant.GetStatus()
	require.False(t, status.Protected)
	require.Equal(t, heldTxid, status.BackupTxid)
	require.Empty(t, status.Restorable)
	isRestorable, err := d.tenant.IsRestorable(heldTxid)
	require.NoError(t, err)
	require.False(t, isRestorable)
}

func TestReportedDamageHoldsThePositionUntilItsRepair(t *testing.T) {
	interruptions := map[string]func(*node){"none": func(*node) {}, "restart": (*node).restartProcess, "failover": (*node).failOver}
	for interruptionName, interrupt := range interruptions {
		t.Run(interruptionName, func(t *testing.T) {
			runNode(t, Options{}, func(t *testing.T, n *node) {
				d := n.createDatabase()
				n.writeSegments(d, 2, 2)
				key, heldTxid := n.listKeys("/snapshots/")[0], d.tenant.BackupTxid()
				require.NoError(t, n.store.Damage(key, memstore.DamageFlip))
				n.blockScrubs()

				d.tenant.ReportRestoreDamage(failure.NewCorrupt(key, chain.ErrMalformed))
				require.False(t, d.tenant.GetStatus().Protected)
				n.commitTransactions(d, 2)
				advanceClock(10 * time.Second)
				interrupt(n)
				requireHeldPosition(t, d, heldTxid)

				n.store.SetHook(nil)
				advanceClock(time.Minute)
				require.Equal(t, manifest.ReasonRepair, d.tenant.Manifest().CurrentGeneration().Reason)
				require.Nil(t, d.tenant.Manifest().PendingDamage)
				require.True(t, d.tenant.GetStatus().Protected)
				require.Equal(t, heldTxid+2, d.tenant.BackupTxid())
				_, err := d.tenant.Verify(n.ctx)
				require.NoError(t, err)
				n.requireAccurateStatus(d)
			})
		})
	}
}

func TestAuditHoldsThePositionBeforeItsScrubEnds(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		d := n.createDatabase()
		n.writeSegments(d, 2, 2)
		require.NoError(t, n.store.Damage(n.listKeys("/snapshots/")[0], memstore.DamageDelete))
		n.blockScrubs()
		advanceClock(2 * time.Hour)
		requireHeldPosition(t, d, d.getHead().position.Txid)
	})
}

func TestReportOfAnIntactOrUnreferencedObjectIsDismissedWithoutAScrub(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		d := n.createDatabase()
		n.writeSegments(d, 2, 2)
		n.blockScrubs()
		for _, key := range []string{n.listKeys("/snapshots/")[0], d.id.KeyPrefix() + "snapshots/collected", "streams/other/1/packs/1"} {
			d.tenant.ReportRestoreDamage(failure.NewMissing(key))
			n.commitTransactions(d, 1)
			advanceClock(time.Second)
			require.True(t, d.tenant.GetStatus().Protected, key)
			require.Equal(t, d.getHead().position.Txid, d.tenant.BackupTxid())
			require.Nil(t, d.tenant.Manifest().PendingDamage)
		}
	})
}

func TestDamageThatAScrubFindsOutlastsACrashBeforeItsRepair(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		d := n.createDatabase()
		n.writeSegments(d, 2, 2)
		require.NoError(t, n.store.Damage(n.listKeys("/segments/")[0], memstore.DamageFlip))
		n.store.SetHook(func(_ context.Context, request memstore.Request, apply func() error) error {
			if strings.Contains(request.Key, "/segments/") && !d.tenant.GetStatus().Protected {
				return errUnavailable
			}
			return apply()
		})
		d.tenant.RequestVerification()
		advanceClock(10 * time.Second)

		n.restartProcess()
		require.False(t, d.tenant.GetStatus().Protected)
		advanceClock(time.Minute)
		require.Equal(t, manifest.ReasonRepair, d.tenant.Manifest().CurrentGeneration().Reason)
		n.requireAccurateStatus(d)
	})
}
