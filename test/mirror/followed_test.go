package mirror_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/backup/mirror"
	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/sourceapi"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/patch"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/tools/devcluster"
)

// followedFile is a database of one page, whose commits count up its user_version, and the calls of its agent.
type followedFile struct {
	*fixture
	token string
	page  []byte
	state sourceapi.State
}

func (f *fixture) followFile() *followedFile {
	path := filepath.Join(f.t.TempDir(), "shop.db")
	require.NoError(f.t, engine.CreateFile(vfs.OS, path, 4096, 0))
	page, err := os.ReadFile(path)
	require.NoError(f.t, err)
	token, err := f.admin.CreateAgentToken(f.t.Context(), adminapi.AgentTokenRequest{})
	require.NoError(f.t, err)
	file := &followedFile{fixture: f, token: token.Token, page: page}
	file.register()
	file.commitPage(true)
	return file
}

func (f *followedFile) connect() *client.Client {
	return client.New(f.Nodes[0].URL, f.token, client.Options{})
}

func (f *followedFile) register() {
	f.waitUntil(func() (err error) {
		f.state, err = f.connect().RegisterSource(f.t.Context(), "shop", sourceapi.Registration{
			Agent: "agent", Host: "server", Path: "/shop.db", PageSize: len(f.page), Tenant: f.state.Session.Tenant,
		})
		return err
	})
}

func (f *followedFile) commitPage(isResync bool) {
	const userVersionOffset = 60
	binary.BigEndian.PutUint32(f.page[userVersionOffset:], binary.BigEndian.Uint32(f.page[userVersionOffset:])+1)
	transaction := sourceapi.Transaction{
		PageCount: 1, Checksum: chain.HashPage(1, f.page), NotAfter: chain.Now(), IsResync: isResync,
		Pages: []chain.PagePatch{{Page: 1, Data: new(patch.Encoder).Encode(nil, nil, f.page)}},
	}
	if !isResync {
		transaction.NotBefore = transaction.NotAfter
	}
	var err error
	f.state, err = f.connect().SendBatch(f.t.Context(), sourceapi.Batch{
		Session: f.state.Session, Base: sourceapi.GetBase(f.state.Position), Transactions: []sourceapi.Transaction{transaction},
	})
	require.NoError(f.t, err)
}

// closeTime returns a watermark that the store has.
func (f *followedFile) closeTime() chain.Time {
	report := sourceapi.FileReport{Session: f.state.Session, Base: sourceapi.GetBase(f.state.Position), Watermark: chain.Now()}
	f.waitUntil(func() error {
		f.requireSuccess(f.connect().SendHeartbeat(f.t.Context(), sourceapi.Heartbeat{Files: []sourceapi.FileReport{report}}))
		status, err := f.admin.SyncTenant(f.t.Context(), "shop")
		if err == nil && chain.TimeOf(status.BackupTime) != report.Watermark {
			return fmt.Errorf("backup_time is %s, expected %s", status.BackupTime, report.Watermark)
		}
		return err
	})
	return report.Watermark
}

func TestFollowedTenantKeepsItsTimesAndItsAgentThroughARecovery(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	file := f.followFile()
	missed := chain.Now()
	file.commitPage(true)
	file.commitPage(false)
	watermark, unconfirmed := file.closeTime(), chain.Now()
	f.requireSuccess(f.admin.SyncTenant(t.Context(), "shop"))
	f.mirrorOnce()
	requireTimes := func() {
		restored, err := f.restoreFrom(f.target, "shop", selectTime(watermark.AsTime())...)
		require.NoError(t, err)
		require.Equal(t, chain.Txid(2), restored.Txid)
		_, err = f.restoreFrom(f.target, "shop", selectTime(missed.AsTime())...)
		requireCode(t, failure.NotCaptured, err)
		_, err = f.restoreFrom(f.target, "shop", selectTime(unconfirmed.AsTime())...)
		require.Contains(t, []failure.Code{failure.NotBackedUp, failure.ObjectMissing}, failure.CodeOf(err), "error: %v", err)
	}
	requireTimes()

	f.destroyCluster()
	report := findTenant(f.recoverTarget(), file.state.Session.Tenant)
	require.False(t, report.CompleteThrough.After(watermark.AsTime()))
	f.startRecoveredCluster(1, nil)
	file.register()
	require.Equal(t, report.ContinuedTxid, file.state.Position.Txid)
	file.commitPage(true)
	receipt, err := f.admin.ResolvePoint(t.Context(), "shop", chain.AtTime(file.closeTime()))
	require.NoError(t, err)
	require.Equal(t, file.state.Position.Checksum, receipt.Checksum)
	requireTimes()
}

func TestRecoveredCopyWithAnOlderManifestResolvesNoUncapturedTime(t *testing.T) {
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	file := f.followFile()
	f.copyObjects(f.listSourceKeys())
	missed := chain.Now()
	file.commitPage(true)
	f.requireSuccess(f.admin.SyncTenant(t.Context(), "shop"))
	f.copyObjects(slices.DeleteFunc(f.listSourceKeys(), func(key string) bool { return !strings.HasPrefix(key, "streams/") }))
	f.destroyCluster()
	require.Equal(t, chain.Txid(1), findTenant(f.recoverTarget(), file.state.Session.Tenant).LastTxid)
	_, err := f.restoreFrom(f.target, "shop", selectTime(missed.AsTime())...)
	requireCode(t, failure.TimestampUncertain, err)
}

// A mirrored commit would otherwise prove that its predecessor was the file's state throughout the period before it.
func TestNoCommitThatFollowsAnUncapturedPeriodIsMirroredBeforeIt(t *testing.T) {
	for _, isDuringFirstCopy := range []bool{false, true} {
		t.Run(fmt.Sprint("isDuringFirstCopy=", isDuringFirstCopy), func(t *testing.T) {
			f := startFixture(t, devcluster.Options{NodeCount: 1})
			file, target := f.followFile(), f.openTarget()
			id, missed := file.state.Session.Tenant, chain.Now()
			var isCopying, isRefused atomic.Bool
			checkTarget := func(ctx context.Context) {
				if reader, err := restore.Open(ctx, target, id); err == nil {
					position, err := reader.Resolve(ctx, chain.AtTime(missed))
					assert.Error(t, err, "the uncaptured time selects txid %d", position.Txid)
					isRefused.CompareAndSwap(false, failure.CodeOf(err) == failure.NotCaptured)
				}
			}
			copyMayEnd := make(chan struct{})
			startFollower(t, f.openSource(), observedStore{target, func(ctx context.Context, key string) error {
				if layout.Snapshot.Matches(key) && isDuringFirstCopy {
					isCopying.Store(true)
					contextutil.WaitForEvent(ctx, copyMayEnd)
				}
				checkTarget(ctx)
				return nil
			}}, mirror.Options{})
			if isDuringFirstCopy {
				require.Eventually(t, isCopying.Load, waitTimeout, 50*time.Millisecond)
			} else {
				f.waitUntilMirrored("shop", func(*manifest.Manifest) bool { return true })
			}

			file.commitPage(true)
			original, err := catalog.ReadManifest(t.Context(), f.openSource(), id)
			require.NoError(t, err)
			f.waitUntil(func() error {
				index, err := catalog.ReadMirrorIndex(t.Context(), target, original.Manifest.Owner.Stream)
				if err == nil && (index.Tenants[id] == nil || !index.Tenants[id].HasReached(1, 1, 0)) {
					return fmt.Errorf("the index of %s lacks txid 1", original.Manifest.Owner.Stream)
				}
				return err
			})
			close(copyMayEnd)
			require.Eventually(t, func() bool {
				checkTarget(t.Context())
				return isRefused.Load()
			}, waitTimeout, 50*time.Millisecond)
		})
	}
}
