package backup

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

func TestVerifyReportsDamageThatAFailedRestoreHadRepaired(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		d := n.createDatabase()
		n.writeSegments(d, 2, 2)
		key, parentID := n.listKeys("/segments/")[0], d.tenant.GetStatus().Generation
		require.NoError(t, n.store.Damage(key, memstore.DamageDelete))
		d.tenant.ReportRestoreDamage(failure.NewMissing(key))
		advanceClock(time.Minute)
		repairID := d.tenant.GetStatus().Generation
		require.NotEqual(t, parentID, repairID)

		n.failOver()
		report, err := d.tenant.Verify(n.ctx)
		require.NoError(t, err)
		require.False(t, report.OK)
		require.Len(t, report.Damaged, 1)
		require.Equal(t, key, report.Damaged[0].Key)
		require.Equal(t, repairID, report.Generation, "the repair is not repeated")

		report, err = d.tenant.Verify(n.ctx)
		require.NoError(t, err)
		require.True(t, report.OK)
	})
}

// failUploadsAfter fails every PUT after the first successCount.
func (n *node) failUploadsAfter(successCount int64) {
	var putCount atomic.Int64
	n.store.SetHook(func(_ context.Context, request memstore.Request, apply func() error) error {
		if request.Method == objectstore.MethodPut && putCount.Add(1) > successCount {
			return errUnavailable
		}
		return apply()
	})
}

func TestVerifyInterruptedAtAnyUploadLosesNoFinding(t *testing.T) {
	for _, substring := range []string{"/snapshots/", "/segments/", "/manifest.1"} {
		for successCount, isComplete := int64(0), false; !isComplete && !t.Failed(); successCount++ {
			runNode(t, Options{}, func(t *testing.T, n *node) {
				d := n.createDatabase()
				n.writeSegments(d, 2, 2)
				key := n.listKeys(substring)[0]
				require.NoError(t, n.store.Damage(key, memstore.DamageDelete))
				n.failUploadsAfter(successCount)
				ctx, cancel := context.WithTimeout(n.ctx, time.Second)
				defer cancel()
				report, firstErr := d.tenant.Verify(ctx)
				if isComplete = firstErr == nil; !isComplete {
					n.failOver()
					advanceClock(2 * time.Hour)
					var err error
					report, err = d.tenant.Verify(n.ctx)
					require.NoError(t, err)
				}

				switch {
				case failure.CodeOf(firstErr) == failure.OutcomeUnknown:
					require.ErrorContains(t, firstErr, key)
				case successCount == 0, successCount == 1 && strings.HasPrefix(key, catalog.ManifestKey(d.id)):
					require.True(t, report.OK, "the call changed no reference, so the repair was not its own")
				default:
					require.Len(t, report.Damaged, 1, "%s after %d uploads", key, successCount)
					require.Equal(t, key, report.Damaged[0].Key)
				}
				n.store.SetHook(nil)
				n.requireAccurateStatus(d)
			})
		}
	}
}

func TestVerifyThatAHandoffInterruptsIsLeftToTheNewOwner(t *testing.T) {
	runNode(t, Options{}, func(t *testing.T, n *node) {
		d := n.createDatabase()
		require.NoError(t, n.store.Damage(n.listKeys("/snapshots/")[0], memstore.DamageDelete))
		n.failRequests(objectstore.MethodPut, "/snapshots/")
		time.AfterFunc(time.Second, func() {
			assert.NoError(t, d.tenant.Update(n.ctx, func(m *manifest.Manifest) error {
				m.Owner.Epoch++
				return nil
			}))
		})

		_, err := d.tenant.Verify(n.ctx)
		require.Equal(t, failure.NotOwner, failure.CodeOf(err))
		require.Len(t, d.tenant.Manifest().Unreported, 1)
	})
}
