package lifecycle_test

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/sourceapi"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

func (a *scriptedAgent) startCutover(request adminapi.CutoverRequest) (wait func() error) {
	return startCall(func() (adminapi.CutoverResult, error) { return a.admin.CutOverTenant(a.ctx, name, request) })
}

// waitForCutover sends heartbeats until one announces a step.
func (a *scriptedAgent) waitForCutover() (announced sourceapi.Cutover) {
	a.t.Helper()
	a.waitUntil(func() error {
		if announced = a.sendReport(sourceapi.FileReport{}).Cutover; announced.Step == "" || announced.Step == sourceapi.StepAborted {
			return errors.New("no cutover is announced")
		}
		return nil
	})
	return announced
}

func (a *scriptedAgent) newReport(step sourceapi.Cutover) sourceapi.CutoverReport {
	return sourceapi.CutoverReport{Session: a.state.Session, Cutover: step, Txid: a.state.Position.Txid, Checksum: a.state.Position.Checksum}
}

// reportStep repeats the report of step until the reply has another one.
func (a *scriptedAgent) reportStep(step sourceapi.Cutover) (next sourceapi.Cutover) {
	a.t.Helper()
	a.waitUntil(func() error {
		state, err := a.caller.ReportCutover(a.ctx, a.newReport(step))
		if next = state.Cutover; err == nil && next == step {
			return fmt.Errorf("the step is still %s", step.Step)
		}
		return err
	})
	return next
}

func (a *scriptedAgent) isTenantWritable() bool {
	a.waitForStatus()
	_, err := a.admin.ExecuteSQL(a.ctx, name, "INSERT INTO items VALUES (1)")
	if err != nil {
		require.ErrorContains(a.t, err, "follows the file")
	}
	return err == nil
}

func TestCutoverMakesTheTenantWritableAndKeepsItsHistory(t *testing.T) {
	runWithAgent(t, func(a *scriptedAgent) {
		missed := sleepAround()
		a.resync(0)
		waitForDryRun := a.startCutover(adminapi.CutoverRequest{DryRun: true})
		require.Equal(t, sourceapi.StepAborted, a.reportStep(a.waitForCutover()).Step)
		require.NoError(t, waitForDryRun())
		require.False(t, a.isTenantWritable())

		waitForCall := a.startCutover(adminapi.CutoverRequest{})
		fence := a.reportStep(a.waitForCutover())
		require.Equal(t, sourceapi.StepFence, fence.Step)
		require.False(t, a.isTenantWritable())
		last := a.captureRow()
		a.deliverSpool()
		require.Equal(t, sourceapi.StepDone, a.reportStep(fence).Step)
		require.NoError(t, waitForCall())
		require.True(t, a.isTenantWritable())

		a.captureRow()
		a.requireCode(failure.SourceFenced, getCallError(a.admin.SendBatch(a.ctx, a.newBatch(a.spool...))))
		a.register()
		require.Equal(t, sourceapi.StepDone, a.state.Cutover.Step)
		a.requireCode(failure.Conflict, a.startCutover(adminapi.CutoverRequest{Abort: true})())
		repeated, err := a.admin.CutOverTenant(a.ctx, name, adminapi.CutoverRequest{})
		require.NoError(t, err)
		require.Equal(t, a.checksums[1], repeated.Checksum)
		require.Nil(t, repeated.Source)
		require.Len(t, repeated.Uncaptured, 1)
		a.requireRefusedTime(missed, failure.NotCaptured)
		a.requireTime(last, 1)
		a.requireTime(sleepAround(), 2)
		a.requireSuccess(a.admin.RestoreTenant(a.ctx, name, chain.AtTxid(0)))
		a.requireRowCount(a.admin, 0)
	})
}

func TestCutoverIsAbortedUnlessBothSidesAreEqualAndChecked(t *testing.T) {
	for cause, interfere := range map[string]func(*scriptedAgent){
		"the file differs": func(a *scriptedAgent) { a.state.Position.Txid++ },
		"schema changed": func(a *scriptedAgent) {
			a.capture("CREATE INDEX by_payload ON items (payload)")
			a.deliverSpool()
		},
		"was aborted": func(a *scriptedAgent) { require.NoError(a.t, a.startCutover(adminapi.CutoverRequest{Abort: true})()) },
		"been silent": func(*scriptedAgent) { time.Sleep(time.Minute) },
	} {
		t.Run(cause, func(t *testing.T) {
			runWithAgent(t, func(a *scriptedAgent) {
				waitForCall := a.startCutover(adminapi.CutoverRequest{})
				fence := a.reportStep(a.waitForCutover())
				interfere(a)
				require.Equal(t, sourceapi.StepAborted, a.reportStep(fence).Step)
				require.ErrorContains(t, waitForCall(), cause)
				a.register()
				require.Zero(t, a.state.Cutover)
				require.Equal(t, sourceapi.StepAborted, a.reportStep(fence).Step)
				require.False(t, a.isTenantWritable())
			})
		})
	}
}

// The agent removes its fence after StepAborted, so that step must exclude a writable tenant, whichever write was lost.
func TestOwnerCrashAtEachWriteOfACutoverLeavesOneSideWritable(t *testing.T) {
	const writeCount = 6 // Each of the two changes writes two copies and a witness.
	for crashIndex := range writeCount {
		for _, aborts := range []bool{false, true} {
			t.Run(fmt.Sprintf("write %d abort %t", crashIndex, aborts), func(t *testing.T) {
				runWithAgent(t, func(a *scriptedAgent) {
					time.Sleep(time.Minute)
					hasCrashed := a.crashOwnerAtManifestWrite(crashIndex)
					waitForCall := a.startCutover(adminapi.CutoverRequest{})
					step := a.reportStep(a.waitForCutover())
					if step.Step == sourceapi.StepFence && !hasCrashed() {
						_, _ = a.admin.ReportCutover(a.ctx, a.newReport(step)) // The crash loses the reply.
					}
					_ = waitForCall()
					require.True(t, hasCrashed())
					a.waitForStatus()
					if aborts {
						_ = a.startCutover(adminapi.CutoverRequest{Abort: true})() // It is refused if the cutover has finished.
					}
					isWritable := a.isTenantWritable()
					if step.Step == sourceapi.StepFence {
						step = a.reportStep(step)
					}
					require.Equal(t, step.Step == sourceapi.StepDone, a.isTenantWritable())
					if aborts {
						require.Equal(t, isWritable, step.Step == sourceapi.StepDone)
					}
					waitForCall = a.startCutover(adminapi.CutoverRequest{})
					if step.Step == sourceapi.StepAborted {
						require.Equal(t, sourceapi.StepDone, a.reportStep(a.reportStep(a.waitForCutover())).Step)
					}
					require.NoError(t, waitForCall())
					require.True(t, a.isTenantWritable())
				})
			})
		}
	}
}

// crashOwnerAtManifestWrite kills the owner after its write number index of the tenant's manifest or witness.
func (f *fixture) crashOwnerAtManifestWrite(index int) (hasCrashed func() bool) {
	var writeCount atomic.Int64
	f.hook.Store(new(storeHook(func(machine *cluster.Machine, method, key string) {
		isManifest := strings.Contains(key, f.id.String()) && (layout.Manifest.Matches(key) || layout.ManifestWitness.Matches(key))
		if machine == f.owner && method == "PUT" && isManifest && writeCount.Add(1) == int64(index)+1 {
			machine.Kill()
		}
	})))
	return func() bool { return writeCount.Load() > int64(index) }
}
