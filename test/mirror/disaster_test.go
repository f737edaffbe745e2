package mirror_test

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/recovery"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/tools/devcluster"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

const (
	writerCount = 4
	// roundCount is how often each writer runs all its operations before the disaster.
	roundCount = 3
	// interruptedState counts the tenants whose last commit was not recorded before the disaster.
	interruptedState recovery.State = "interrupted"
)

var busySettings = map[string]string{"compaction_interval": "1s", "gc_grace": "2s"}

// writer is the only client of the tenant name and of its forks.
type writer struct {
	*fixture
	name string
}

// runRound forks, rewinds, moves, deletes and recreates, with commits in between.
func (w *writer) runRound(ctx context.Context, round int) error {
	earlier, err := w.recordState(w.name)
	if err != nil {
		return err
	}
	permanent, shared, reused := fmt.Sprintf("%s-permanent-%d", w.name, round), fmt.Sprintf("%s-shared-%d", w.name, round), w.name+"-reused"
	forkTenant := func(source, name, lifetime string) func() (string, error) {
		return func() (string, error) {
			_, err := w.admin.ForkTenantWithExpiry(ctx, source, name, chain.Point{}, lifetime)
			return name, err
		}
	}
	for _, operation := range []func() (changedName string, err error){
		forkTenant(w.name, permanent, ""),
		forkTenant(w.name, shared, "1h"),
		forkTenant(shared, shared+"-child", "1h"),
		func() (string, error) {
			_, err := w.admin.RestoreTenant(ctx, w.name, chain.AtTxid(earlier.Txid))
			return w.name, err
		},
		func() (string, error) {
			_, err := w.admin.MoveTenant(ctx, w.name, w.Nodes[rand.N(len(w.Nodes))].ID)
			return w.name, err
		},
		func() (string, error) {
			if _, err := w.admin.DeleteTenant(ctx, reused); err != nil && round > 0 {
				return "", err
			}
			_, err := w.tryCreateTenant(reused)
			return reused, err
		},
	} {
		name, err := operation()
		if err == nil {
			_, err = w.recordState(name)
		}
		for _, written := range []string{name, w.name, name, w.name} {
			if err == nil {
				_, err = w.tryCommit(written, insertStatement)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// startWriters returns once each writer has its tenant. destroyCluster ends the load with the original.
func (f *fixture) startWriters() (names []string, destroyCluster func()) {
	ctx, stopLoad := context.WithCancel(f.t.Context())
	var load sync.WaitGroup
	var isDestroyed atomic.Bool
	for index := range writerCount {
		current := &writer{fixture: f, name: fmt.Sprintf("shop-%d", index)}
		f.createTenant(current.name)
		names = append(names, current.name)
		load.Go(func() {
			for round := 0; ; round++ {
				if err := current.runRound(ctx, round); err != nil {
					assert.True(f.t, isDestroyed.Load(), "writer of %s: %v", current.name, err)
					return
				}
			}
		})
	}
	f.t.Cleanup(load.Wait)
	return names, func() {
		isDestroyed.Store(true)
		f.destroyCluster()
		stopLoad()
		load.Wait()
	}
}

// waitForRounds returns once store has the forks of the last required round.
func (f *fixture) waitForRounds(store devcluster.StoreInfo, names []string) {
	for _, name := range names {
		f.waitUntil(func() error {
			_, err := f.restoreFrom(store, fmt.Sprintf("%s-shared-%d-child", name, roundCount-1))
			return err
		})
	}
}

func (f *fixture) requireExactPrefixes(report recovery.Report) {
	stateCounts := map[recovery.State]int{}
	for _, tenant := range report.Tenants {
		if tenant.State == recovery.StateDamaged {
			// Only a fork whose point a copy lacks has no state.
			origin, isFork := f.readSourceManifest(tenant.ID).FindOrigin()
			require.True(f.t, isFork && len(report.UnusableObjects) > 0 && origin.Txid > findTenant(report, origin.Tenant).LastTxid, tenant.Name)
		}
		if stateCounts[tenant.State]++; tenant.State == recovery.StateAbsent || tenant.State == recovery.StateDamaged {
			continue
		}
		if history := f.histories[tenant.ID]; len(history) == 0 || history[len(history)-1].Txid < tenant.LastTxid {
			stateCounts[interruptedState]++
			continue
		}
		f.requireExactPrefix(tenant)
	}
	f.t.Logf("tenants by state: %v", stateCounts)
	assert.LessOrEqual(f.t, stateCounts[interruptedState], writerCount)
	assert.GreaterOrEqual(f.t, stateCounts[recovery.StateLive], writerCount*roundCount*2)
	assert.Positive(f.t, stateCounts[recovery.StateDeleted])
}

// runDisaster destroys the original under load, and checks the cluster that is recovered from its mirror.
func (f *fixture) runDisaster() {
	t := f.t
	f.createTenant("tokens")
	kept, err := f.admin.CreateToken(t.Context(), "tokens", adminapi.TokenRequest{Access: adminapi.AccessReadOnly})
	require.NoError(t, err)
	revoked, err := f.admin.CreateToken(t.Context(), "tokens", adminapi.TokenRequest{Access: adminapi.AccessReadOnly})
	require.NoError(t, err)
	f.requireSuccess(f.admin.RevokeTokens(t.Context(), "tokens", adminapi.RevokeRequest{ID: revoked.ID}))
	var mirrorExits []func() error
	for _, shard := range []string{"0/2", "1/2"} {
		mirrorExits = append(mirrorExits, f.startProcess(f.newMirrorCommand("--shard", shard, "--gc-grace", "1s")))
	}

	names, destroyCluster := f.startWriters()
	f.waitForRounds(f.target, names)
	for key := range f.listETags(f.openSource(), "") {
		_, isKnown := layout.ClassifyKey(key)
		assert.True(t, isKnown, "no kind in package layout has the key %s", key)
	}
	destroyCluster()

	report := f.recoverTarget()
	for _, waitForExit := range mirrorExits {
		require.ErrorContains(t, waitForExit(), "exit status 8")
	}
	if f.targetControl != nil {
		f.targetControl.SetFaults(t)
	}
	f.startRecoveredCluster(3, nil)
	f.requireExactPrefixes(report)
	f.requireSuccess(client.New(f.Nodes[1].URL, kept.Token, client.Options{}).ExecuteSQL(t.Context(), "tokens", "SELECT 1"))
	_, err = client.New(f.Nodes[1].URL, revoked.Token, client.Options{}).ExecuteSQL(t.Context(), "tokens", "SELECT 1")
	requireCode(t, failure.Unauthorized, err)
}

func TestEveryTenantIsAnExactPrefixAfterTheOriginalIsDestroyedUnderLoad(t *testing.T) {
	f := startFixture(t, devcluster.Options{Settings: busySettings})
	var rules []emulator.Rule
	for _, fault := range []emulator.Fault{emulator.FaultAbort, emulator.FaultLostResponse, emulator.FaultPartial, emulator.FaultCorruptRead} {
		rules = append(rules, emulator.Rule{Fault: fault, Probability: new(0.01)})
	}
	f.setSourceFaults(rules...)
	f.targetControl.SetFaults(t, append(rules, emulator.Rule{Fault: emulator.FaultStaleListing, DelayMilliseconds: 2000})...)
	f.runDisaster()
}

// BILBERRY_TEST_ORIGINAL_BINARY, if set, is an earlier release that runs the original.
func TestEveryTenantIsAnExactPrefixInACopyThatWasListedAndFetchedUnderLoad(t *testing.T) {
	f := startFixture(t, devcluster.Options{Binary: os.Getenv("BILBERRY_TEST_ORIGINAL_BINARY"), Settings: map[string]string{"compaction_interval": "1s"}})
	names, destroyCluster := f.startWriters()
	f.waitForRounds(f.Info.Store, names)
	f.copyObjects(f.listSourceKeys())
	destroyCluster()

	report := f.recoverAcceptingLoss()
	f.startRecoveredCluster(3, nil)
	f.requireExactPrefixes(report)
}

func TestDisasterBetweenExternalStores(t *testing.T) {
	if os.Getenv("BILBERRY_TEST_SOURCE_S3_URL") == "" {
		t.Skip("BILBERRY_TEST_SOURCE_S3_URL is not set")
	}
	startPortableFixture(t, devcluster.Options{Settings: busySettings}).runDisaster()
}

func TestMirrorProcessThatResumesAfterARecoveryChangesNoObject(t *testing.T) {
	f := startPortableFixture(t, devcluster.Options{Settings: busySettings})
	command := f.newMirrorCommand("--gc-grace", "1s")
	waitForExit := f.startProcess(command)
	names, stopLoad := f.startWriters()
	f.waitUntil(func() error {
		_, err := f.restoreFrom(f.target, names[0]+"-shared-0-child")
		return err
	})
	require.NoError(t, command.Process.Signal(syscall.SIGSTOP))
	f.recoverTarget()
	recovered := f.listSettledETags(f.openTarget())
	// The original still runs, so the process has changes to copy.
	require.NoError(t, command.Process.Signal(syscall.SIGCONT))
	require.ErrorContains(t, waitForExit(), "exit status 8")
	stopLoad()
	current := f.listSettledETags(f.openTarget())
	// An upload that had passed its check can add an unreferenced object.
	maps.DeleteFunc(current, func(key, _ string) bool { return recovered[key] == "" })
	assert.Equal(t, recovered, current)
}
