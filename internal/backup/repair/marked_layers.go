package repair

import (
	"context"
	"errors"

	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/segmentstore"
)

// recoverMarkedLayers rewrites each marked layer at keys that its parity can rebuild. A release
// that ignores the parity may have marked it, or part of its damage may have ended since.
func (r *Repairer) recoverMarkedLayers(ctx context.Context, keys []string) error {
	m := r.Committer.Manifest()
	var previous verify.Object
	for object, err := range verify.ListObjectsAt(ctx, r.Tenant.DataStore, m, keys) {
		if err != nil {
			return err
		}
		if object.Segment == nil || !object.Segment.IsLayer() || !m.IsKeyDamaged(object.Key) || object.IsPartOf(previous) {
			continue
		}
		previous = object
		err := r.recoverMarkedLayer(ctx, object.Generation, *object.Segment)
		if err != nil && !failure.IsDamage(err) && !errors.Is(err, errUnreferenced) && !errors.Is(err, chain.ErrUnsupportedVersion) {
			return err
		}
	}
	return nil
}

// recoverMarkedLayer returns damage if the parity is not enough. Only otherwise does it wait for RewriteLock.
func (r *Repairer) recoverMarkedLayer(ctx context.Context, generationID string, ref segment.Ref) error {
	opened, err := segmentstore.OpenLayer(ctx, r.Tenant.DataStore, ref)
	if err == nil {
		_, err = opened.RecoverBlocks(ctx, r.Tenant.DataStore)
	}
	if err != nil {
		return err
	}
	return r.RewriteLock.Run(ctx, func() error {
		recovered, err := r.Compactor.WriteRecoveredLayer(ctx, ref)
		if err == nil {
			err = r.commitReplacements(ctx, generationID, ref, []segment.Ref{recovered})
		}
		if err != nil {
			return err
		}
		return r.recordMarks(ctx, nil)
	})
}
