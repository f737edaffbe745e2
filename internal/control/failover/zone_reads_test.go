package failover

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/control/peer"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/testsupport/clustertest"
)

// countReads has one of nodeCount nodes wait for 30 s for failedCount silent ones, and counts its reads of their records and indexes.
func countReads(t *testing.T, nodeCount, failedCount int) (recordReadCount, indexReadCount int64) {
	fleet := clustertest.NewFleet()
	survivor := fleet.JoinNode(t)
	for index := range nodeCount - 1 {
		node := fmt.Sprint("other-", index)
		survivor.CacheRecord(cluster.Record{Address: peer.Address{Node: node, URL: "http://" + node}, StreamNumber: 1})
	}
	fleet.IsPoweredOff.Store(true)
	var recordReads, indexReads atomic.Int64
	fleet.Store.SetHook(func(_ context.Context, request memstore.Request, apply func() error) error {
		if strings.HasPrefix(request.Key, "nodes/other-") {
			recordReads.Add(1)
		} else if strings.HasPrefix(request.Key, "streams/other-") {
			indexReads.Add(1)
		}
		return apply()
	})
	reassigner := NewReassigner(fleet.Store, survivor, nil)
	for range 150 {
		for index := range failedCount {
			survivor.StartSharedProbe(fmt.Sprint("other-", index))
			reassigner.FindClaimer(fmt.Sprint("other-", index), chain.TenantID{1})
		}
		time.Sleep(200 * time.Millisecond)
	}
	time.Sleep(time.Minute)
	return recordReads.Load(), indexReads.Load()
}

func TestReadsOfASurvivorDoNotGrowWithTheFailedNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recordReadCount, indexReadCount := countReads(t, 400, 133)
		assert.Less(t, recordReadCount, int64(50))
		assert.Less(t, indexReadCount, int64(50))

		recordReadCount, indexReadCount = countReads(t, 12, 4)
		assert.GreaterOrEqual(t, recordReadCount, int64(4*4), "a small cluster reads both copies of each record every 10 s")
		assert.GreaterOrEqual(t, indexReadCount, int64(4*4))
	})
}
