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
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/segment"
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
	// HistoryEnd is where the latest path started. The generations before it were not read.
	HistoryEnd manifest.HistoryPosition
}

// FindDamage reads the latest path and the objects at keys, and restores samples. Its work does not depend on the
// history's length. For a client, all parts run concurrently. known is damage to marked objects, which FindDamage
// does not read, and becomes part of the result. suspectTxids are restored in addition to the samples.
func (s *Scrubber) FindDamage(
	ctx context.Context, known verify.Findings, keys []string, suspectTxids []chain.Txid,
) (found Result, err error) {
	group := newCheckGroup(ctx)
	defer group.close()
	initial := s.Committer.Manifest()
	found.HistoryEnd = initial.FindHistoryEnd()
	var wrongTxids []chain.Txid
	checkTail := group.addCheck(s.scrubTail)
	checkRestores := group.addCheck(func(ctx context.Context, findings verify.Findings) (err error) {
		wrongTxids, err = s.RestoreSamplePoints(ctx, findings, suspectTxids...)
		return err
	})
	checkLatest := group.addCheck(s.bindScrub(SelectLatestPath(initial)))
	checkKeys := group.addCheck(func(ctx context.Context, findings verify.Findings) error {
		_, err := s.scrubKeys(ctx, keys, findings)
		return err
	})

	if found.Findings, err = checkTail(); err != nil {
		return found, err
	}
	found.IsTailDamaged = len(found.Findings) > 0
	getKnown := func() (verify.Findings, error) { return known, nil }
	if err := s.addReferencedDamage(ctx, &found, checkLatest, checkKeys, getKnown); err != nil {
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
	if err := s.addReferencedDamage(ctx, &found, group.addCheck(s.bindScrub(recent))); err != nil || len(found.Findings) > 0 {
		return found, err
	}
	if initial.Protection() != manifest.Protected || s.Committer.Manifest().Protection() != manifest.Protected {
		return found, nil
	}
	if found.Findings, err = checkRestores(); err != nil {
		return found, err
	}
	found.WrongTxids = wrongTxids
	found.Objects, err = s.locateObjects(ctx, found.Findings)
	return found, err
}

// SelectLatestPath returns a manifest with only the generations of m from which new commits restore.
func SelectLatestPath(m *manifest.Manifest) *manifest.Manifest {
	return &manifest.Manifest{Tenant: m.Tenant, Generations: m.Generations[m.FindLatestPathIndex():], Damaged: m.Damaged}
}

// ExtractHistory removes from r the findings that the latest point of m does not need, and returns them.
func (r *Result) ExtractHistory(m *manifest.Manifest) Result {
	history, latest := Result{Findings: verify.Findings{}}, *r
	latest.Findings, latest.Objects = verify.Findings{}, nil
	selectPart := func(key string) *Result {
		if verify.IsHistoryKey(m, key) {
			return &history
		}
		return &latest
	}
	for key, damage := range r.Findings {
		selectPart(key).Findings[key] = damage
	}
	for _, object := range r.Objects {
		part := selectPart(object.Key)
		part.Objects = append(part.Objects, object)
	}
	*r = latest
	return history
}

// SelectReferenced returns those of findings that the current manifest references. A collected object is not damage.
func (s *Scrubber) SelectReferenced(ctx context.Context, findings verify.Findings) (Result, error) {
	found := Result{Findings: verify.Findings{}}
	err := s.addReferencedDamage(ctx, &found, func() (verify.Findings, error) { return findings, nil })
	return found, err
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
		store := s.Tenant.DataStore
		return findings.ScrubObjects(ctx, store, verify.ListUnmarkedObjects(ctx, store, m), s.Tenant.Budget.AcquireCPU)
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
	for object, err := range verify.ListObjectsAt(ctx, s.Tenant.DataStore, s.Committer.Manifest(), slices.Sorted(maps.Keys(findings))) {
		if err != nil {
			return nil, err
		}
		objects = append(objects, object)
	}
	return objects, nil
}
