package backup

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/catalog"
)

var errBypassed = errors.New("an exact restore had to bypass it")

// dataDamage is the damage to a tenant's immutable objects.
type dataDamage struct {
	findings verify.Findings
	// objects are those of findings that the manifest references.
	objects []verify.Object
	// isLogical is set if every object matches its checksum and a restore failed nevertheless.
	isLogical bool
	// isPartial is set if the older generations were not read.
	isPartial bool
}

// findDataDamage reads the chain of the latest point first. In the background it stops if that is
// damaged, so the repair does not wait for the whole history. For a client, all parts run concurrently.
func (t *Tenant) findDataDamage(ctx context.Context) (found dataDamage, err error) {
	group := newCheckGroup(ctx)
	defer group.close()
	older, latest := splitAtLatestSnapshot(t.Manifest())
	checkTail, checkRestores := group.addCheck(t.scrubTail), group.addCheck(t.restoreSamplePoints)
	checkLatest, checkOlder := group.addCheck(t.bindScrub(&latest)), group.addCheck(t.bindScrub(&older))

	if found.findings, err = checkTail(); err != nil {
		return found, err
	}
	if err := t.addReferencedDamage(ctx, checkLatest, &found); err != nil {
		return found, err
	}
	// Compaction may have moved pieces into segments between the read of the manifest and that of the tail.
	if err := t.addReferencedDamage(ctx, group.addCheck(t.bindScrub(selectSegmentsAfter(t.Manifest(), latest.Compacted.Txid))), &found); err != nil {
		return found, err
	}
	hasOlder := len(older.Archives)+len(older.Generations) > 0
	if found.isPartial = hasOlder && len(found.findings) > 0 && !isExplicit(ctx); found.isPartial {
		// A repair reads every archive to compute the lost ranges, so it must mark a lost one too.
		_, err := catalog.ReadGenerations(ctx, t.service.store, &older)
		if found.isPartial = !failure.IsDamage(err); found.isPartial {
			return found, err
		}
	}
	if err := t.addReferencedDamage(ctx, checkOlder, &found); err != nil || len(found.findings) > 0 || latest.Hold != nil || t.Manifest().Hold != nil {
		return found, err
	}
	if found.findings, err = checkRestores(); err != nil {
		return found, err
	}
	found.isLogical = true
	found.objects, err = t.locateObjects(ctx, found.findings)
	return found, err
}

// splitAtLatestSnapshot divides the references of m before its newest usable snapshot.
func splitAtLatestSnapshot(m *manifest.Manifest) (older, latest manifest.Manifest) {
	index := max(len(m.Generations)-1, 0)
	for index > 0 && !m.HasUsableSnapshot(m.Generations[index]) {
		index--
	}
	older, latest = *m, *m
	older.Generations, latest.Archives, latest.Generations = m.Generations[:index], nil, m.Generations[index:]
	return older, latest
}

// selectSegmentsAfter returns a manifest that references only the unarchived segments of m that end after txid.
func selectSegmentsAfter(m *manifest.Manifest, txid chain.Txid) *manifest.Manifest {
	selected := &manifest.Manifest{Damaged: m.Damaged}
	for _, generation := range m.Generations {
		segments := slices.DeleteFunc(slices.Clone(generation.Segments), func(ref segment.Ref) bool { return ref.Last.Txid <= txid })
		selected.Generations = append(selected.Generations, manifest.Generation{ID: generation.ID, Segments: segments})
	}
	return selected
}

// bindScrub returns a check that reads every unmarked object of m.
func (t *Tenant) bindScrub(m *manifest.Manifest) check {
	return func(ctx context.Context, findings verify.Findings) error {
		if err := findings.ScrubObjects(ctx, t.service.store, verify.ListUnmarkedObjects(ctx, t.service.store, m)); err != nil {
			return err
		}
		// An archive that was replaced and collected meanwhile could not list its generations.
		current := t.Manifest()
		if !slices.ContainsFunc(m.Archives, func(archive manifest.Archive) bool {
			return findings[archive.Copies[0].Key] != nil && !slices.Contains(current.Archives, archive)
		}) {
			return nil
		}
		replacements := slices.DeleteFunc(slices.Clone(current.Archives), func(archive manifest.Archive) bool { return slices.Contains(m.Archives, archive) })
		return t.bindScrub(&manifest.Manifest{Archives: replacements, Damaged: current.Damaged})(ctx, findings)
	}
}

// addReferencedDamage adds the result of scrub to found. An object that was collected meanwhile is not damage.
func (t *Tenant) addReferencedDamage(ctx context.Context, scrub checkResult, found *dataDamage) error {
	scrubbed, err := scrub()
	if err != nil {
		return err
	}
	objects, err := t.locateObjects(ctx, scrubbed)
	for _, object := range objects {
		found.findings[object.Key] = scrubbed[object.Key]
	}
	found.objects = append(found.objects, objects...)
	return err
}

// scrubTail holds tailLock, so no piece is compacted and collected while it reads.
func (t *Tenant) scrubTail(ctx context.Context, findings verify.Findings) error {
	return t.runLocked(ctx, tailLock, func() error {
		m := t.Manifest()
		if isTailLost(m) {
			return nil
		}
		pieces, err := t.listPieces(ctx, m)
		if err != nil {
			return findings.AddDamage(err)
		}
		return findings.ScrubPieces(ctx, t.NewReader(), pieces, m.Compacted.Txid)
	})
}

// locateObjects returns the objects of findings that the current manifest references.
func (t *Tenant) locateObjects(ctx context.Context, findings verify.Findings) ([]verify.Object, error) {
	if len(findings) == 0 {
		return nil, nil
	}
	var objects []verify.Object
	for object, err := range verify.ListObjects(ctx, t.service.store, t.Manifest()) {
		if err != nil {
			return nil, err
		}
		if findings[object.Key] != nil {
			objects = append(objects, object)
		}
	}
	return objects, nil
}

// restoreSamplePoints restores the latest and one random restorable txid from the store alone.
func (t *Tenant) restoreSamplePoints(ctx context.Context, findings verify.Findings) error {
	ranges := t.Status().Restorable
	options, err := t.buildRestoreOptions(ctx)
	if err != nil || len(ranges) == 0 {
		return err
	}
	reader, err := restore.Open(ctx, t.service.store, t.id)
	if err != nil {
		return findings.AddDamage(err)
	}
	sampled := ranges[rand.N(len(ranges))]
	txids := []chain.Txid{ranges[len(ranges)-1].ToTxid, sampled.FromTxid + rand.N(sampled.ToTxid-sampled.FromTxid+1)}
	var checks []check
	for _, txid := range slices.Compact(txids) {
		checks = append(checks, t.bindRestore(reader, txid, options))
	}
	return runChecks(ctx, findings, checks...)
}

// bindRestore returns a check that restores txid. Damage that the manifest already marks is no finding if it is bypassed.
func (t *Tenant) bindRestore(reader *restore.Reader, txid chain.Txid, options restore.Options) check {
	return func(ctx context.Context, findings verify.Findings) error {
		result, err := reader.Verify(ctx, chain.AtTxid(txid), options)
		if err := findings.AddDamage(err); err != nil && failure.CodeOf(err) != failure.PointExpired {
			return err
		}
		for _, damage := range result.Damaged {
			if m := t.Manifest(); !m.IsKeyDamaged(damage.Key) && (damage.Kind != manifest.KindSnapshot || !m.IsSnapshotDamaged(damage.Generation)) {
				findings[damage.Key] = failure.Errorf(damage.Code, "object %s: %w", damage.Key, errBypassed).WithKey(damage.Key)
			}
		}
		return nil
	}
}
