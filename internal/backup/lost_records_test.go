package backup

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

func TestDataIsRepairedWhileARecordCannotBeChecked(t *testing.T) {
	for name, check := range map[string]func(*node, *database){
		"audit": func(*node, *database) { advanceClock(2 * time.Hour) },
		"verify": func(n *node, d *database) {
			_, err := d.tenant.Verify(n.ctx)
			require.ErrorIs(n.t, err, errUnavailable)
			advanceClock(time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runNode(t, Options{}, func(t *testing.T, n *node) {
				d := n.createDatabase()
				n.writeSegments(d, 1, 2)
				n.damageKeys(n.listKeys("/snapshots/"), memstore.DamageDelete)
				n.failRequests(http.MethodGet, "names/")
				check(n, d)
				n.requireExactRange(d, 2, 2)
				require.NotEmpty(t, d.tenant.GetStatus().Lost)
			})
		})
	}
}

func TestLossOfARecordWithdrawsProtectionUntilTheLatestCommitRestores(t *testing.T) {
	for name, scenario := range map[string]struct {
		deletedKeys string
		notice      func(*node, *database) error
	}{
		"bucket":  {"", func(n *node, _ *database) error { return n.writer.HealIndex(n.ctx) }},
		"streams": {"streams/", func(n *node, _ *database) error { return n.writer.HealIndex(n.ctx) }},
		"tenants": {"tenants/", func(n *node, d *database) error { return d.tenant.Update(n.ctx, incrementTokenEpoch) }},
	} {
		t.Run(name, func(t *testing.T) {
			runNode(t, withoutVerification, func(t *testing.T, n *node) {
				d := n.createDatabase()
				n.writeSegments(d, 1, 2)
				n.commitTransactions(d, 1)
				n.damageKeys(n.listKeys(scenario.deletedKeys), memstore.DamageDelete)
				n.failRequests(http.MethodHead, "/snapshots/")
				require.NoError(t, scenario.notice(n, d))
				n.commitTransactions(d, 1)
				isRestorable, err := d.tenant.IsRestorable(3)
				require.NoError(t, err)
				require.False(t, isRestorable)
				require.EqualValues(t, 3, d.tenant.BackupTxid())
				require.Equal(t, 1, n.service.CountUnprotectedTenants())

				n.store.SetHook(nil)
				advanceClock(time.Minute)
				require.Zero(t, n.service.CountUnprotectedTenants())
				require.EqualValues(t, 4, d.tenant.BackupTxid())
				n.requireExactRange(d, 4, 4)
			})
		})
	}
}

func TestOwnerRewritesAManifestThatWasRolledBack(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		d, oldCopies := n.createDatabase(), map[string][]byte{}
		for _, key := range n.listKeys("/manifest.") {
			object, err := n.store.Get(n.ctx, key)
			require.NoError(t, err)
			oldCopies[key] = object.Data
		}
		require.NoError(t, d.tenant.Update(n.ctx, incrementTokenEpoch))
		for key, data := range oldCopies {
			_, err := n.store.Put(n.ctx, key, data, objectstore.PutOptions{})
			require.NoError(t, err)
		}
		advanceClock(2 * time.Hour)
		stored, err := catalog.ReadManifest(n.ctx, n.store, d.id)
		require.NoError(t, err)
		require.EqualValues(t, 1, stored.Manifest.Tokens.Epoch)
	})
}
