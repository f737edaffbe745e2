package node

import (
	"cmp"
	"context"
	"errors"
	"strings"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/store/clusterrecord"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// secondCopySuffix ends the key of the write that commits a change of a register.
const secondCopySuffix = ".1"

// guardedStore refuses the writes of a node that must not use its bucket. A frozen bucket still takes the seals.
type guardedStore struct {
	*objectstore.Client
	record *recordWatch
	// confirmBucket is checkAnchor, which concurrent callers share.
	confirmBucket func(context.Context) error
}

func (n *node) newGuardedStore(store *objectstore.Client) *guardedStore {
	return &guardedStore{Client: store, record: n.record, confirmBucket: objectstore.GuardWrites(store, n.checkAnchor).CheckWritable}
}

// checkAnchor runs checkClusterRecord unless store_url leads to the accepted anchor. The result is then in getRefusal.
func (n *node) checkAnchor(ctx context.Context) error {
	if !n.storeGate.isOpen() {
		return nil // Each attempt to join checks the record.
	}
	anchor, err := n.store.Head(ctx, clusterrecord.GetAnchorKeys()[0])
	if err == nil && anchor.LastModified.Unix() == n.binding.clusterRecord.Load().Anchors[0] {
		return nil
	}
	if err := n.checkClusterRecord(ctx); err != nil && !errors.As(err, new(*refusal)) {
		return failure.Errorf(failure.Unavailable, "confirm that store_url leads to the cluster's bucket: %s", err.Error())
	}
	return nil
}

func (s *guardedStore) checkWritable() error {
	if refused := s.record.refusal.Load(); refused != nil && refused.state != clusterrecord.StateFrozen {
		return failure.Errorf(failure.Unavailable, "%s", refused.Error())
	}
	return nil
}

// Put commits a change of a register only if the node's own bucket has its first copy. A copy of the bucket has the
// same ETags, so conditions do not show that store_url was redirected. Replies and the release of logs follow such a commit.
func (s *guardedStore) Put(ctx context.Context, key string, data []byte, options objectstore.PutOptions) (string, error) {
	if err := s.checkWritable(); err != nil {
		return "", err
	}
	if !strings.HasSuffix(key, secondCopySuffix) {
		return s.Client.Put(ctx, key, data, options)
	}
	waitForPut := parallel.Start(func() (string, error) { return s.Client.Put(ctx, key, data, options) })
	confirmErr := s.confirmBucket(ctx)
	etag, err := waitForPut()
	return etag, cmp.Or(s.checkWritable(), confirmErr, err)
}

func (s *guardedStore) Delete(ctx context.Context, keys ...string) error {
	if err := s.checkWritable(); err != nil {
		return err
	}
	return s.Client.Delete(ctx, keys...)
}
