package lifecycle_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

func TestLostNamesStayTakenFromTheFirstMomentOfAColdStart(t *testing.T) {
	// Each case delays the load of the tenants, and returns the end of that delay.
	delays := map[string]func(*fixture) func(){
		"none":                 func(*fixture) func() { return func() {} },
		"one owner stays down": func(f *fixture) func() { return f.owner.KeepDown() },
		"one owner cannot read manifests": func(f *fixture) func() {
			require.NoError(f.t, f.Store.SetFaults(1, emulator.Rule{
				Fault: emulator.FaultUnavailable, Method: "GET", KeyContains: "tenants/", Client: f.owner.ID,
			}))
			return f.endStoreFaults
		},
		"one owner cannot open its stream": func(f *fixture) func() {
			require.NoError(f.t, f.Store.SetFaults(1, emulator.Rule{
				Fault: emulator.FaultUnavailable, Method: "PUT", KeyContains: "streams/" + f.owner.ID + "/",
			}))
			return f.endStoreFaults
		},
	}
	for label, delayLoad := range delays {
		t.Run(label, func(t *testing.T) {
			runWithNodes(t, 6, func(f *fixture) {
				names := f.createTenants(12, nil)
				var endDelay func()
				f.restartCluster(func() {
					f.damageObjects(emulator.DamageDelete, f.listKeysWithPrefix("name")...)
					endDelay = delayLoad(f)
				})
				defer endDelay()
				runConcurrently(f.Machines[1:], func(machine *cluster.Machine) {
					runConcurrently(names, func(name string) {
						assert.Equal(f.t, failure.TenantExists, f.createWhenAvailable(machine, name), name)
					})
					assert.Empty(f.t, f.createWhenAvailable(machine, fmt.Sprint("unused-", machine.ID)))
				})
			})
		})
	}
}

// createWhenAvailable repeats a creation until it gets a definite result, and returns its code, or "" for success.
func (f *fixture) createWhenAvailable(machine *cluster.Machine, name string) failure.Code {
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(2 * time.Millisecond) {
		_, err := f.connect(machine).CreateTenant(f.ctx, name, adminapi.CreateRequest{})
		if err == nil {
			return ""
		}
		if code := failure.CodeOf(err); code != failure.Unavailable || time.Now().After(deadline) {
			return code
		}
	}
}
