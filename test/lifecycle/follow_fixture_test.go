package lifecycle_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/sourceapi"
	"bilberry.dev/bilberry/internal/format/patch"
	"bilberry.dev/bilberry/internal/server/client"
)

const (
	// applicationName is a hosted tenant, whose exports stand for the states of a followed file.
	applicationName  = "application"
	followedPageSize = 4096
)

// scriptedAgent makes the calls of an agent one at a time, so that a test decides their order and their times.
type scriptedAgent struct {
	*fixture
	// caller has the agent's token.
	caller       *client.Client
	registration sourceapi.Registration
	state        sourceapi.State
	// image is the last captured state of the file, and spool has the transactions that are not delivered.
	image []byte
	spool []sourceapi.Transaction
}

func runWithAgent(t *testing.T, runSteps func(*scriptedAgent)) {
	runScenario(t, func(f *fixture) {
		a := newScriptedAgent(f)
		a.register()
		a.resync(0)
		f.id = a.state.Session.Tenant
		f.moveTenant(f.owner)
		runSteps(a)
	})
}

func newScriptedAgent(f *fixture) *scriptedAgent {
	f.requireSuccess(f.admin.CreateTenant(f.ctx, applicationName, adminapi.CreateRequest{}))
	f.requireSuccess(f.admin.MoveTenant(f.ctx, applicationName, f.Machines[len(f.Machines)-1].ID))
	a := &scriptedAgent{fixture: f, caller: f.admin, registration: sourceapi.Registration{
		Agent: "first", Host: "server17", Path: "/srv/shop.db", PageSize: followedPageSize,
	}}
	a.changeFile("CREATE TABLE items(payload)")
	return a
}

// changeFile commits sql without a capture, and returns the file afterwards.
func (a *scriptedAgent) changeFile(sql string) []byte {
	a.requireSuccess(a.admin.ExecuteSQL(a.ctx, applicationName, sql))
	return a.readFile()
}

func (a *scriptedAgent) readFile() []byte {
	var content bytes.Buffer
	a.requireSuccess(a.admin.ExportTenant(a.ctx, applicationName, &content))
	return content.Bytes()
}

func (a *scriptedAgent) register() {
	a.t.Helper()
	var err error
	a.state, err = a.caller.RegisterSource(a.ctx, name, a.registration)
	require.NoError(a.t, err)
}

func describeImage(image []byte, notBefore chain.Time) sourceapi.Transaction {
	return sourceapi.Transaction{
		PageCount: uint32(len(image) / followedPageSize), Checksum: chain.SumPages(1, image, followedPageSize),
		NotBefore: notBefore, NotAfter: chain.Now(),
	}
}

// capture commits sql, and spools that commit. It returns a time at which the file had the new state.
func (a *scriptedAgent) capture(sql string) chain.Time {
	image := a.changeFile(sql)
	transaction := describeImage(image, chain.Now()-1)
	for offset := 0; offset < len(image); offset += followedPageSize {
		var previous []byte
		if offset < len(a.image) {
			previous = a.image[offset:][:followedPageSize]
		}
		if page := image[offset:][:followedPageSize]; !bytes.Equal(page, previous) {
			data := new(patch.Encoder).Encode(nil, previous, page)
			transaction.Pages = append(transaction.Pages, chain.PagePatch{Page: uint32(offset/followedPageSize) + 1, Data: data})
		}
	}
	a.image, a.spool = image, append(a.spool, transaction)
	return sleepAround()
}

// sleepAround returns a time that is a second away from the previous step and the next one.
func sleepAround() chain.Time {
	time.Sleep(time.Second)
	defer time.Sleep(time.Second)
	return chain.Now()
}

func (a *scriptedAgent) captureRow() chain.Time {
	return a.capture("INSERT INTO items VALUES (randomblob(3000))")
}

func (a *scriptedAgent) newBatch(transactions ...sourceapi.Transaction) sourceapi.Batch {
	return sourceapi.Batch{Session: a.state.Session, Base: sourceapi.GetBase(a.state.Position), Transactions: transactions}
}

// sendBatch repeats the call through changes of the owner.
func (a *scriptedAgent) sendBatch(transactions ...sourceapi.Transaction) {
	a.t.Helper()
	batch := a.newBatch(transactions...)
	a.waitUntil(func() (err error) {
		a.state, err = a.caller.SendBatch(a.ctx, batch)
		require.Contains(a.t, []failure.Code{"", failure.Unavailable, failure.OutcomeUnknown}, failure.CodeOf(err), "error: %v", err)
		return err
	})
	for index, transaction := range transactions {
		a.checksums[a.state.Position.Txid-chain.Txid(len(transactions)-1-index)] = transaction.Checksum
	}
}

func (a *scriptedAgent) deliverSpool() {
	a.t.Helper()
	a.sendBatch(a.spool...)
	a.spool = nil
}

// stageDifferences stages the pages of image that the cluster lacks, and returns their number.
func (a *scriptedAgent) stageDifferences(image []byte) (pageCount int) {
	base := sourceapi.GetBase(a.state.Position)
	hashes, err := a.caller.ReadPageHashes(a.ctx, sourceapi.HashRequest{Session: a.state.Session, Base: base, FirstPage: 1, PageCount: 1 << 20})
	require.NoError(a.t, err)
	staged := sourceapi.StagedPages{Session: a.state.Session, Base: base}
	for index := range len(image) / followedPageSize {
		page := image[index*followedPageSize:][:followedPageSize]
		if index >= len(hashes) || hashes[index] != chain.HashPage(uint32(index+1), page) {
			staged.Pages = append(staged.Pages, chain.PagePatch{Page: uint32(index + 1), Data: new(patch.Encoder).Encode(nil, nil, page)})
		}
		if len(staged.Pages) == 256 || (index+1)*followedPageSize == len(image) {
			require.NoError(a.t, a.caller.StagePages(a.ctx, staged))
			pageCount, staged.Pages = pageCount+len(staged.Pages), nil
		}
	}
	return pageCount
}

// resync delivers the file's state, of which the agent knows nothing since capturedThrough.
func (a *scriptedAgent) resync(capturedThrough chain.Time) {
	a.t.Helper()
	a.image, a.spool = a.readFile(), nil
	a.stageDifferences(a.image)
	transaction := describeImage(a.image, capturedThrough)
	transaction.IsStaged, transaction.IsResync = true, true
	a.sendBatch(transaction)
}

func (a *scriptedAgent) sendReport(report sourceapi.FileReport) sourceapi.FileReply {
	a.t.Helper()
	report.Session, report.Base = a.state.Session, sourceapi.GetBase(a.state.Position)
	reply, err := a.caller.SendHeartbeat(a.ctx, sourceapi.Heartbeat{Files: []sourceapi.FileReport{report}})
	require.NoError(a.t, err)
	return append(reply.Files, sourceapi.FileReply{})[0]
}

// closeTime sends a watermark, and returns it once the status shows it.
func (a *scriptedAgent) closeTime() chain.Time {
	a.t.Helper()
	watermark := chain.Now()
	a.waitUntil(func() error {
		a.sendReport(sourceapi.FileReport{Watermark: watermark})
		if backupTime := chain.TimeOf(a.waitForStatus().BackupTime); backupTime != watermark {
			return failure.Errorf(failure.NotBackedUp, "backup_time is %s, expected %s", backupTime, watermark)
		}
		return nil
	})
	return watermark
}

// resolveTime asks the owner, and then a reader of the store alone. Both must agree.
func (a *scriptedAgent) resolveTime(instant chain.Time) (chain.Txid, error) {
	a.t.Helper()
	a.waitForStatus()
	receipt, err := a.admin.ResolvePoint(a.ctx, name, chain.AtTime(instant))
	position, storeErr := a.resolveTimeInStore(instant)
	require.Equal(a.t, failure.CodeOf(err), failure.CodeOf(storeErr), "owner: %v; store: %v", err, storeErr)
	if err == nil {
		require.Equal(a.t, receipt, adminapi.NewReceipt(position))
	}
	return receipt.Txid, err
}

func (a *scriptedAgent) resolveTimeInStore(instant chain.Time) (chain.Position, error) {
	reader, err := restore.Open(a.ctx, a.CloneStore(), a.id)
	require.NoError(a.t, err)
	reader.UseClocks(restore.Clocks{Local: chain.Now, Store: chain.Now})
	return reader.Resolve(a.ctx, chain.AtTime(instant))
}

func (a *scriptedAgent) requireTime(instant chain.Time, expected chain.Txid) {
	a.t.Helper()
	txid, err := a.resolveTime(instant)
	require.NoError(a.t, err)
	require.Equal(a.t, expected, txid)
}

// requireRefusedTime also compares the txids on both sides of a period, if it gets them.
func (a *scriptedAgent) requireRefusedTime(instant chain.Time, expected failure.Code, expectedTxids ...chain.Txid) {
	a.t.Helper()
	_, err := a.resolveTime(instant)
	a.requireCode(expected, err)
	if refusal := failure.From(err); len(expectedTxids) > 0 {
		require.Equal(a.t, expectedTxids, []chain.Txid{*refusal.FromTxid, *refusal.ToTxid})
	}
}
