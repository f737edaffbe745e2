package lifecycle_test

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/dormantqueue"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/tools/emulator"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

// The periods of runWithDormancy have the default ratios.
const (
	dormantAfter = 5 * time.Second
	// settleDuration covers an audit, and the claim or the deletions that follow it.
	settleDuration = 15 * time.Second
	auditPeriod    = time.Second
	samplePeriod   = 24 * auditPeriod
	scrubPeriod    = 7 * samplePeriod
)

func newDormancySettings() config.Config {
	settings := config.Default()
	settings.DormantAfter, settings.VerifyInterval, settings.GCGrace = dormantAfter, samplePeriod, 2*time.Second
	return settings
}

// runWithDormancy starts with a live tenant that has three rows.
func runWithDormancy(t *testing.T, runSteps func(*fixture)) {
	runWithSettings(t, newDormancySettings(), func(f *fixture) {
		f.createTenant(3)
		runSteps(f)
	})
}

func (f *fixture) waitUntilDormant() {
	f.t.Helper()
	f.waitUntil(func() error {
		if !f.readManifest().IsDormant() {
			return errors.New("the tenant is not dormant")
		}
		return nil
	})
}

// deleteUntilDormant returns after the first audit.
func (f *fixture) deleteUntilDormant() {
	f.t.Helper()
	f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
	f.waitUntilDormant()
	time.Sleep(3 * auditPeriod)
	require.True(f.t, f.readManifest().IsDormant())
}

func (f *fixture) listDormantEntries() (entries []dormantqueue.Entry) {
	for entry, err := range dormantqueue.List(f.ctx, f.CloneStore(), 0) {
		require.NoError(f.t, err)
		entries = append(entries, entry)
	}
	return entries
}

func (f *fixture) applyRetention(retention time.Duration) {
	f.requireSuccess(f.admin.UpdateSettings(f.ctx, name, adminapi.TenantSettings{Retention: retention.String()}))
}

// requireExpiryAt requires that every txid restores until shortly before dueTime, and that no object remains after it.
func (f *fixture) requireExpiryAt(dueTime time.Time, timeout time.Duration) {
	f.t.Helper()
	time.Sleep(time.Until(dueTime) - 2*time.Second)
	require.Equal(f.t, manifest.Deleted, f.readManifest().GetState())
	f.requireSuccess(f.restorePoint(chain.Point{}))
	time.Sleep(timeout)
	require.Equal(f.t, manifest.Expired, f.readManifest().GetState())
	time.Sleep(settleDuration)
	require.Empty(f.t, f.listDormantEntries())
	for object := range f.CloneStore().List(f.ctx, f.id.KeyPrefix(), "") {
		require.Contains(f.t, object.Key, "/manifest.")
	}
}

func (f *fixture) sumMetric(metric string) (total float64) {
	pattern := regexp.MustCompile(`(?m)^` + metric + ` (.+)$`)
	for _, machine := range f.Machines {
		text, err := f.ReadMetrics(machine)
		require.NoError(f.t, err)
		value, err := strconv.ParseFloat(pattern.FindStringSubmatch(text)[1], 64)
		require.NoError(f.t, err)
		total += value
	}
	return total
}

func TestDeletedTenantLeavesItsNodeAfterAnHourAndKeepsEveryPoint(t *testing.T) {
	runWithNodes(t, 3, func(f *fixture) {
		f.createTenant(1)
		txidsByTime := map[chain.Time]chain.Txid{}
		for range 3 {
			f.insertRows(1)
			txidsByTime[chain.TimeOf(time.Now())] = f.waitForStatus().CommitTxid
			time.Sleep(time.Second)
		}
		head := f.waitForStatus().CommitTxid
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
		time.Sleep(59 * time.Minute)
		require.False(f.t, f.readManifest().IsDormant())
		txidsByTime[chain.TimeOf(time.Now())] = head
		f.waitUntilDormant()
		f.waitUntilFilesAreRemoved(f.owner)
		f.waitUntil(func() error {
			if _, isIndexed := f.readOwnerIndex().Tenants[f.id]; isIndexed || len(f.owner.ListFiles("tenants/")) > 0 {
				return errors.New("the former owner still has the tenant")
			}
			return nil
		})
		time.Sleep(time.Minute)
		txidsByTime[chain.TimeOf(time.Now().Add(-10*time.Second))] = head

		store := f.CloneStore()
		for object := range f.CloneStore().List(f.ctx, "streams/", "") {
			require.NoError(f.t, store.Delete(f.ctx, object.Key))
		}
		readClock := func() chain.Time { return chain.TimeOf(time.Now()) }
		for timestamp, txid := range txidsByTime {
			reader, err := restore.Open(f.ctx, store, f.id)
			require.NoError(f.t, err)
			reader.UseClocks(restore.Clocks{Local: readClock, Store: readClock})
			result, err := reader.Verify(f.ctx, chain.AtTime(timestamp), restore.Options{})
			require.NoError(f.t, err)
			require.Equal(f.t, f.checksums[txid], result.Position.Checksum)
		}
		for timestamp, txid := range txidsByTime {
			receipt, err := f.admin.ResolvePoint(f.ctx, name, chain.AtTime(timestamp))
			require.NoError(f.t, err)
			require.Equal(f.t, txid, receipt.Txid)
		}
		require.NoError(f.t, f.checkEveryTxid())
	})
}

func TestEveryCallClaimsADormantTenant(t *testing.T) {
	runWithDormancy(t, func(f *fixture) {
		f.deleteUntilDormant()
		const callsByIDCount = 4
		for reference, callCount := range map[string]int{name: 7, "id:" + f.id.String(): callsByIDCount} {
			for index, call := range []func(admin *client.Client){
				func(admin *client.Client) { f.requireSuccess(admin.GetStatusIncludingDeleted(f.ctx, reference)) },
				func(admin *client.Client) { f.requireSuccess(admin.ListGenerations(f.ctx, reference)) },
				func(admin *client.Client) {
					f.requireSuccess(admin.UpdateSettings(f.ctx, reference, adminapi.TenantSettings{Retention: "800h"}))
				},
				func(admin *client.Client) {
					receipt, err := admin.DownloadPoint(f.ctx, reference, chain.AtTxid(2), new(bytes.Buffer))
					require.NoError(f.t, err)
					require.Equal(f.t, f.checksums[2], receipt.Checksum)
				},
				func(admin *client.Client) { f.requireSuccess(admin.VerifyTenant(f.ctx, reference)) },
				func(admin *client.Client) {
					database := client.FormatDatabaseName(reference, chain.AtTxid(3))
					result, err := admin.ExecuteSQL(f.ctx, database, "SELECT 1 FROM items")
					require.NoError(f.t, err)
					require.Len(f.t, result.Rows, 2)
				},
				func(admin *client.Client) {
					const forkName = "copy"
					f.requireSuccess(admin.ForkTenant(f.ctx, reference, forkName, chain.AtTxid(3)))
					result, err := admin.ExecuteSQL(f.ctx, forkName, "SELECT 1 FROM items")
					require.NoError(f.t, err)
					require.Len(f.t, result.Rows, 2)
				},
			}[:callCount] {
				call(f.connect(f.Machines[index%len(f.Machines)]))
				f.waitUntilDormant()
			}
		}
		time.Sleep(settleDuration)
		require.Len(f.t, f.listDormantEntries(), 1)
		_, err := f.admin.ExecuteSQL(f.ctx, name, "SELECT 1")
		f.requireCode(failure.TenantNotFound, err)
		f.waitUntilDormant()

		f.requireSuccess(f.admin.RestoreTenant(f.ctx, name, chain.AtTxid(3)))
		f.insertRows(2)
		f.requireRowCount(f.admin, 4)
		time.Sleep(settleDuration)
		require.Empty(f.t, f.listDormantEntries())
		require.NoError(f.t, f.checkEveryTxid())
	})
}

func TestListingAndNameReuseLeaveATenantDormant(t *testing.T) {
	runWithDormancy(t, func(f *fixture) {
		f.deleteUntilDormant()
		epoch := f.readManifest().Owner.Epoch
		f.requireSuccess(f.admin.CreateTenant(f.ctx, name, adminapi.CreateRequest{}))
		entries, err := f.admin.ListTenants(f.ctx, true)
		require.NoError(f.t, err)
		require.Len(f.t, entries, 2)
		require.Equal(f.t, f.id, entries[1].ID)
		require.Empty(f.t, entries[1].Owner)
		f.requireSuccess(f.admin.DrainNode(f.ctx, f.owner.ID))
		require.True(f.t, f.owner.Stop(time.Minute))
		f.waitUntilReady(f.owner)
		time.Sleep(time.Minute)
		require.Equal(f.t, epoch, f.readManifest().Owner.Epoch)
		receipt, err := f.admin.DownloadPoint(f.ctx, "id:"+f.id.String(), chain.AtTxid(2), new(bytes.Buffer))
		require.NoError(f.t, err)
		require.Equal(f.t, f.checksums[2], receipt.Checksum)
	})
}

func TestSourceKeepsItsOwnerWhileItsDormantForkReadsIt(t *testing.T) {
	runWithDormancy(t, func(f *fixture) {
		sourceID := f.id
		fork, err := f.admin.ForkTenantWithExpiry(f.ctx, name, "preview", chain.Point{}, "1h")
		require.NoError(f.t, err)
		f.requireSuccess(f.admin.ExecuteSQL(f.ctx, "preview", "INSERT INTO items VALUES (1)"))
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, "preview"))
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
		f.id = fork.ID
		f.waitUntilDormant()
		require.True(f.t, f.readManifest().IsShared())
		time.Sleep(samplePeriod + auditPeriod)
		require.True(f.t, f.readManifest().IsDormant())
		f.id = sourceID
		require.False(f.t, f.readManifest().IsDormant())
		f.requireSuccess(f.admin.RestoreTenant(f.ctx, "preview", chain.Point{}))
		result, err := f.admin.ExecuteSQL(f.ctx, "preview", "SELECT 1 FROM items")
		require.NoError(f.t, err)
		require.Len(f.t, result.Rows, 4)
		f.waitUntilDormant() // The fork has become permanent, and has taken its own snapshot.
	})
}

func TestDamagedTenantIsRepairedFromItsFilesBeforeItBecomesDormant(t *testing.T) {
	runWithDormancy(t, func(f *fixture) {
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
		key := f.listKeys(manifest.KindSnapshot)[0]
		f.damageObjects(emulator.DamageFlip, key)
		time.Sleep(2 * time.Minute)
		require.False(f.t, f.readManifest().IsDormant())
		require.True(f.t, f.hasDatabaseFile(f.owner))
		f.requireSuccess(f.restorePoint(chain.Point{}))
	})
}

// interruptedWrites has a part of the key of each PUT of a change of ownership.
var interruptedWrites = []string{"/packs/", "/manifest.0", "/manifest.1", "ownerships/", "change-witnesses/"}

// runAtWrite calls action once, after the next PUT of a key that contains part, from a request that isSelected accepts.
func (f *fixture) runAtWrite(part string, isSelected func(string) bool, action func(*cluster.Machine)) *atomic.Bool {
	hasRun := new(atomic.Bool)
	f.hook.Store(new(storeHook(func(machine *cluster.Machine, method, key string) {
		if method == "PUT" && isSelected(key) && strings.Contains(key, part) && hasRun.CompareAndSwap(false, true) {
			action(machine)
		}
	})))
	return hasRun
}

// runDuringDormancy is runAtWrite for the owner's writes from the tenant's entry on.
func (f *fixture) runDuringDormancy(part string, action func()) {
	var hasEntry atomic.Bool
	hasRun := f.runAtWrite(part, func(key string) bool {
		if strings.HasPrefix(key, "dormant/") {
			hasEntry.Store(true)
		}
		return hasEntry.Load() && (!strings.HasPrefix(key, "streams/") || strings.HasPrefix(key, "streams/"+f.owner.ID))
	}, func(*cluster.Machine) { action() })
	f.requireSuccess(f.admin.DeleteTenant(f.ctx, name))
	f.waitForHook(hasRun)
}

func (f *fixture) waitForHook(hasRun *atomic.Bool) {
	f.t.Helper()
	f.waitUntil(func() error {
		if !hasRun.Load() {
			return errors.New("the write has not been sent")
		}
		return nil
	})
}

func TestCrashAtEachStepOfDormancyLosesNothingAndDelaysNoExpiry(t *testing.T) {
	for _, part := range append([]string{"dormant/"}, interruptedWrites...) {
		for _, staysDown := range []bool{false, true} {
			t.Run(fmt.Sprint(part, staysDown), func(t *testing.T) {
				runWithDormancy(t, func(f *fixture) {
					const retention = 100 * time.Second
					f.applyRetention(retention)
					if staysDown {
						defer f.owner.KeepDown()()
					}
					dueTime := time.Now().Add(retention)
					f.runDuringDormancy(part, f.owner.Kill)
					f.waitUntilDormant()
					require.NoError(f.t, f.checkEveryTxid())
					if !staysDown {
						f.waitUntilFilesAreRemoved(f.owner)
					}
					f.requireExpiryAt(dueTime, 10*time.Second)
				})
			})
		}
	}
}

func TestCrashAtEachStepOfAClaimForExpiryOnlyDelaysIt(t *testing.T) {
	for _, part := range interruptedWrites[1:] {
		t.Run(part, func(t *testing.T) {
			runWithDormancy(t, func(f *fixture) {
				const retention = 40 * time.Second
				f.applyRetention(retention)
				dueTime := time.Now().Add(retention)
				f.deleteUntilDormant()
				hasRun := f.runAtWrite(part, func(string) bool { return true }, (*cluster.Machine).Kill)
				f.requireExpiryAt(dueTime, time.Minute)
				require.True(f.t, hasRun.Load())
			})
		})
	}
}

func TestUndeletionThatRacesDormancySucceeds(t *testing.T) {
	for _, part := range append([]string{"dormant/"}, interruptedWrites...) {
		t.Run(part, func(t *testing.T) {
			runWithDormancy(t, func(f *fixture) {
				result := make(chan error, 1)
				f.runDuringDormancy(part, func() {
					go func() {
						_, err := f.admin.RestoreTenant(f.ctx, name, chain.Point{})
						result <- err
					}()
					time.Sleep(500 * time.Millisecond)
				})
				require.NoError(f.t, <-result)
				f.insertRows(1)
				time.Sleep(settleDuration)
				f.requireRowCount(f.admin, 4)
				require.NoError(f.t, f.checkEveryTxid())
				require.Empty(f.t, f.listDormantEntries())
			})
		})
	}
}

func TestConcurrentClaimsOfADormantTenantGiveItOneOwner(t *testing.T) {
	runWithDormancy(t, func(f *fixture) {
		f.deleteUntilDormant()
		epoch := f.readManifest().Owner.Epoch
		runConcurrently(f.Machines, func(machine *cluster.Machine) {
			f.requireSuccess(f.connect(machine).GetStatusIncludingDeleted(f.ctx, name))
		})
		require.Equal(f.t, epoch+1, f.readManifest().Owner.Epoch)
	})
}

func TestClaimOfADormantTenantWithAnUnknownOutcomeIsFinishedWithoutARequest(t *testing.T) {
	runWithDormancy(t, func(f *fixture) {
		f.deleteUntilDormant()
		epoch := f.readManifest().Owner.Epoch
		f.refuseUploads(catalog.ManifestKey(f.id))
		_, err := f.admin.GetStatusIncludingDeleted(f.ctx, name)
		f.requireCode(failure.Unavailable, err)
		time.Sleep(time.Minute)
		require.Equal(f.t, epoch, f.readManifest().Owner.Epoch)
		f.refuseUploads()
		f.waitUntil(func() error {
			if f.readManifest().Owner.Epoch == epoch {
				return errors.New("no claim has fenced the failed one")
			}
			return nil
		})
		f.waitUntilDormant()
		require.NoError(f.t, f.checkEveryTxid())
	})
}

func TestUndeletionThatRacesExpiryEitherKeepsTheTenantOrIsRefused(t *testing.T) {
	for _, milliseconds := range []int{-5000, -1000, -50, 0, 1000, 2000, 5000} {
		offset := time.Duration(milliseconds) * time.Millisecond
		t.Run(offset.String(), func(t *testing.T) {
			runWithDormancy(t, func(f *fixture) {
				const retention = 30 * time.Second
				f.applyRetention(retention)
				f.deleteUntilDormant()
				time.Sleep(time.Until(f.readManifest().DeletedAt.AsTime().Add(retention + offset)))
				_, err := f.admin.RestoreTenant(f.ctx, name, chain.Point{})
				time.Sleep(settleDuration)
				if err == nil {
					require.Less(f.t, offset, 5*time.Second)
					f.requireRowCount(f.admin, 3)
					f.requireSuccess(f.restorePoint(chain.Point{}))
				} else {
					require.Greater(f.t, offset, -5*time.Second, "error: %v", err)
					require.Equal(f.t, manifest.Expired, f.readManifest().GetState(), "error: %v", err)
				}
			})
		})
	}
}

func TestEntryOfAnEarlierDeletionExpiresNothing(t *testing.T) {
	runWithDormancy(t, func(f *fixture) {
		const retention = 90 * time.Second
		f.applyRetention(retention)
		f.deleteUntilDormant()
		outdated := f.listDormantEntries()[0]
		f.requireSuccess(f.admin.RestoreTenant(f.ctx, name, chain.Point{}))
		time.Sleep(settleDuration)
		dueTime := time.Now().Add(retention)
		f.deleteUntilDormant()
		for _, entry := range f.listDormantEntries() {
			f.damageObjects(emulator.DamageDelete, entry.FormatKey())
		}
		store, err := f.OpenStore(f.ctx)
		require.NoError(f.t, err)
		require.NoError(f.t, dormantqueue.Write(f.ctx, store, outdated))
		f.requireExpiryAt(dueTime, 10*time.Second)
	})
}

func TestDormantTenantWithALostEntryExpires(t *testing.T) {
	runWithDormancy(t, func(f *fixture) {
		const retention = scrubPeriod + time.Minute
		f.applyRetention(retention)
		dueTime := time.Now().Add(retention)
		f.deleteUntilDormant()
		f.damageObjects(emulator.DamageDelete, f.listDormantEntries()[0].FormatKey())
		f.requireExpiryAt(dueTime, 10*time.Second)
	})
}

func TestClockOfOneNodeExpiresNoDormantTenant(t *testing.T) {
	runWithDormancy(t, func(f *fixture) {
		const retention = 3 * time.Minute
		f.applyRetention(retention)
		dueTime := time.Now().Add(retention)
		f.deleteUntilDormant()
		for _, machine := range f.Machines {
			machine.SetClockOffset(time.Hour)
			time.Sleep(settleDuration)
			machine.SetClockOffset(0)
			time.Sleep(settleDuration)
		}
		f.requireExpiryAt(dueTime, time.Minute)
	})
}

func TestDormantTenantExpiresWhicheverNodeIsDead(t *testing.T) {
	for index := range 4 {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			runWithDormancy(t, func(f *fixture) {
				const retention = time.Minute
				f.applyRetention(retention)
				dueTime := time.Now().Add(retention)
				f.deleteUntilDormant()
				defer f.Machines[index].CutPower(1)()
				f.requireExpiryAt(dueTime, 10*time.Second)
			})
		})
	}
}

func TestAuditFindsDamageToADormantTenant(t *testing.T) {
	for _, action := range []string{emulator.DamageDelete, emulator.DamageFlip} {
		for _, kind := range []manifest.ObjectKind{manifest.KindSnapshot, manifest.KindSegment} {
			t.Run(fmt.Sprint(action, " ", kind), func(t *testing.T) {
				runWithDormancy(t, func(f *fixture) {
					f.deleteUntilDormant()
					f.waitUntilFilesAreRemoved(f.owner)
					f.deleteCompactedPacks()
					key := f.listKeys(kind)[0]
					putBack := f.saveObjects(key)
					f.damageObjects(action, key)
					time.Sleep(map[string]time.Duration{emulator.DamageFlip: scrubPeriod}[action] + settleDuration)
					require.NotEmpty(f.t, f.readManifest().Damaged)
					require.Positive(f.t, f.sumMetric("bilberry_verification_failures_total"))
					time.Sleep(time.Minute)
					require.False(f.t, f.readManifest().IsDormant())

					putBack()
					f.requireSuccess(f.admin.VerifyTenant(f.ctx, name))
					f.waitUntilDormant()
					require.NoError(f.t, f.checkEveryTxid())
				})
			})
		}
	}
}

func TestAuditRewritesLostRecordCopiesOfADormantTenant(t *testing.T) {
	runWithDormancy(t, func(f *fixture) {
		f.deleteUntilDormant()
		for key, timeout := range map[string]time.Duration{
			catalog.ManifestKey(f.id): auditPeriod, catalog.NameKey(name): samplePeriod,
		} {
			for _, copyKey := range register.CopyKeys(key) {
				failureCount := f.sumMetric("bilberry_verification_failures_total")
				f.damageObjects(emulator.DamageDelete, copyKey)
				time.Sleep(timeout + settleDuration)
				f.requireSuccess(f.CloneStore().Get(f.ctx, copyKey))
				// A first binding without its second copy may be an unfinished creation, which is no damage.
				if copyKey != register.CopyKeys(catalog.NameKey(name))[1] {
					require.Greater(f.t, f.sumMetric("bilberry_verification_failures_total"), failureCount, copyKey)
				}
			}
		}
		f.waitUntilDormant()
	})
}

func TestAuditRecreatesTheLostManifestOfADormantTenant(t *testing.T) {
	for _, action := range []string{emulator.DamageDelete, emulator.DamageFlip} {
		t.Run(action, func(t *testing.T) {
			runWithDormancy(t, func(f *fixture) {
				f.deleteUntilDormant()
				f.waitUntilFilesAreRemoved(f.owner)
				time.Sleep(auditPeriod / 2)
				for _, key := range register.CopyKeys(catalog.ManifestKey(f.id)) {
					f.damageObjects(action, key)
				}
				time.Sleep(samplePeriod + settleDuration)
				require.Positive(f.t, f.sumMetric("bilberry_verification_failures_total"))
				require.True(f.t, f.readManifest().IsDormant())
				require.Len(f.t, f.listDormantEntries(), 1)
				require.NoError(f.t, f.checkEveryTxid())
				f.requireSuccess(f.admin.RestoreTenant(f.ctx, name, chain.Point{}))
				f.requireRowCount(f.admin, 3)
			})
		})
	}
}

func TestAuditRecreatesNoManifestFromAWitnessThatPrecedesAClaim(t *testing.T) {
	runWithDormancy(t, func(f *fixture) {
		f.deleteUntilDormant()
		rollBackWitness := f.saveObjects(catalog.WitnessKey(f.id))
		f.applyRetention(1000 * time.Hour)
		f.waitUntilDormant()
		f.waitUntilFilesAreRemoved(f.owner)
		time.Sleep(settleDuration)
		rollBackWitness()
		for _, key := range register.CopyKeys(catalog.ManifestKey(f.id)) {
			f.damageObjects(emulator.DamageDelete, key)
		}
		time.Sleep(settleDuration)
		require.Positive(f.t, f.sumMetric("bilberry_verification_failures_total"))
		_, err := catalog.ReadManifest(f.ctx, f.CloneStore(), f.id)
		require.Equal(f.t, failure.ObjectMissing, failure.CodeOf(err))
	})
}

func TestAuditReportsADormantTenantThatHasVanishedOrIsRolledBack(t *testing.T) {
	for _, hasVanished := range []bool{false, true} {
		t.Run(fmt.Sprint(hasVanished), func(t *testing.T) {
			runWithDormancy(t, func(f *fixture) {
				rollBack := f.saveManifestAndWitness()
				f.deleteUntilDormant()
				f.waitUntilFilesAreRemoved(f.owner)
				require.Zero(f.t, f.sumMetric("bilberry_verification_failures_total"))
				if hasVanished {
					f.deleteObjectsIn(f.id.KeyPrefix())
					f.damageObjects(emulator.DamageDelete, catalog.WitnessKey(f.id))
				} else {
					rollBack()
				}
				time.Sleep(settleDuration)
				require.Positive(f.t, f.sumMetric("bilberry_verification_failures_total"))
			})
		})
	}
}

// The retention is 720 audit periods, so the requests from a deletion to its expiry are those of a month.
func TestDeletedTenantCostsLittleUntilItsExpiry(t *testing.T) {
	const tenantCount, nodeCount, auditCount = 30, 3, 720
	settings := newDormancySettings()
	settings.Retention = auditCount * auditPeriod
	runWithOptions(t, cluster.Options{Settings: settings, NodeCount: nodeCount}, func(f *fixture) {
		tenants := f.createTenants(tenantCount, nil)
		runConcurrently(tenants, func(tenant string) { f.requireSuccess(f.admin.DeleteTenant(f.ctx, tenant)) })
		f.jobs.Pause(f.ctx, "age sweep")
		meter := f.startRequestMeter()
		time.Sleep(20 * auditPeriod)
		require.Len(f.t, f.listDormantEntries(), tenantCount)
		verificationCount := f.sumMetric("bilberry_verifications_total")
		time.Sleep(29 * samplePeriod)
		require.InDelta(f.t, 29*tenantCount, f.sumMetric("bilberry_verifications_total")-verificationCount, tenantCount)
		time.Sleep(2 * samplePeriod)
		require.Empty(f.t, f.listDormantEntries())

		// Each node lists twice in each audit, and once more for each 1,000 keys.
		meter.mutex.Lock()
		fixedListingCount := 2 * nodeCount * (auditCount + 20 + 24)
		require.InDelta(f.t, fixedListingCount, meter.counts["GET "], 10*tenantCount)
		meter.counts["GET "] -= fixedListingCount
		meter.mutex.Unlock()
		const listedKeyCount = 4
		dollars := meter.computeMonthlyDollars(tenantCount, auditCount*time.Hour) + auditCount*listedKeyCount*5e-6/1000
		f.t.Logf("%.6f dollars a month: %v", dollars, meter.counts)
		require.Less(f.t, dollars, 0.0005)
	})
}
