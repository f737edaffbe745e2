package lifecycle_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

const (
	// beyondRetention exceeds the default retention.
	beyondRetention = 31 * 24 * time.Hour
	// stepDuration spans several rounds of background maintenance.
	stepDuration = 3 * time.Minute
)

// runWithClockOffset calls action while the clock of machine is wrong by offset, and keeps it so for stepDuration.
func runWithClockOffset(machine *cluster.Machine, offset time.Duration, action func()) {
	machine.SetClockOffset(offset)
	defer machine.SetClockOffset(0)
	action()
	time.Sleep(stepDuration)
}

// commitAroundSecond commits a row on each side of a second, and returns that second with the first txid.
func (f *fixture) commitAroundSecond() timeSample {
	f.insertRows(1)
	expected := f.waitForStatus().BackupTxid
	time.Sleep(2 * time.Second)
	second := chain.TimeOf(time.Now().Truncate(time.Second))
	time.Sleep(time.Second)
	f.insertRows(1)
	return timeSample{second, expected}
}

func (f *fixture) requireCurrentSecond() {
	f.t.Helper()
	sample := f.commitAroundSecond()
	result, err := f.restorePoint(chain.AtTime(sample.trueTime))
	require.NoError(f.t, err)
	require.Equal(f.t, sample.txid, result.Position.Txid)
}

func TestTimestampIsExactDuringAndAfterAClockStep(t *testing.T) {
	for label, offset := range map[string]time.Duration{"forward": time.Hour, "backward": -time.Hour, "small": 20 * time.Second} {
		t.Run(label, func(t *testing.T) {
			runScenario(t, func(f *fixture) {
				f.createTenant(2)
				runWithClockOffset(f.owner, offset, f.requireCurrentSecond)
				f.requireCurrentSecond()
			})
		})
	}
}

func TestHistorySurvivesAClockStepBeyondRetention(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(4)
		runWithClockOffset(f.owner, beyondRetention, func() {
			f.insertRows(1)
			f.requireSuccess(f.admin.SnapshotTenant(f.ctx, name))
			f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		})
		require.NoError(f.t, f.checkEveryTxid())
	})
}

func TestDeletedTenantSurvivesARestartWithAClockBeyondRetention(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(2)
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
		runWithClockOffset(f.owner, beyondRetention, func() {
			time.Sleep(stepDuration)
			f.killNode(f.owner)()
		})
		require.NoError(f.t, f.checkEveryTxid())
		f.requireSuccess(f.admin.ForkTenant(f.ctx, name, "copy", chain.Point{}))
	})
}

func TestRevocationSurvivesAClockStepBeyondTheTokensExpiry(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(1)
		revokeNewToken := func() string {
			token, err := f.admin.CreateToken(f.ctx, name, adminapi.TokenRequest{Access: adminapi.AccessOwner, ExpiresIn: "48h"})
			require.NoError(f.t, err)
			f.requireSuccess(f.admin.RevokeTokens(f.ctx, name, adminapi.RevokeRequest{Token: token.Token}))
			return token.Token
		}
		revoked := revokeNewToken()
		// A revocation removes the entries of expired tokens.
		runWithClockOffset(f.owner, beyondRetention, func() { revokeNewToken() })
		_, err := f.NewClient(f.owner, revoked).ExecuteSQL(f.ctx, name, "SELECT 1")
		f.requireCode(failure.Unauthorized, err)
	})
}

// A store that runs on a node's machine shares its clock, which then has two votes.
func TestClockStepOfAMachineWithANodeAndTheStoreMovesNoNode(t *testing.T) {
	runScenario(t, func(f *fixture) {
		l := &timeline{fixture: f}
		f.createTenant(2)
		time.Sleep(stepDuration) // The readings of start-up and placement expire.
		for _, stepped := range f.Machines {
			f.SetStoreClockOffset(beyondRetention)
			runWithClockOffset(stepped, beyondRetention, func() {
				time.Sleep(time.Minute)
				l.samples = append(l.samples, f.commitAroundSecond())
				l.countInexactSamples() // Until the store's clock returns, the other nodes may have been paused.
			})
			f.SetStoreClockOffset(0)
			time.Sleep(stepDuration)
			require.Zero(f.t, l.countInexactSamples())
		}
		require.NoError(f.t, f.checkEveryTxid())
	})
}

func TestFailoverAfterAClockCorrectionCommitsAboveTheClosedTime(t *testing.T) {
	runTimeline(t, 4, func(l *timeline) {
		l.setClockErrors(time.Hour, time.Hour)
		time.Sleep(stepDuration)
		reader, err := restore.Open(l.ctx, l.CloneStore(), l.id)
		require.NoError(l.t, err)
		closed, err := reader.FindCompleteness(l.ctx)
		require.NoError(l.t, err)
		l.setClockErrors(0, 0)
		time.Sleep(stepDuration)

		l.killNode(l.owner)
		l.waitForFailover(l.owner)
		l.waitForStatus()
		l.insertRows(1)
		latest, err := l.restorePoint(chain.Point{})
		require.NoError(l.t, err)
		require.Less(l.t, chain.Now(), closed.Through)
		require.Greater(l.t, latest.Position.Time, closed.Through)
	})
}

func TestRestartDuringADeletionKeepsTheClosedTime(t *testing.T) {
	runScenario(t, func(f *fixture) {
		f.createTenant(3)
		f.requireSuccess(f.admin.CompactTenant(f.ctx, name))
		time.Sleep(time.Minute)
		closedTime := chain.TimeOf(f.waitForStatus().BackupTime)
		f.refuseUploads(f.id.KeyPrefix() + "manifest")
		wait := startCall(func() (any, error) { return f.admin.DeleteTenant(f.ctx, name) })
		time.Sleep(2 * time.Minute) // The index drops the detached tenant.
		restartNode := f.killNode(f.owner)
		f.refuseUploads()
		restartNode()
		_ = wait() // The outcome is unknown.
		f.waitUntil(func() error {
			_, err := f.admin.GetStatusIncludingDeleted(f.ctx, name)
			return err
		})
		owner := f.readManifest().Owner
		require.Equal(f.t, f.owner.ID, owner.Stream.Node)
		require.GreaterOrEqual(f.t, owner.ClosedTime, closedTime)
	})
}

func TestResolvedTimestampStaysExactAcrossARestartWithAWrongClock(t *testing.T) {
	for label, errors := range map[string]struct{ node, store time.Duration }{
		"store is behind":  {store: -time.Minute},
		"store is ahead":   {store: time.Minute},
		"nodes are behind": {node: -time.Minute},
		"nodes are ahead":  {node: time.Minute},
	} {
		for _, nodeCount := range []int{1, 3} {
			t.Run(fmt.Sprintf("%s/nodes=%d", label, nodeCount), func(t *testing.T) {
				runTimeline(t, nodeCount, func(l *timeline) {
					requireAnswers := func() {
						l.commitRows(2)
						l.countInexactSamples()
						require.True(l.t, l.checkSample(l.samples[0]) && l.checkSample(l.samples[1]))
					}
					requireAnswers()
					time.Sleep(20 * time.Second) // The data directory records the agreement of the clocks with the next pack.
					l.restartAllNodes(func() { l.setClockErrors(errors.node, errors.store) })
					requireAnswers()
					l.setClockErrors(0, 0)
					requireAnswers()
					time.Sleep(2 * time.Minute)
					l.restartAllNodes(func() {})
					requireAnswers()
				})
			})
		}
	}
}
