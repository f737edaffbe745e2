package mirror_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/backup/mirror"
	"bilberry.dev/bilberry/internal/store/objectstore/memstore"
	"bilberry.dev/bilberry/internal/tools/devcluster"
)

func TestEachForkOfAChainIsMirroredRightAfterItsSource(t *testing.T) {
	const depth = 16
	f := startFixture(t, devcluster.Options{NodeCount: 1})
	f.createTenant("level-0")
	for level := 1; level <= depth; level++ {
		f.forkTenant(fmt.Sprint("level-", level-1), fmt.Sprint("level-", level), "1h")
	}
	require.NoError(t, f.Nodes[0].Stop())
	original := readImage(t, f.openSource())
	for _, shardCount := range []uint32{1, 4} {
		runInMemory(t, fmt.Sprint(shardCount, " shards"), func(t *testing.T) {
			source, target := original.load(t), memstore.New()
			for index := range shardCount {
				startFollower(t, source, target, mirror.Options{Shard: mirror.Shard{Index: index, Count: shardCount}})
			}
			time.Sleep(15 * time.Second)
			f.requireEveryState(t, target)
		})
	}
}
