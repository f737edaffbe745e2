package replication

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/vfs/memfs"
)

func TestAcknowledgementNeedsAnFsyncOfTheOwnerThatStartedAfterTheAppend(t *testing.T) {
	t.Parallel()
	var isDelayed atomic.Bool
	var startedCount atomic.Int64
	completions := make(chan struct{})
	defer close(completions)
	c := newCluster(t, 2, 1)
	c.nodes[0].stopService()
	c.nodes[0].options.FS = memfs.NewDisk(0).NewProcess(func(call memfs.Call) error {
		if isDelayed.Load() && call.Operation == memfs.Sync && strings.HasSuffix(call.Path, "0.log") {
			startedCount.Add(1)
			<-completions
		}
		return nil
	})
	c.nodes[0].startService()
	c.openEpoch()
	c.commitEntries(1)

	isDelayed.Store(true)
	_, end := c.appendEntry()
	for syncCount := int64(1); syncCount <= 2; syncCount++ {
		c.waitUntil("the owner's fsync and the member's", func() bool {
			return startedCount.Load() == syncCount && c.leader.CopyOffsets()["n1"] >= end
		})
		require.Less(t, c.leader.DurableOffset(), end)
		_, nextEnd := c.appendEntry()
		completions <- struct{}{}
		require.NoError(t, c.leader.WaitDurable(c.newTimeout(time.Minute), end))
		end = nextEnd
	}
}
