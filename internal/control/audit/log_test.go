package audit

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/store/auditstore"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
)

// fakeNode has no log replica.
type fakeNode struct {
	directory                string
	store                    objectstore.Store
	isStoreDown, isUpgrading atomic.Bool
	isFrozen                 atomic.Bool
}

func newFakeNode(t *testing.T) *fakeNode {
	return &fakeNode{directory: t.TempDir(), store: memstore.New()}
}

func (n *fakeNode) OpenStore(context.Context) (objectstore.Store, error) {
	if n.isStoreDown.Load() {
		return nil, failure.Errorf(failure.Unavailable, "the store is down")
	}
	return n.store, nil
}

func (n *fakeNode) GetStoreRefusal() error {
	if n.isFrozen.Load() {
		return failure.Errorf(failure.Conflict, "the bucket is frozen")
	}
	return nil
}

func (n *fakeNode) MayStoreRecords() bool               { return !n.isUpgrading.Load() }
func (n *fakeNode) ListLogReplicas() []string           { return nil }
func (n *fakeNode) FindCutoff(time.Duration) chain.Time { return 0 }

// startLog runs no background task, so only Flush and Close upload.
func (n *fakeNode) startLog(replicaCount int) *Log {
	l := Start(Options{
		Kind: layout.AuditObject, Retention: time.Hour, LocalFileName: "audit.log", Node: n,
		Config: config.Config{DataDir: n.directory, LogReplicas: replicaCount},
	})
	l.tasks.Close()
	return l
}

func (n *fakeNode) listStoredActions(t *testing.T) (actions []string) {
	page, err := auditstore.ReadPage(t.Context(), auditstore.Store{Store: n.store, Kind: layout.AuditObject}, adminapi.AuditQuery{}, "", 10000)
	require.NoError(t, err)
	for _, record := range page.Records {
		actions = append(actions, record.Action)
	}
	return actions
}

var largeRecord = adminapi.AuditRecord{Details: json.RawMessage(`"` + strings.Repeat("a", MaxRecordBytes-1000) + `"`)}

func TestRecordsThatAreAppendedDuringUploadsAreAllStored(t *testing.T) {
	node := newFakeNode(t)
	l := node.startLog(0)
	var writers sync.WaitGroup
	for range 8 {
		writers.Go(func() {
			for range 25 {
				assert.NoError(t, l.AppendRecord(t.Context(), adminapi.AuditRecord{Action: "fork"}, StaffPriority))
				assert.NoError(t, l.Flush(t.Context()))
			}
		})
	}
	writers.Wait()
	require.Len(t, node.listStoredActions(t), 200)
	l.Close()
}

func TestNextStartUploadsTheIntactRecordsOfBothSpoolFiles(t *testing.T) {
	node := newFakeNode(t)
	node.isStoreDown.Store(true)
	l := node.startLog(0)
	for _, action := range []string{"sealed", "damaged", "active"} {
		require.NoError(t, l.AppendRecord(t.Context(), adminapi.AuditRecord{Action: action}, StaffPriority))
		require.Error(t, l.Flush(t.Context()))
	}
	l.Close()
	path := filepath.Join(node.directory, "audit-spool.1")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, []byte(strings.Replace(string(content), "damaged", "dama\x00ed", 1)+"\n0123 torn"), 0o600))
	node.isStoreDown.Store(false)
	l = node.startLog(0)
	require.NoError(t, l.AppendRecord(t.Context(), adminapi.AuditRecord{Action: "later"}, StaffPriority))
	l.Close()
	require.Equal(t, []string{"sealed", "active", "later"}, node.listStoredActions(t))
}

func TestFullSpoolRefusesTenantsFirstButNobodyDuringAnUpgrade(t *testing.T) {
	node := newFakeNode(t)
	l := node.startLog(0)
	defer l.Close()
	for range maxSpoolBytes / 2 / MaxRecordBytes {
		require.NoError(t, l.AppendRecord(t.Context(), largeRecord, TenantPriority))
	}
	require.Equal(t, failure.BacklogFull, failure.CodeOf(l.AppendRecord(t.Context(), largeRecord, TenantPriority)))
	require.NoError(t, l.AppendRecord(t.Context(), largeRecord, StaffPriority))
	node.isUpgrading.Store(true)
	require.NoError(t, l.AppendRecord(t.Context(), largeRecord, TenantPriority))
	require.Error(t, l.Flush(t.Context()))
	require.Empty(t, node.listStoredActions(t))
	node.isUpgrading.Store(false)
	require.NoError(t, l.Flush(t.Context()))
	require.NoError(t, l.AppendRecord(t.Context(), largeRecord, TenantPriority))
}

func TestRecordWithoutAReplicaNeedsTheStore(t *testing.T) {
	node := newFakeNode(t)
	l := node.startLog(2)
	defer l.Close()
	require.NoError(t, l.AppendRecord(t.Context(), adminapi.AuditRecord{Action: "drain"}, StaffPriority))
	require.Equal(t, []string{"drain"}, node.listStoredActions(t))
	node.isStoreDown.Store(true)
	require.Equal(t, failure.Unavailable, failure.CodeOf(l.AppendRecord(t.Context(), adminapi.AuditRecord{}, StaffPriority)))
}
