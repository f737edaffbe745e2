package lifecycle_test

import (
	"bytes"
	"encoding/json"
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
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/tools/simulation/cluster"
)

const insertManyRows = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 3000) " +
	"INSERT INTO items SELECT randomblob(3500) FROM n"

func getCallError[Result any](_ Result, err error) error { return err }

func TestFollowedTenantIsReadOnlyAndItsForkIsNot(t *testing.T) {
	runWithAgent(t, func(a *scriptedAgent) {
		a.captureRow()
		a.deliverSpool()
		a.requireRowCount(a.admin, 1)
		a.capture("ALTER TABLE items ADD COLUMN note")
		a.capture("UPDATE items SET note = 1")
		a.deliverSpool()
		a.requireSuccess(a.admin.ExecuteSQL(a.ctx, name, "SELECT note FROM items"))
		require.ErrorContains(t, getCallError(a.admin.ExecuteSQL(a.ctx, name, "DELETE FROM items")), "follows the file server17:/srv/shop.db")
		for call, body := range map[string]string{"restore": `{"txid":1}`, "revert": `{"txid":1}`, "restore-table": `{"table":"items","txid":1}`} {
			err := getCallError(client.Call[any](a.ctx, a.admin, "POST", "/v1/tenants/shop/"+call, json.RawMessage(body)))
			a.requireCode(failure.Conflict, err)
			require.ErrorContains(t, err, "follows the file")
		}
		a.requireSuccess(client.Call[any](a.ctx, a.admin, "POST", "/v1/tenants/shop/marks", json.RawMessage(`{"name":"first","txid":1}`)))
		a.requireSuccess(client.Call[any](a.ctx, a.admin, "GET", "/v1/tenants/shop/diff?from_mark=first", nil))
		log, err := client.Call[struct{ Commits []struct{ Txid chain.Txid } }](a.ctx, a.admin, "GET", "/v1/tenants/shop/commits?schema_changed=true&from_txid=1", nil)
		require.NoError(t, err)
		require.Len(t, log.Commits, 1)
		require.Equal(t, chain.Txid(2), log.Commits[0].Txid)

		var content bytes.Buffer
		a.requireSuccess(a.admin.DownloadPoint(a.ctx, name, chain.Point{}, &content))
		require.Equal(t, a.image, content.Bytes())
		fork, err := a.admin.ForkTenant(a.ctx, name, "copy", chain.AtTxid(1))
		require.NoError(t, err)
		require.Nil(t, fork.Source)
		a.requireSuccess(a.admin.ExecuteSQL(a.ctx, "copy", "INSERT INTO items VALUES (1)"))
	})
}

// editSchema changes the text of a definition in the file, as a library with other features could have written it.
func (a *scriptedAgent) editSchema(oldText, newText string) {
	require.Equal(a.t, 1, bytes.Count(a.image[:followedPageSize], []byte(oldText)))
	a.image = bytes.Replace(a.image, []byte(oldText), []byte(newText), 1)
	transaction := describeImage(a.image, chain.Now()-1)
	transaction.IsStaged = true
	a.stageDifferences(a.image)
	a.sendBatch(transaction)
}

func TestCapturedStateThatAnImportWouldNotAcceptNeverBecomesWritable(t *testing.T) {
	for cause, edit := range map[string][3]string{
		"custom":    {"CREATE TABLE names (name COLLATE nocase)", "nocase", "custom"},
		"disagrees": {"CREATE INDEX folded ON items (lower(payload))", "lower", "upper"},
	} {
		t.Run(cause, func(t *testing.T) {
			runWithAgent(t, func(a *scriptedAgent) {
				a.capture("INSERT INTO items VALUES ('Text')")
				a.capture(edit[0])
				a.deliverSpool()
				a.editSchema(edit[1], edit[2])
				a.requireSuccess(a.admin.ForkTenant(a.ctx, name, "intact", chain.AtTxid(2)))
				for _, err := range []error{
					getCallError(a.admin.ForkTenant(a.ctx, name, "copy", chain.Point{})),
					getCallError(a.admin.ResetFork(a.ctx, "intact", chain.Point{})),
					getCallError(a.admin.CutOverTenant(a.ctx, name, adminapi.CutoverRequest{})),
				} {
					a.requireCode(failure.InvalidRequest, err)
					require.ErrorContains(t, err, cause)
				}
				require.Zero(t, a.sendReport(sourceapi.FileReport{}).Cutover)
				a.requireSuccess(a.admin.DownloadPoint(a.ctx, name, chain.Point{}, new(bytes.Buffer)))
			})
		})
	}
}

func TestRepeatedBatchIsCommittedOnceAndAWrongOneNever(t *testing.T) {
	runWithAgent(t, func(a *scriptedAgent) {
		a.captureRow()
		a.captureRow()
		a.captureRow()
		a.requireSuccess(a.admin.SendBatch(a.ctx, a.newBatch(a.spool[:2]...)))
		whole := a.newBatch(a.spool...)
		a.deliverSpool()
		repeated, err := a.admin.SendBatch(a.ctx, whole)
		require.NoError(t, err)
		require.Equal(t, chain.Txid(3), repeated.Position.Txid)

		a.captureRow()
		wrongResult, wrongBase, wrongPatch := a.newBatch(a.spool[0]), a.newBatch(a.spool[0]), a.newBatch(a.spool[0])
		wrongResult.Transactions[0].Checksum.Lo++
		wrongBase.Base.Checksum.Lo++
		wrongPatch.Transactions[0].Pages = []chain.PagePatch{{Page: 2, Data: []byte{0xff}}}
		a.requireCode(failure.SourceDiverged, getCallError(a.admin.SendBatch(a.ctx, wrongResult)))
		a.requireCode(failure.SourceDiverged, getCallError(a.admin.SendBatch(a.ctx, wrongBase)))
		a.requireCode(failure.InvalidRequest, getCallError(a.admin.SendBatch(a.ctx, wrongPatch)))
		require.Equal(t, chain.Txid(3), a.waitForStatus().CommitTxid)
		a.deliverSpool()
		a.requireSuccess(a.admin.SyncTenant(a.ctx, name))
		require.NoError(t, a.checkEveryTxid())
		require.Equal(t, chain.Txid(4), a.sendReport(sourceapi.FileReport{}).BackupTxid)
	})
}

func TestStagedTransactionSurvivesAConcurrentMove(t *testing.T) {
	runWithAgent(t, func(a *scriptedAgent) {
		a.image = a.changeFile(insertManyRows)
		transaction := describeImage(a.image, chain.Now()-1)
		transaction.IsStaged = true
		a.stageDifferences(a.image)
		waitForMove := startCall(func() (adminapi.TenantStatus, error) { return a.admin.MoveTenant(a.ctx, name, a.Machines[1].ID) })
		_, err := a.admin.SendBatch(a.ctx, a.newBatch(transaction))
		require.NoError(t, waitForMove())
		if err != nil {
			a.stageDifferences(a.image)
		}
		a.sendBatch(transaction)
		a.capture("DELETE FROM items WHERE rowid > 5")
		a.capture("VACUUM")
		a.deliverSpool()
		a.requireSuccess(a.admin.SyncTenant(a.ctx, name))
		require.NoError(t, a.checkEveryTxid())
		a.requireRowCount(a.admin, 5)
	})
}

func TestInitialCopyResumesAfterARestartOfItsNode(t *testing.T) {
	runScenario(t, func(f *fixture) {
		a := newScriptedAgent(f)
		image := a.changeFile(insertManyRows)
		a.register()
		first := a.state.Session
		copiedCount := a.stageDifferences(image[:1000*followedPageSize])
		status := f.waitForStatus()
		require.Equal(t, adminapi.SourceCopying, status.Source.State)
		require.Equal(t, int64(copiedCount*followedPageSize), status.Source.CopiedBytes)
		require.False(t, status.Protected)
		incomplete := describeImage(image, 0)
		incomplete.IsStaged, incomplete.IsResync = true, true
		f.requireCode(failure.SourceDiverged, getCallError(f.admin.SendBatch(f.ctx, a.newBatch(incomplete))))

		f.killNode(f.FindMachine(first.Node))()
		f.requireCode(failure.NotFound, f.admin.StagePages(f.ctx, sourceapi.StagedPages{Session: first}))
		a.register()
		f.requireCode(failure.SourceFenced, f.admin.StagePages(f.ctx, sourceapi.StagedPages{Session: first}))
		require.Equal(t, len(image)/followedPageSize-copiedCount, a.stageDifferences(image))
		a.resync(0)
		f.id = a.state.Session.Tenant
		require.NoError(t, f.checkTxids(0))
		require.Empty(t, f.FindMachine(first.Node).ListFiles("source-copies"))
	})
}

func TestHeartbeatOfManyFilesTakesOneWrite(t *testing.T) {
	runScenario(t, func(f *fixture) {
		a, heartbeat := newScriptedAgent(f), sourceapi.Heartbeat{}
		image := a.readFile()
		for index := range 20 {
			var err error
			a.state, err = f.admin.RegisterSource(f.ctx, fmt.Sprint("file-", index), a.registration)
			require.NoError(t, err)
			a.resync(0)
			heartbeat.Files = append(heartbeat.Files, sourceapi.FileReport{Session: a.state.Session, Base: sourceapi.GetBase(a.state.Position)})
		}
		require.Equal(t, image, a.image)
		var recordWriteCount, tenantWriteCount atomic.Int64
		sendHeartbeats := func(count int) (watermark chain.Time) {
			for range count {
				watermark = chain.Now()
				for index := range heartbeat.Files {
					heartbeat.Files[index].Watermark = watermark
				}
				reply, err := f.admin.SendHeartbeat(f.ctx, heartbeat)
				require.NoError(t, err)
				require.Empty(t, reply.Files)
				time.Sleep(sourceapi.HeartbeatInterval)
			}
			return watermark
		}
		sendHeartbeats(40)
		f.hook.Store(new(storeHook(func(_ *cluster.Machine, method, key string) {
			if method == "PUT" && layout.Watermarks.Matches(key) {
				recordWriteCount.Add(1)
			} else if method == "PUT" && strings.HasPrefix(key, "tenants/") {
				tenantWriteCount.Add(1)
			}
		})))
		watermark := sendHeartbeats(5)
		require.Equal(t, int64(5), recordWriteCount.Load())
		require.Zero(t, tenantWriteCount.Load())
		for _, file := range heartbeat.Files {
			status, err := f.admin.GetStatus(f.ctx, file.Session.Name)
			require.NoError(t, err)
			require.False(t, status.BackupTime.Before(watermark.AsTime().Add(-5*time.Second)))
		}
	})
}

func TestAgentTokenOnlyCreatesAndFeedsItsTenants(t *testing.T) {
	runScenario(t, func(f *fixture) {
		a := newScriptedAgent(f)
		token, err := f.admin.CreateAgentToken(f.ctx, adminapi.AgentTokenRequest{NamePrefix: "sh"})
		require.NoError(t, err)
		a.caller = f.NewClient(f.Machines[1], token.Token)
		a.register()
		a.resync(0)
		f.id = a.state.Session.Tenant
		f.moveTenant(f.owner)
		a.captureRow()
		a.deliverSpool()
		a.closeTime()

		for _, err := range []error{
			getCallError(a.caller.ExecuteSQL(f.ctx, name, "SELECT 1")), getCallError(a.caller.GetStatus(f.ctx, name)),
			getCallError(a.caller.DeleteTenant(f.ctx, name)), getCallError(a.caller.CutOverTenant(f.ctx, name, adminapi.CutoverRequest{})),
		} {
			f.requireCode(failure.Forbidden, err)
		}
		f.requireSuccess(f.admin.CreateTenant(f.ctx, "shed", adminapi.CreateRequest{}))
		f.requireCode(failure.TenantExists, getCallError(a.caller.RegisterSource(f.ctx, "shed", a.registration)))
		f.requireSuccess(f.admin.DeleteTenant(f.ctx, "shed"))
		f.requireCode(failure.TenantExists, getCallError(a.caller.RegisterSource(f.ctx, "shed", a.registration)))
		f.requireCode(failure.Forbidden, getCallError(a.caller.RegisterSource(f.ctx, "other", a.registration)))
		foreign := sourceapi.Heartbeat{Files: []sourceapi.FileReport{{Session: sourceapi.Session{Name: applicationName}}}}
		f.requireCode(failure.Forbidden, getCallError(a.caller.SendHeartbeat(f.ctx, foreign)))
		otherHost := a.registration
		otherHost.Host = "server18"
		f.requireCode(failure.Conflict, getCallError(a.caller.RegisterSource(f.ctx, name, otherHost)))

		list, err := f.admin.ListAgentTokens(f.ctx)
		require.NoError(t, err)
		require.Len(t, list.Tokens, 1)
		require.Equal(t, []string{token.ID, "sh"}, []string{list.Tokens[0].ID, list.Tokens[0].NamePrefix})

		var unblocks []func()
		for _, machine := range f.Machines {
			unblocks = append(unblocks, machine.BlockStore())
		}
		time.Sleep(20 * time.Second)
		a.captureRow()
		a.deliverSpool()
		for _, unblock := range unblocks {
			unblock()
		}
		a.closeTime()

		f.requireSuccess(f.admin.RevokeAgentTokens(f.ctx, adminapi.RevokeRequest{ID: token.ID}))
		for _, machine := range f.Machines {
			f.requireCode(failure.Unauthorized, getCallError(f.NewClient(machine, token.Token).SendBatch(f.ctx, a.newBatch())))
		}
	})
}
