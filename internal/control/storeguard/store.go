package storeguard

import (
	"cmp"
	"context"
	"strings"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/store/clusterrecord"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// secondCopySuffix ends the key of the write that commits a change of a register.
const secondCopySuffix = ".1"

// Store refuses the writes of a node that must not use its bucket. A frozen bucket still takes the seals.
type Store struct {
	*objectstore.Client
	record    *Watch
	hasJoined func() bool
	// confirmBucket is checkAnchor, which concurrent callers share.
	confirmBucket func(context.Context) error
}

// NewStore guards the writes to client by record. hasJoined is false while each attempt to join checks the record.
func NewStore(client *objectstore.Client, record *Watch, hasJoined func() bool) *Store {
	store := &Store{Client: client, record: record, hasJoined: hasJoined}
	store.confirmBucket = objectstore.GuardWrites(client, store.checkAnchor).CheckWritable
	return store
}

// checkAnchor runs CheckRecord unless store_url leads to the accepted anchor. The result is then in GetRefusal.
func (s *Store) checkAnchor(ctx context.Context) error {
	if !s.hasJoined() {
		return nil
	}
	anchor, err := s.Head(ctx, clusterrecord.GetAnchorKeys()[0])
	if err == nil && anchor.LastModified.Unix() == s.record.options.Binding.GetClusterRecord().Anchors[0] {
		return nil
	}
	if err := s.record.CheckRecord(ctx); err != nil && !IsRefusal(err) {
		return failure.Errorf(failure.Unavailable, "confirm that store_url leads to the cluster's bucket: %s", err.Error())
	}
	return nil
}

func (s *Store) checkWritable() error {
	if refused := s.record.refusal.Load(); refused != nil && refused.state != clusterrecord.StateFrozen {
		return failure.Errorf(failure.Unavailable, "%s", refused.Error())
	}
	return nil
}

// Put commits a change of a register only if the node's own bucket has its first copy. A copy of the bucket has the
// same ETags, so conditions do not show that store_url was redirected. Replies and the release of logs follow such a commit.
func (s *Store) Put(ctx context.Context, key string, data []byte, options objectstore.PutOptions) (string, error) {
	if err := s.checkWritable(); err != nil {
		return "", err
	}
	if !strings.HasSuffix(key, secondCopySuffix) {
		return s.Client.Put(ctx, key, data, options)
	}
	if options.PrecedesReply {
		// No earlier copy is known to be in the bucket, so the check must follow this one.
		etag, err := s.Client.Put(ctx, key, data, options)
		confirmErr := s.confirmBucket(ctx)
		return etag, cmp.Or(s.checkWritable(), confirmErr, err)
	}
	waitForPut := parallel.Start(func() (string, error) { return s.Client.Put(ctx, key, data, options) })
	confirmErr := s.confirmBucket(ctx)
	etag, err := waitForPut()
	return etag, cmp.Or(s.checkWritable(), confirmErr, err)
}

// Delete is refused like Put.
func (s *Store) Delete(ctx context.Context, keys ...string) error {
	if err := s.checkWritable(); err != nil {
		return err
	}
	return s.Client.Delete(ctx, keys...)
}
