package mirror

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/base/progress"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/clusterrecord"
	"bilberry.dev/bilberry/internal/store/deletion"
	"bilberry.dev/bilberry/internal/store/garbage"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/store/register"
)

// CopyExact gives target, whose cluster record is that of a mirror of source, every object of source that layout
// copies. No node may write to source. It can be repeated, and uploads no immutable object that target has.
// It trusts the objects that the manifests of target reference, which VerifyTarget has read.
// Each manifest gets a later revision, which fails the swaps that a paused mirror process has prepared.
// It returns, by key, the objects of which neither store has an intact copy.
func CopyExact(ctx context.Context, source, target objectstore.Store) ([]ObjectRepair, error) {
	record, err := clusterrecord.Read(ctx, source)
	if err != nil {
		return nil, fmt.Errorf("source: %w", err)
	}
	guarded := objectstore.GuardWrites(target, func(ctx context.Context) error { return checkTarget(ctx, target, record.Record) })
	if err := guarded.CheckWritable(ctx); err != nil {
		return nil, err
	}
	if err := checkRequirements(ctx, target); err != nil {
		return nil, err
	}
	exact := &exactCopy{copier: newCopier(source, guarded), damagedKeys: keySet{}}
	exact.mirror = &Mirror{source: source, target: guarded, record: record.Record, copier: exact.copier, tails: restore.NewMirrorTails(target)}
	waitForTarget := parallel.Start(func() (*inventory, error) { return takeInventory(ctx, target, nil) })
	if exact.inventory, err = takeInventory(ctx, source, record.Nodes); err != nil {
		return nil, fmt.Errorf("source: %w", err)
	}
	if exact.existing, err = waitForTarget(); err == nil {
		exact.isTargetValidating, err = target.CheckChecksums(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("target: %w", err)
	}
	for _, phase := range layout.CopyPhases {
		if err := exact.copyPhase(ctx, phase); err != nil {
			return nil, err
		}
	}
	return SortFindings(exact.lostObjects), nil
}

type exactCopy struct {
	*copier
	*inventory
	mirror *Mirror
	// existing is the inventory of the target.
	existing           *inventory
	isTargetValidating bool
	// damagedKeys and lostObjects have the data objects without an intact copy. They need the mutex during layout.CopyData.
	damagedKeys keySet
	lostObjects []ObjectRepair
}

func (c *exactCopy) copyPhase(ctx context.Context, phase layout.CopyOrder) error {
	keys := slices.AppendSeq(slices.Collect(maps.Keys(c.objects)), maps.Keys(c.existing.listed))
	slices.Sort(keys)
	keys = slices.DeleteFunc(slices.Compact(keys), func(key string) bool {
		kind, isKnown := layout.ClassifyKey(key)
		return !isKnown || kind.CopyOrder != phase
	})
	var completedCount atomic.Int64
	return parallel.ForEach(ctx, keys, copyConcurrency, func(ctx context.Context, key string) error {
		if completedCount.Add(1)%copyConcurrency == 0 {
			progress.Report(ctx, "copying", c.byteCount.Load(), 0)
		}
		return c.withMemory(ctx, c.objects[key].Size, func() error { return c.copyKey(ctx, key) })
	})
}

func (c *exactCopy) copyKey(ctx context.Context, key string) error {
	if current := c.manifestsByKey[key]; current != nil {
		if key != register.CopyKeys(catalog.ManifestKey(current.Manifest.Tenant))[0] {
			return nil
		}
		return c.copyManifest(ctx, current)
	}
	kind, _ := layout.ClassifyKey(key)
	if kind.CopyOrder == layout.CopyData {
		return c.copyData(ctx, key, kind)
	}
	if c.existing.manifestsByKey[key] != nil {
		return nil // The mirror of a tenant that the source has lost stays restorable by its id, but keeps no name.
	}
	object, err := objectstore.GetValidated(ctx, c.source, key, func(data []byte) error { return checkContent(c.objects[key], kind, data) })
	if failure.CodeOf(err) == failure.ObjectMissing {
		if _, isInTarget := c.existing.listed[key]; !isInTarget {
			return nil
		}
		absent, err := garbage.ProveAbsentInSource(ctx, c.target, key, err)
		if err != nil {
			return err
		}
		return deletion.Delete(ctx, c.target, absent)
	} else if err != nil && failure.CodeOf(err) != failure.ObjectCorrupt {
		return fmt.Errorf("source: %w", err)
	}
	return c.putIfDifferent(ctx, key, object.Data)
}

// copyData copies a corrupt object as it is unless the target has an intact one, since a repair may use its other blocks.
func (c *exactCopy) copyData(ctx context.Context, key string, kind *layout.Kind) error {
	existing, isInTarget := c.existing.listed[key]
	ref, isInSource := c.objects[key]
	// The others are logs, which VerifyTarget has read, and objects that nothing references.
	hasChecksum := ref.Checksum != chain.Checksum{} || kind == layout.Pack
	// A store that does not validate checksums may hold a corrupted upload whose writer ended before it read that back.
	isConfirmed := c.existing.isReferenced[key] || !hasChecksum && c.isTargetValidating
	if !isInSource || isInTarget && existing.Size == ref.Size && isConfirmed {
		return nil
	}
	validate := func(data []byte) error { return checkContent(ref, kind, data) }
	object, sourceErr := objectstore.GetValidated(ctx, c.source, key, validate)
	damage := objectstore.ClassifyReadError(key, sourceErr)
	switch {
	case sourceErr == nil || !hasChecksum && failure.CodeOf(sourceErr) == failure.ObjectCorrupt:
		return c.putIfDifferent(ctx, key, object.Data)
	case !failure.IsDamage(damage):
		return fmt.Errorf("source: %w", sourceErr)
	}
	if _, err := objectstore.GetValidated(ctx, c.target, key, validate); !failure.IsDamage(objectstore.ClassifyReadError(key, err)) {
		return err
	}
	isUnreadable := errors.Is(sourceErr, objectstore.ErrUnreadable)
	isNeeded := c.isReferenced[key] || c.hasPiece[key] || kind.AllowsDeletion(layout.DeleteMergedOrExpired)
	if isUnreadable && isNeeded && !c.isMarked[key] {
		return fmt.Errorf("source: %w; repeat the command, or have `bilberry verify` repair the object or list it as lost", sourceErr)
	}
	if isNeeded || isUnreadable {
		c.mutex.Lock()
		c.damagedKeys[key] = true
		c.lostObjects = append(c.lostObjects, ObjectRepair{Key: c.source.BucketKey(key), Code: failure.CodeOf(damage), IsMarked: c.isMarked[key]})
		c.mutex.Unlock()
	}
	if failure.CodeOf(sourceErr) != failure.ObjectCorrupt {
		return nil
	}
	return c.putIfDifferent(ctx, key, object.Data)
}

func (c *exactCopy) putIfDifferent(ctx context.Context, key string, data []byte) error {
	existing, isInTarget := c.existing.listed[key]
	if isInTarget && existing.Size == int64(len(data)) {
		if stored, err := c.target.Get(ctx, key); err == nil && bytes.Equal(stored.Data, data) {
			return nil
		}
	}
	return c.putObject(ctx, key, data, existing.ETag)
}

var errNoChecksum = errors.New("no checksum confirms the content")

// checkContent fails for content that only repeated reads can tell from corruption in transit.
func checkContent(ref chain.ObjectRef, kind *layout.Kind, data []byte) error {
	if ref.Checksum != (chain.Checksum{}) {
		return ref.CheckContent(data)
	}
	if kind == layout.Pack {
		_, err := pack.Decode(data)
		return err
	}
	if end := len(data) - chain.ChecksumSize; end >= 0 && chain.HashBytes(data[:end]) == chain.DecodeChecksum(data[end:]) {
		return nil
	}
	return errNoChecksum
}
