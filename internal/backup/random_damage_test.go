package backup

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

// damageScenario applies random faults to one database.
type damageScenario struct {
	*node
	database *database
	// originals holds the content of each damaged object.
	originals map[string][]byte
}

func TestRandomDamageAndDiskLossEndInAnAccurateStatus(t *testing.T) {
	for seed := range uint64(200) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runNode(t, Options{}, func(t *testing.T, n *node) {
				n.random, n.keepsHook = rand.New(rand.NewPCG(seed, 1)), true
				d := n.createDatabase()
				s := damageScenario{node: n, database: d, originals: map[string][]byte{}}
				steps := s.listSteps()
				names := slices.Sorted(maps.Keys(steps))
				for range 30 {
					name, before := names[n.random.IntN(len(names))], d.tenant.GetStatus()
					steps[name]()
					advanceClock(time.Second)
					after := d.tenant.GetStatus()
					t.Log(name, after.BackupTxid, d.tenant.Manifest().Hold, d.viewErr != nil)
					require.GreaterOrEqual(t, after.BackupTxid, before.BackupTxid)
					require.GreaterOrEqual(t, after.BackupTime, before.BackupTime)
				}
				n.store.SetHook(nil)
				s.requireConvergence()
				d.viewErr = nil
				n.commitTransactions(d, 1)
				s.requireConvergence()
			})
		})
	}
}

func (s damageScenario) listSteps() map[string]func() {
	d := s.database
	commit := func() {
		if d.viewErr == nil {
			s.commitTransactions(d, 2)
		}
	}
	return map[string]func(){
		"commit":           commit,
		"commit twice":     func() { commit(); commit() },
		"start generation": func() { _ = d.tenant.StartGeneration(s.ctx, manifest.ReasonSnapshot) },
		"refuse snapshots": func() { s.failRequests(objectstore.MethodPut, "/snapshots/") },
		"accept snapshots": func() { s.store.SetHook(nil) },
		"damage object":    s.damageObject,
		"return objects":   s.returnObjects,
		"restart":          s.restartProcess,
		"lose disk":        func() { s.rebuildDatabase(); s.failOver() },
		"wait":             func() { advanceClock(7 * time.Minute) },
		"verify": func() {
			ctx, cancel := context.WithTimeout(s.ctx, time.Second)
			defer cancel()
			_, _ = d.tenant.Verify(ctx)
		},
	}
}

func (s damageScenario) damageObject() {
	keys := slices.Concat(s.listKeys("/snapshots/"), s.listKeys("/segments/"))
	for _, piece := range s.writer.Tail(s.database.id).Pieces {
		keys = append(keys, piece.Key)
	}
	if keys = slices.DeleteFunc(keys, func(key string) bool { return s.originals[key] != nil }); len(keys) == 0 {
		return
	}
	require.NoError(s.t, s.writer.FlushIndex(s.ctx))
	key := keys[s.random.IntN(len(keys))]
	object, err := s.store.Get(s.ctx, key)
	require.NoError(s.t, err)
	s.originals[key] = slices.Clone(object.Data)
	require.NoError(s.t, s.store.Damage(key, memstore.DamageDelete))
}

func (s damageScenario) returnObjects() {
	s.store.SetHook(nil)
	for key, data := range s.originals {
		_, err := s.store.Put(s.ctx, key, data, objectstore.PutOptions{})
		require.NoError(s.t, err)
	}
	if clear(s.originals); s.database.viewErr != nil {
		s.rebuildDatabase()
		s.database.tenant.RetryRepair()
	}
}

// rebuildDatabase makes the database available exactly if its latest txid restores.
func (s damageScenario) rebuildDatabase() {
	_, err := s.restorePoint(s.database, chain.AtTxid(s.database.getHead().position.Txid))
	require.True(s.t, err == nil || failure.IsDamage(err), err)
	s.database.mutex.Lock()
	defer s.database.mutex.Unlock()
	s.database.viewErr = err
}

// requireConvergence checks that every listed txid restores, and that no job or repair repeats.
func (s damageScenario) requireConvergence() {
	d := s.database
	advanceClock(3 * time.Hour)
	status, stats := d.tenant.GetStatus(), s.service.Stats()
	advanceClock(3 * time.Hour)
	require.Equal(s.t, stats.FailedJobCount, s.service.Stats().FailedJobCount, "failed jobs")
	require.Equal(s.t, stats.RepairCount, s.service.Stats().RepairCount, "repairs")
	for _, restorable := range status.Restorable {
		s.requireExactRange(d, restorable.FromTxid, restorable.ToTxid)
	}
	require.Equal(s.t, d.viewErr == nil, status.Protected, "protected")
	require.Equal(s.t, d.getHead().position.Txid, status.BackupTxid, "position")
}
