package scrub

import (
	"context"
	"maps"
	"slices"

	"bilberry.dev/bilberry/internal/backup/verify"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/log/stream"
)

// CheckKeys is FindDamage for the objects at keys alone, and for the tail if that has one of them.
// unreferenced are the keys that neither the tail nor the manifest references.
func (s *Scrubber) CheckKeys(ctx context.Context, keys []string) (found Result, unreferenced []string, err error) {
	// The tail is read first, because compaction moves transactions from it to the manifest.
	found.Findings = verify.Findings{}
	pieces, err := s.Chain.ListPieces(ctx, s.Committer.Manifest())
	if err := found.Findings.AddDamage(err); err != nil {
		return found, nil, err
	}
	unreferenced = slices.DeleteFunc(slices.Clone(keys), func(key string) bool {
		return slices.ContainsFunc(pieces, func(piece stream.Piece) bool { return verify.IsKeyOfPiece(piece, key) })
	})
	if len(unreferenced) < len(keys) {
		if err := s.scrubTail(ctx, found.Findings); err != nil {
			return found, nil, err
		}
	}
	found.IsTailDamaged = len(found.Findings) > 0

	err = s.addReferencedDamage(ctx, &found, func() (verify.Findings, error) {
		findings := verify.Findings{}
		referenced, err := s.scrubKeys(ctx, keys, findings)
		unreferenced = slices.DeleteFunc(unreferenced, func(key string) bool { return slices.Contains(referenced, key) })
		return findings, err
	})
	return found, unreferenced, err
}

// scrubKeys adds the damage of the unmarked objects at keys to findings, and returns the keys that the manifest references.
func (s *Scrubber) scrubKeys(ctx context.Context, keys []string, findings verify.Findings) (referenced []string, _ error) {
	m, store := s.Committer.Manifest(), s.Tenant.DataStore
	var unmarked []verify.Object
	for object, err := range verify.ListObjectsAt(ctx, store, m, keys) {
		if err != nil {
			return nil, err
		}
		if referenced = append(referenced, object.Key); !verify.IsMarked(m, object) {
			unmarked = append(unmarked, object)
		}
	}
	return referenced, findings.ScrubObjects(ctx, store, parallel.FromSlice(unmarked), s.Tenant.Budget.AcquireCPU)
}

// ListKeys returns the keys of Findings in ascending order.
func (r Result) ListKeys() []string { return slices.Sorted(maps.Keys(r.Findings)) }
