package mirror

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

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

// CopyExact gives target, whose cluster record is that of a mirror of source, every object of source that
// layout copies. No node may write to source. It can be repeated, and uploads no immutable object that target has.
// Each manifest gets a later revision, which fails the swaps that a paused mirror process has prepared.
func CopyExact(ctx context.Context, source, target objectstore.Store) (CopyReport, error) {
	record, err := clusterrecord.Read(ctx, source)
	if err != nil {
		return CopyReport{}, fmt.Errorf("source: %w", err)
	}
	guarded := objectstore.GuardWrites(target, func(ctx context.Context) error { return checkTarget(ctx, target, record.Record) })
	if err := guarded.CheckWritable(ctx); err != nil {
		return CopyReport{}, err
	}
	if err := checkRequirements(ctx, target); err != nil {
		return CopyReport{}, err
	}
	exact := exactCopy{copier: newCopier(source, guarded)}
	waitForTarget := parallel.Start(func() (map[string]objectstore.ObjectInfo, error) { return listCopiedObjects(ctx, target) })
	if exact.inventory, err = takeInventory(ctx, source, record.Nodes); err != nil {
		return CopyReport{}, fmt.Errorf("source: %w", err)
	}
	if exact.existing, err = waitForTarget(); err != nil {
		return CopyReport{}, fmt.Errorf("target: %w", err)
	}
	if exact.isConfirmed, err = findConfirmedObjects(ctx, target); err != nil {
		return CopyReport{}, fmt.Errorf("target: %w", err)
	}
	for _, phase := range layout.CopyPhases {
		if err := exact.copyPhase(ctx, phase); err != nil {
			return exact.getReport(), err
		}
	}
	return exact.getReport(), exact.deleteMirroredStreams(ctx)
}

// findConfirmedObjects tells which data objects of target are intact if they have their source's size. A store that
// does not validate checksums may hold a corrupted upload whose writer ended before it read that back.
// There, only a reference proves the confirmation.
func findConfirmedObjects(ctx context.Context, target objectstore.Store) (func(key string) bool, error) {
	if isValidated, err := target.CheckChecksums(ctx); err != nil || isValidated {
		return func(string) bool { return true }, err
	}
	referenced, err := takeInventory(ctx, target, nil)
	return func(key string) bool { return referenced.objects[key].Checksum != chain.Checksum{} }, err
}

// deleteMirroredStreams keeps them all if the source has lost a tenant, whose mirrored manifest stays.
func (c exactCopy) deleteMirroredStreams(ctx context.Context) error {
	for key := range c.existing {
		if layout.Manifest.Matches(key) && c.manifestsByKey[key] == nil {
			return nil
		}
	}
	replaced, err := garbage.ProveMirroredStreamsReplaced(ctx, c.target, clusterrecord.StateMirror)
	if err != nil {
		return err
	}
	return deletion.Delete(ctx, c.target, replaced)
}

type exactCopy struct {
	*copier
	*inventory
	// existing is the listing of the target.
	existing    map[string]objectstore.ObjectInfo
	isConfirmed func(key string) bool
}

func (c exactCopy) copyPhase(ctx context.Context, phase layout.CopyOrder) error {
	keys := slices.AppendSeq(slices.Collect(maps.Keys(c.objects)), maps.Keys(c.existing))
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

func (c exactCopy) copyKey(ctx context.Context, key string) error {
	kind, _ := layout.ClassifyKey(key)
	existing, isInTarget := c.existing[key]
	ref, isInSource := c.objects[key]
	if current := c.manifestsByKey[key]; current != nil {
		if key != register.CopyKeys(catalog.ManifestKey(current.Manifest.Tenant))[0] {
			return nil
		}
		return c.copyManifest(ctx, current)
	}
	isData := kind.CopyOrder == layout.CopyData
	if isInTarget && isData && (!isInSource || existing.Size == ref.Size && c.isConfirmed(key)) {
		return nil
	}
	object, err := objectstore.GetValidated(ctx, c.source, key, func(data []byte) error { return checkContent(ref, kind, data) })
	switch {
	case failure.CodeOf(err) == failure.ObjectMissing:
		// The mirror of a tenant that the source has lost stays restorable by its id, but keeps no name.
		if !isInTarget {
			return nil
		}
		absent, err := garbage.ProveAbsentInSource(ctx, c.target, key, err)
		if err != nil {
			return err
		}
		return deletion.Delete(ctx, c.target, absent)
	case failure.CodeOf(err) == failure.ObjectCorrupt && isInTarget && isData && ref.Checksum != chain.Checksum{}:
		return nil // The mirror has checked its copy.
	case err != nil && failure.CodeOf(err) != failure.ObjectCorrupt:
		return fmt.Errorf("source: %w", err)
	}
	if isInTarget && existing.Size == int64(len(object.Data)) {
		if stored, err := c.target.Get(ctx, key); err == nil && bytes.Equal(stored.Data, object.Data) {
			return nil
		}
	}
	return c.putObject(ctx, key, object.Data, existing.ETag)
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

func (c exactCopy) copyManifest(ctx context.Context, current *catalog.Stored) (err error) {
	id := current.Manifest.Tenant
	for range maxAttemptCount {
		var previous register.Value
		if previous, err = register.IgnoreLoss(register.Read(ctx, c.target, catalog.ManifestKey(id))); err == nil {
			_, err = register.Overwrite(ctx, c.target, catalog.ManifestKey(id), previous, current.Revision, current.Data)
		}
		if !errors.Is(err, register.ErrConflict) {
			break
		}
	}
	if err != nil {
		return fmt.Errorf("write the target's manifest of tenant %s: %w", id, err)
	}
	c.objectCount.Add(2)
	c.byteCount.Add(2 * int64(len(current.Data)))
	return nil
}
