// Package scrub searches an owned tenant's backup for damage. It proposes no change to the manifest.
package scrub

import (
	"context"
	"maps"
	"slices"

	"bilberry.dev/bilberry/internal/backup/commit"
	"bilberry.dev/bilberry/internal/backup/published"
	"bilberry.dev/bilberry/internal/backup/resources"
	"bilberry.dev/bilberry/internal/backup/scheduler"
	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/segment"
	"bilberry.dev/bilberry/internal/store/catalog"
)

// Scrubber reads a tenant's immutable objects.
type Scrubber struct {
	Tenant    *resources.Tenant
	Committer *commit.Committer
	Chain     *published.Chain
	Position  *published.Position
	// TailLock is held while damage to the tail is confirmed, so that no piece is compacted and collected meanwhile.
	TailLock scheduler.Lock
}

// Result is the damage to a tenant's immutable objects.
type Result struct {
	Findings verify.Findings
	// Objects are those of Findings that the manifest references.
	Objects []verify.Object
	// IsTailDamaged is set if Findings has an object of the uncompacted tail.
	IsTailDamaged bool
	// WrongTxids are the samples that valid objects restored to another database than the recorded one.
	WrongTxids []chain.Txid
	// IsPartial is set if the older generations were not read.
	IsPartial bool
}

// FindDamage reads the chain of the latest point first. In the background it stops if that is damaged,
// so the repair does not wait for the whole history. For a client, all parts run concurrently.
// known is damage to marked objects, which FindDamage does not read, and becomes part of the result.
// suspectTxids are restored in addition to the samples.
func (s *Scrubber) FindDamage(
	ctx context.Context, known verify.Findings, suspectTxids []chain.Txid,
) (found Result, err error) {
	group := newCheckGroup(ctx)
	defer group.close()
	initial := s.Committer.Manifest()
	older, latest := splitAtLatestSnapshot(initial)
	var wrongTxids []chain.Txid
	checkTail := group.addCheck(s.scrubTail)
	checkRestores := group.addCheck(func(ctx context.Context, findings verify.Findings) (err error) {
		wrongTxids, err = s.RestoreSamplePoints(ctx, findings, suspectTxids...)
		return err
	})
	checkLatest, checkOlder := group.addCheck(s.bindScrub(&latest)), group.addCheck(s.bindScrub(&older))

	if found.Findings, err = checkTail(); err != nil {
		return found, err
	}
	found.IsTailDamaged = len(found.Findings) > 0
	getKnown := func() (verify.Findings, error) { return known, nil }
	if err := s.addReferencedDamage(ctx, &found, checkLatest, getKnown); err != nil {
		return found, err
	}
	// A swap that is in flight may reference an object that was damaged before the client's request.
	if scheduler.IsExplicit(ctx) {
		if err := s.Committer.ResolveSwap(ctx); err != nil && len(found.Findings) == 0 {
			return found, err
		}
	}
	// Compaction may also have moved pieces into segments between the read of the manifest and that of the tail.
	recent := selectAddedObjects(initial, s.Committer.Manifest())
	if err := s.addReferencedDamage(ctx, &found, group.addCheck(s.bindScrub(recent))); err != nil {
		return found, err
	}
	hasOlder := len(older.Archives)+len(older.Generations)+len(older.Recovered) > 0
	if hasOlder && len(found.Findings) > 0 && !scheduler.IsExplicit(ctx) {
		// A repair reads every archive to compute the lost ranges, so it must mark a lost one too.
		_, err := catalog.ReadGenerations(ctx, s.Tenant.DataStore, &older)
		if found.IsPartial = !failure.IsDamage(err); found.IsPartial {
			return found, err
		}
	}
	if err := s.addReferencedDamage(ctx, &found, checkOlder); err != nil || len(found.Findings) > 0 {
		return found, err
	}
	if latest.Protection() != manifest.Protected || s.Committer.Manifest().Protection() != manifest.Protected {
		return found, nil
	}
	if found.Findings, err = checkRestores(); err != nil {
		return found, err
	}
	found.WrongTxids = wrongTxids
	found.Objects, err = s.locateObjects(ctx, found.Findings)
	return found, err
}

// splitAtLatestSnapshot divides the references of m before its newest usable snapshot.
func splitAtLatestSnapshot(m *manifest.Manifest) (older, latest manifest.Manifest) {
	index := m.FindLatestSnapshotIndex()
	older, latest = *m, *m
	older.Generations, latest.Archives, latest.Generations = m.Generations[:index], nil, m.Generations[index:]
	latest.Recovered = nil
	return older, latest
}

// selectAddedObjects returns a manifest with only the unarchived segments and snapshots of current that initial lacks.
func selectAddedObjects(initial, current *manifest.Manifest) *manifest.Manifest {
	segmentKeys, hasSnapshot := map[string]bool{}, map[string]bool{}
	for _, generation := range initial.Generations {
		hasSnapshot[generation.ID] = generation.Snapshot != nil
		for _, ref := range generation.Segments {
			for _, object := range ref.Objects {
				segmentKeys[object.Key] = true
			}
		}
	}
	selected := &manifest.Manifest{Damaged: current.Damaged}
	for _, generation := range current.Generations {
		generation.Segments = slices.DeleteFunc(slices.Clone(generation.Segments), func(ref segment.Ref) bool {
			return !slices.ContainsFunc(ref.Objects, func(object chain.ObjectRef) bool { return !segmentKeys[object.Key] })
		})
		if hasSnapshot[generation.ID] {
			generation.Snapshot = nil
		}
		selected.Generations = append(selected.Generations, generation)
	}
	return selected
}

// bindScrub returns a check that reads every unmarked object of m.
func (s *Scrubber) bindScrub(m *manifest.Manifest) Check {
	return func(ctx context.Context, findings verify.Findings) error {
		store, throttle := s.Tenant.DataStore, s.Tenant.Budget.AcquireCPU
		if err := findings.ScrubObjects(ctx, store, verify.ListUnmarkedObjects(ctx, store, m), throttle); err != nil {
			return err
		}
		// An archive that was replaced and collected meanwhile could not list its generations.
		current := s.Committer.Manifest()
		if !slices.ContainsFunc(m.Archives, func(archive manifest.Archive) bool {
			return findings[archive.Copies[0].Key] != nil && !slices.Contains(current.Archives, archive)
		}) {
			return nil
		}
		replacements := slices.DeleteFunc(slices.Clone(current.Archives), func(archive manifest.Archive) bool {
			return slices.Contains(m.Archives, archive)
		})
		return s.bindScrub(&manifest.Manifest{Archives: replacements, Damaged: current.Damaged})(ctx, findings)
	}
}

// addReferencedDamage adds results to found. An object that was collected meanwhile is not damage.
func (s *Scrubber) addReferencedDamage(ctx context.Context, found *Result, results ...checkResult) error {
	scrubbed := verify.Findings{}
	for _, waitForResult := range results {
		findings, err := waitForResult()
		if err != nil {
			return err
		}
		maps.Copy(scrubbed, findings)
	}
	objects, err := s.locateObjects(ctx, scrubbed)
	for _, object := range objects {
		found.Findings[object.Key] = scrubbed[object.Key]
	}
	found.Objects = append(found.Objects, objects...)
	return err
}

// scrubTail makes a client wait for compaction only to confirm a failure, which a collected piece also causes.
// FindDamage afterwards reads the segments that have replaced pieces meanwhile.
func (s *Scrubber) scrubTail(ctx context.Context, findings verify.Findings) error {
	if unconfirmed := (verify.Findings{}); scheduler.IsExplicit(ctx) {
		if err := s.readTail(ctx, unconfirmed); err == nil && len(unconfirmed) == 0 {
			return nil
		}
	}
	return s.TailLock.Run(ctx, func() error { return s.readTail(ctx, findings) })
}

func (s *Scrubber) readTail(ctx context.Context, findings verify.Findings) error {
	m := s.Committer.Manifest()
	if m.IsTailLost() {
		return nil
	}
	pieces, err := s.Chain.ListPieces(ctx, m)
	if err != nil {
		return findings.AddDamage(err)
	}
	return findings.ScrubPieces(ctx, s.Chain.NewReader(), pieces, m.Compacted.Txid)
}

// locateObjects returns the objects of findings that the current manifest references.
func (s *Scrubber) locateObjects(ctx context.Context, findings verify.Findings) ([]verify.Object, error) {
	if len(findings) == 0 {
		return nil, nil
	}
	var objects []verify.Object
	for object, err := range verify.ListObjects(ctx, s.Tenant.DataStore, s.Committer.Manifest()) {
		if err != nil {
			return nil, err
		}
		if findings[object.Key] != nil {
			objects = append(objects, object)
		}
	}
	return objects, nil
}
