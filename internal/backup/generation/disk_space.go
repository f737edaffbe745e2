package generation

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// This file has the snapshots that wait for disk space, which can last until an operator acts.

// baseCopyState describes the copy of a fork's base. Only the one caller of RequireSnapshot uses it.
type baseCopyState struct {
	// wasRefused is set once the copy has lacked disk space.
	wasRefused bool
	// lastCheck describes the manifest at the last read of the base that found no damage.
	lastCheck baseCheck
}

// baseCheck identifies a manifest's latest repair generation and verification.
type baseCheck struct {
	repairID   string
	verifiedAt chain.Time
}

// CheckHydrationSpace returns ErrNoHydrationSpace while the snapshot of an earlier request waits for that space.
// Another generation would add a view, which keeps its own copy of each page that changes.
func (s *Snapshotter) CheckHydrationSpace(ctx context.Context) error {
	current := s.Committer.Manifest().CurrentGeneration()
	if current.Reason != manifest.ReasonSnapshot || !current.IsPending() {
		return nil
	}
	view, err := s.Database.OpenSnapshotView(ctx, current.ID)
	if err == nil {
		return view.Close()
	}
	if errors.Is(err, ErrNoHydrationSpace) || ctx.Err() != nil {
		return err
	}
	return nil // The job supersedes a snapshot whose view is lost.
}

// findNextPending returns the oldest generation with a pending snapshot, or nil. A fork's base
// that has lacked space comes last, because the upload of a view needs none and releases some.
func (s *Snapshotter) findNextPending(m *manifest.Manifest) (next *manifest.Generation) {
	for index, generation := range m.Generations {
		if generation.IsPending() {
			if next = &m.Generations[index]; !s.baseCopy.wasRefused || !generation.IsForkBase(s.Tenant.ID) {
				break
			}
		}
	}
	return next
}

// copyForkBase uploads the base of generation from the fork's source. Without the space for that, it
// reads a repaired fork's base after each repair or verification, because nothing else lists the loss of the points that need it.
func (s *Snapshotter) copyForkBase(ctx context.Context, generation *manifest.Generation) (manifest.Snapshot, error) {
	uploaded, err := s.uploadFromBackup(ctx, s.Chain.NewReader(), generation.Base, forkBaseDirectory, generation.ID)
	if !restore.IsSpaceError(err) {
		return uploaded, err
	}
	s.baseCopy.wasRefused = true
	m := s.Committer.Manifest()
	for _, later := range slices.Backward(m.Generations) {
		if later.Reason == manifest.ReasonRepair {
			check := baseCheck{repairID: later.ID, verifiedAt: m.Verification.VerifiedAt}
			return uploaded, cmp.Or(s.checkBaseAfterRepair(ctx, generation.Base.Txid, check), err)
		}
	}
	return uploaded, err
}

func (s *Snapshotter) checkBaseAfterRepair(ctx context.Context, baseTxid chain.Txid, check baseCheck) error {
	if s.baseCopy.lastCheck == check {
		return nil
	}
	err := s.verifyBase(ctx, s.Chain.NewReader(), baseTxid)
	if err == nil {
		s.baseCopy.lastCheck = check
	}
	return err
}

// verifyBase returns the damage that uploadFromBackup would meet, and needs no space for the database.
func (s *Snapshotter) verifyBase(ctx context.Context, reader *restore.Reader, baseTxid chain.Txid) error {
	options, err := s.Tenant.BuildRestoreOptions(ctx)
	if err == nil {
		_, err = reader.Verify(ctx, chain.AtTxid(baseTxid), options)
	}
	return err
}
