package backup

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/store/objectstore"
)

// returnCase describes a fork whose root loses the objects in directory, and then gets them back.
type returnCase struct {
	directory                                                  string
	isRootVerified, isRootExpired, isRootDeleted, isForkOfFork bool
	forkSnapshotCount                                          int
}

func TestForkEndsItsLossOnceTheObjectsOfItsSourceReturn(t *testing.T) {
	for _, testCase := range []returnCase{
		{directory: "segments/"},
		{directory: "segments/", isRootVerified: true, forkSnapshotCount: 10},
		{directory: "segments/", isForkOfFork: true},
		{directory: "segments/", isForkOfFork: true, isRootVerified: true},
		{directory: "segments/", isRootExpired: true},
		{directory: "manifest-archives/"},
		{directory: "manifest-archives/", isRootVerified: true, forkSnapshotCount: 10},
		{directory: "manifest-archives/", isForkOfFork: true},
		{directory: "manifest-archives/", isRootExpired: true},
		{directory: "manifest-archives/", isRootExpired: true, isRootVerified: true},
		{directory: "manifest-archives/", isRootExpired: true, isRootDeleted: true},
	} {
		t.Run(fmt.Sprintf("%+v", testCase), func(t *testing.T) {
			runNode(t, withoutVerification, func(_ *testing.T, n *node) { n.checkForkAfterReturn(testCase) })
		})
	}
}

func (n *node) checkForkAfterReturn(testCase returnCase) {
	countLostRanges := func(d *database) int {
		report, err := d.tenant.Verify(n.ctx)
		require.NoError(n.t, err)
		return len(report.Lost)
	}
	n.forkLifetime = 10 * day
	root := n.createDatabase()
	for range 10 {
		n.writeSegments(root, 1, 3)
		require.NoError(n.t, root.tenant.Snapshot(n.ctx))
	}
	advanceClock(3 * time.Hour)
	n.deleteCompactedPacks()
	fork := n.requireFork(root, 2)
	n.writeSegments(fork, 1, 2)
	forks := []*database{fork}
	if testCase.isForkOfFork {
		fork = n.requireFork(fork, 2)
		n.writeSegments(fork, 1, 2)
		forks = append(forks, fork)
	}
	contents := map[string][]byte{}
	for _, key := range n.listKeys(root.id.KeyPrefix() + testCase.directory) {
		object, err := n.store.Get(n.ctx, key)
		require.NoError(n.t, err)
		contents[key] = object.Data
		require.NoError(n.t, n.store.Delete(n.ctx, key))
	}
	require.Positive(n.t, countLostRanges(root))
	for _, fork := range forks {
		require.NoError(n.t, fork.tenant.HandleSourceDamage(n.ctx))
		require.Positive(n.t, countLostRanges(fork))
	}
	if testCase.isRootDeleted {
		require.NoError(n.t, root.tenant.Update(n.ctx, markDeleted))
	}
	if testCase.isRootExpired {
		require.NoError(n.t, root.tenant.SetRetention(n.ctx, time.Hour))
	}
	for range testCase.forkSnapshotCount {
		n.writeSegments(fork, 1, 1)
		require.NoError(n.t, fork.tenant.Snapshot(n.ctx))
	}
	advanceClock(3 * time.Hour)

	for key, data := range contents {
		_, err := n.store.Put(n.ctx, key, data, objectstore.PutOptions{})
		require.NoError(n.t, err)
	}
	if testCase.isRootVerified {
		require.Zero(n.t, countLostRanges(root))
	}
	require.Zero(n.t, countLostRanges(fork))
	advanceClock(6 * time.Hour)
	n.requireExactHistory(fork)
	require.Equal(n.t, testCase.isRootExpired, len(root.tenant.Manifest().Archives) == 0)
	require.Equal(n.t, testCase.isRootDeleted, root.tenant.Manifest().IsTombstone())
}
