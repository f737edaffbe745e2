package cluster_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/client"
)

// load writes to tenants through random nodes and records every reply.
type load struct {
	f       *fixture
	clients []*client.Client
	cancel  context.CancelFunc
	writers sync.WaitGroup

	mutex   sync.Mutex
	tenants map[string]*tenantRecord
}

type tenantRecord struct {
	acknowledged map[chain.Txid]int64 // row id by txid
	refused      []int64
	unknownCount int
	lastTxid     chain.Txid
}

func (f *fixture) startLoad(names []string) *load {
	ctx, cancel := context.WithCancel(f.t.Context())
	l := &load{f: f, cancel: cancel, tenants: map[string]*tenantRecord{}}
	f.t.Cleanup(l.writers.Wait)
	for _, node := range f.Nodes {
		l.clients = append(l.clients, f.newClient(node))
	}
	for _, name := range names {
		record := &tenantRecord{acknowledged: map[chain.Txid]int64{}}
		l.tenants[name] = record
		l.writers.Go(func() { l.watchPositions(ctx, name, record) })
		for range 2 {
			l.writers.Go(func() {
				for contextutil.Sleep(ctx, 5*time.Millisecond) {
					l.writeRow(name, record)
				}
			})
		}
	}
	l.waitForWrites()
	return l
}

func (l *load) pickClient() *client.Client { return l.clients[rand.IntN(len(l.clients))] }

func (l *load) writeRow(name string, record *tenantRecord) {
	ctx, cancel := context.WithTimeout(l.f.t.Context(), 8*time.Second)
	defer cancel()
	id := rand.Int64()
	result, err := l.pickClient().ExecuteSQL(ctx, name, "INSERT INTO items VALUES (?, randomblob(200))", id)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch failure.CodeOf(err) {
	case "":
		_, reused := record.acknowledged[result.Txid]
		assert.False(l.f.t, reused, "txid %d of %s was acknowledged twice", result.Txid, name)
		record.acknowledged[result.Txid], record.lastTxid = id, max(record.lastTxid, result.Txid)
	case failure.Unavailable:
		record.refused = append(record.refused, id)
	default:
		assert.NotContains(l.f.t, err.Error(), "UNIQUE", "a write was executed twice")
		record.unknownCount++
	}
}

func (l *load) watchPositions(ctx context.Context, name string, record *tenantRecord) {
	var backupTxid chain.Txid
	for contextutil.Sleep(ctx, 20*time.Millisecond) {
		acknowledgedTxid := l.getLastTxid(record)
		if status, err := l.pickClient().GetStatus(ctx, name); err == nil {
			assert.GreaterOrEqual(l.f.t, status.CommitTxid, acknowledgedTxid)
			assert.GreaterOrEqual(l.f.t, status.BackupTxid, backupTxid)
			backupTxid = status.BackupTxid
		}
	}
}

func (l *load) getLastTxid(record *tenantRecord) chain.Txid {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return record.lastTxid
}

// waitForWrites returns once every tenant has acknowledged several more writes.
func (l *load) waitForWrites() {
	l.f.t.Helper()
	targets := map[string]chain.Txid{}
	for name, record := range l.tenants {
		targets[name] = l.getLastTxid(record) + 5
	}
	for name, record := range l.tenants {
		l.f.waitUntil(func() error {
			if txid := l.getLastTxid(record); txid < targets[name] {
				return fmt.Errorf("%s is at txid %d, expected %d", name, txid, targets[name])
			}
			return nil
		})
	}
}

// finish stops the load and checks each tenant's rows and backup against the replies.
func (l *load) finish() {
	l.waitForWrites()
	l.cancel()
	l.writers.Wait()
	for name, record := range l.tenants {
		l.f.waitForStatus(name)
		present := map[any]bool{}
		for _, row := range l.f.execute(name, "SELECT id FROM items").Rows {
			present[row[0]] = true
		}
		for txid, id := range record.acknowledged {
			require.True(l.f.t, present[id], "acknowledged txid %d of %s is lost", txid, name)
		}
		for _, id := range record.refused {
			require.False(l.f.t, present[id], "a refused write of %s was applied", name)
		}
		require.LessOrEqual(l.f.t, len(present), len(record.acknowledged)+record.unknownCount)
		l.f.syncTenant(name)
		l.f.requireExactRestore(name, l.f.export(name))
	}
}
