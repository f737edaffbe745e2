package storemove

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/control/cluster"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/stopmarker"
)

const (
	stopPollInterval = 250 * time.Millisecond
	readConcurrency  = 64
)

// streamEnd is the last epoch of a node's newest stream, or zero if the node has none.
type streamEnd struct{ number, epoch uint64 }

// waitForStoppedNodes returns once neither recordedNodes nor any listed node can acknowledge a change of the bucket.
func waitForStoppedNodes(
	ctx context.Context, store objectstore.Store, recordedNodes []string, timeout time.Duration,
) (map[string]streamEnd, error) {
	listedNodes, err := cluster.ListNodeIDs(ctx, store)
	if err != nil {
		return nil, err
	}
	pendingNodes := slices.Compact(slices.Sorted(slices.Values(slices.Concat(recordedNodes, listedNodes))))
	ends := map[string]streamEnd{}
	for deadline := time.Now().Add(timeout); ; {
		var mutex sync.Mutex
		obstacles := map[string]string{}
		var group errgroup.Group
		group.SetLimit(readConcurrency)
		for _, node := range pendingNodes {
			group.Go(func() error {
				end, obstacle, err := findStreamEnd(ctx, store, node)
				mutex.Lock()
				defer mutex.Unlock()
				if ends[node] = end; obstacle != "" {
					obstacles[node] = obstacle
				}
				return err
			})
		}
		if err := group.Wait(); err != nil || len(obstacles) == 0 {
			return ends, err
		}
		pendingNodes = slices.Sorted(maps.Keys(obstacles))
		if time.Now().After(deadline) {
			return nil, failure.Errorf(failure.Conflict, "after %s, %s. Start those nodes, or wait until they have failed over, and repeat the command",
				timeout, strings.Join(slices.Sorted(maps.Values(obstacles)), "; "))
		}
		if !contextutil.Sleep(ctx, stopPollInterval) {
			return nil, ctx.Err()
		}
	}
}

// findStreamEnd returns an obstacle unless the newest stream of node is sealed and the node has stopped.
// A seal by its replicas is not enough, because that does not fence the node's writes of manifests.
func findStreamEnd(ctx context.Context, store objectstore.Store, node string) (_ streamEnd, obstacle string, _ error) {
	record, err := cluster.ReadOrRebuildRecord(ctx, store, node)
	if failure.CodeOf(err) == failure.NotFound {
		return streamEnd{}, "", nil
	} else if err != nil {
		return streamEnd{}, "", err
	}
	id := record.Stream()
	index, err := stream.ReadRepairedIndex(ctx, store, id)
	end := streamEnd{number: id.Number, epoch: index.Epoch}
	switch {
	case errors.Is(err, objectstore.ErrNotFound) && record.CreatedStreamNumber < id.Number:
		return streamEnd{}, "", nil
	case err != nil:
		return end, "", fmt.Errorf("read the index of stream %s: %w", id, err)
	case !index.IsSealed(index.Epoch):
		return end, fmt.Sprintf("node %s has not sealed its stream", node), nil
	case index.State == pack.StateAbandoned || record.Removed:
		return end, "", nil
	}
	marker, err := stopmarker.Read(ctx, store, node)
	if failure.IsDamage(err) || err == nil && (streamEnd{marker.Number, marker.Epoch}) != end {
		return end, fmt.Sprintf("node %s has not confirmed its stop", node), nil
	}
	return end, "", err
}
