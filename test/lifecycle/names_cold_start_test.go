package lifecycle_test

import (
	"fmt"
	"slices"
	"strings"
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

func TestLostNamesStayTakenForAsLongAsManifestReadsFail(t *testing.T) {
	for _, label := range []string{"one owner", "every node"} {
		t.Run(label, func(t *testing.T) {
			runWithNodes(t, 3, func(f *fixture) {
				rule := emulator.Rule{Fault: emulator.FaultUnavailable, Method: "GET", KeyContains: "tenants/"}
				if label == "one owner" {
					rule.Client = f.owner.ID
				}
				names := f.createTenants(3, f.owner)
				f.restartCluster(func() {
					f.damageObjects(emulator.DamageDelete, f.listKeysWithPrefix("name")...)
					require.NoError(f.t, f.Store.SetFaults(1, rule))
				})
				time.Sleep(2 * time.Minute)
				refusals := []failure.Code{failure.TenantExists, failure.Unavailable}
				for _, name := range names {
					assert.Contains(f.t, refusals, f.createWhenAvailable(f.owner, name), name)
				}
				f.endStoreFaults()
				assert.Equal(f.t, failure.TenantExists, f.createWhenAvailable(f.owner, names[0]))
				assert.Empty(f.t, f.createWhenAvailable(f.owner, "unused"))
			})
		})
	}
}

func TestUnreadableRecordStopsNoCreationAfterAColdStart(t *testing.T) {
	for _, damage := range []string{emulator.DamageUnavailable, emulator.DamageFlip, emulator.DamageDelete} {
		for _, record := range []string{"manifest", "index", "node"} {
			t.Run(damage+" "+record, func(t *testing.T) {
				runWithNodes(t, 5, func(f *fixture) {
					status, err := f.admin.GetStatus(f.ctx, f.createTenants(3, f.owner)[0])
					require.NoError(f.t, err)
					prefix := map[string]string{
						"manifest": "tenants/" + status.ID.String() + "/manifest",
						"index":    "streams/" + f.owner.ID + "/", "node": "nodes/" + f.owner.ID,
					}[record]
					endDowntime := func() {}
					var keys []string
					f.restartCluster(func() {
						keys = slices.DeleteFunc(f.listKeysWithPrefix(prefix), func(key string) bool {
							return !strings.Contains(key, record)
						})
						require.NotEmpty(f.t, keys)
						if f.damageObjects(damage, keys...); record != "manifest" {
							endDowntime = f.owner.KeepDown()
						}
					})
					defer endDowntime()
					time.Sleep(time.Minute)
					assert.Empty(f.t, f.createWhenAvailable(f.Machines[1], "unused"))
				})
			})
		}
	}
}
