package mirror

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/clock"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/parallel"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/mirrorindex"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/log/stream"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/register"
	"bilberry.dev/bilberry/internal/store/timerecord"
)

// packConcurrency is the number of one stream's packs that are read at once.
const packConcurrency = 8

// streamSync is one round on a stream: it copies the packs since the last round, and swaps the target's index.
type streamSync struct {
	*Mirror
	*streamStatus
	// original is the source's index, with the consecutive packs above its mark applied.
	original pack.Index
	index    *mirrorindex.Index
	bundle   bundle
	// skipped describes a piece that the source lists and does not have.
	skipped error
	// purgeErr is why a purge is postponed. hasDueGarbage is set if the next round deletes data of a purged tenant.
	purgeErr      error
	hasDueGarbage bool
}

func (s *streamSync) run(ctx context.Context) error {
	stored, err := register.IgnoreLoss(register.Heal(ctx, s.target, catalog.MirrorIndexKey(s.id)))
	if err == nil {
		s.index, err = catalog.DecodeMirrorIndex(stored)
	}
	if err != nil {
		return fmt.Errorf("read the target's index: %w", err)
	}
	formerKeys, garbage, purged := s.index.ListKeys(), s.index.Garbage, s.index.Purged
	if s.isSourceMirror {
		err = s.copyMirrorIndex(ctx, formerKeys)
	} else {
		err = s.followSource(ctx)
	}
	if err == nil && !maps.Equal(s.index.ListKeys(), formerKeys) {
		err = s.copyAttempts(ctx, time.Now())
	}
	if err == nil {
		obsoleteKeys := s.applyPurges(ctx, purged)
		err = s.updateStreamGarbage(ctx, formerKeys, garbage)
		s.expediteGarbage(obsoleteKeys)
		s.forgetDeletedBundles()
	}
	if err != nil {
		return err
	}
	isEmpty := len(s.index.Tenants)+len(s.index.Garbage) == 0
	data, err := s.index.Encode()
	if err == nil && !bytes.Equal(data, stored.Data) && (stored.Revision > 0 || !isEmpty) {
		_, err = register.Overwrite(ctx, s.target, catalog.MirrorIndexKey(s.id), stored, 0, data)
	}
	s.isFinished = err == nil && isEmpty && s.original.State == pack.StateAbandoned
	return err
}

func (s *streamSync) getTenant(id chain.TenantID) *mirrorindex.Tenant {
	if s.index.Tenants[id] == nil {
		s.index.Tenants[id] = &mirrorindex.Tenant{}
	}
	return s.index.Tenants[id]
}

// followSource leaves the index as it is while the source has lost its own.
func (s *streamSync) followSource(ctx context.Context) (err error) {
	if s.original, err = stream.ReadIndex(ctx, s.source, s.id); stream.IsIndexLost(err) {
		return nil
	} else if err != nil {
		return fmt.Errorf("source: %w", err)
	}
	s.bundle.contents = map[*mirrorindex.Run][]byte{}
	s.addRanges(s.original.Times.GetTenants())
	if err := s.copyIndexedPacks(ctx); err != nil {
		return err
	}
	if err := s.copyUnindexedPacks(ctx); err != nil {
		return err
	}
	if err := s.uploadBundle(ctx); err != nil {
		return err
	}
	if err := s.copyRestrictions(ctx); err != nil {
		return err
	}
	s.closeTimes()
	return s.dropCompacted(ctx)
}

// copyIndexedPacks brings the cursor to the mark of the source's index.
func (s *streamSync) copyIndexedPacks(ctx context.Context) error {
	cursor, mark := &s.index.Cursor, mirrorindex.Cursor{Epoch: s.original.Epoch, WriterID: s.original.WriterID, Sequence: s.original.Mark}
	isSameWriter := cursor.Epoch == mark.Epoch && cursor.WriterID == mark.WriterID
	maps.DeleteFunc(s.directories, func(key mirrorindex.Cursor, _ *pack.Pack) bool {
		return key.WriterID != mark.WriterID || key.Epoch != mark.Epoch || key.Sequence <= mark.Sequence
	})
	if isSameWriter {
		if err := s.copyConsecutivePacks(ctx, cursor.Sequence+1, mark.Sequence, func(*pack.Pack) {}); err != nil {
			return err
		}
	}
	if err := s.copyListedPieces(ctx); err != nil || isSameWriter && cursor.Sequence >= mark.Sequence {
		return err
	}
	// The slots that were not read may have had announcements, and ranges that the source has moved to the manifests.
	*cursor = mark
	return s.addManifestRanges(ctx)
}

// copyUnindexedPacks reads a pack only in the first round that finds it.
func (s *streamSync) copyUnindexedPacks(ctx context.Context) error {
	if s.original.IsSealed(s.original.Epoch) {
		return nil
	}
	getKey := func(sequence uint64) mirrorindex.Cursor {
		return mirrorindex.Cursor{Epoch: s.original.Epoch, WriterID: s.original.WriterID, Sequence: sequence}
	}
	for s.original.Mark < s.index.Cursor.Sequence && s.directories[getKey(s.original.Mark+1)] != nil {
		s.original.Apply(s.directories[getKey(s.original.Mark+1)])
	}
	return s.copyConsecutivePacks(ctx, s.original.Mark+1, s.original.Mark+maxUnindexedSlotCount, func(directory *pack.Pack) {
		s.original.Apply(directory)
		s.directories[getKey(directory.Sequence)] = directory
	})
}

// maxUnindexedSlotCount ends a round on a stream whose packs arrive as fast as they are read.
const maxUnindexedSlotCount = 256

type packContent struct {
	id        pack.ID
	directory *pack.Pack
	data      []byte
}

func (s *streamSync) readPack(ctx context.Context, id pack.ID) (content packContent, err error) {
	content.id = id
	content.directory, content.data, err = stream.ReadPack(ctx, s.source, s.id, id)
	return content, err
}

// copyConsecutivePacks ends before the first slot without an intact pack: what follows a seal was never published.
func (s *streamSync) copyConsecutivePacks(ctx context.Context, first, last uint64, onCopied func(*pack.Pack)) error {
	slots := func(yield func(pack.ID, error) bool) {
		for sequence := first; sequence <= last; sequence++ {
			if !yield(pack.ID{Epoch: s.original.Epoch, Sequence: sequence}, nil) {
				return
			}
		}
	}
	window := parallel.Window[pack.ID]{Capacity: packConcurrency}
	if last > s.original.Mark {
		window.Capacity = 1 // A read ahead of the end would be repeated in the next round.
	}
	for content, err := range parallel.Map(ctx, slots, window, s.readPack) {
		if err != nil || content.directory == nil {
			return err
		}
		for _, event := range content.directory.Events {
			if event.Kind != pack.EventPiece {
				continue
			}
			piece := pack.Piece{FirstTxid: event.FirstTxid, LastTxid: event.Head.Txid, LastTime: event.Head.Time, Pack: content.id, Location: event.Location}
			if err := s.copyPiece(ctx, sourcePiece{piece, event.Tenant, event.OwnershipEpoch}, content.data); err != nil {
				return err
			}
		}
		s.addRanges(content.directory.Times.GetTenants())
		s.noteAnnouncements(content.directory.Announcements)
		s.index.Cursor.Sequence = max(s.index.Cursor.Sequence, content.id.Sequence)
		onCopied(content.directory)
	}
	return nil
}

func listAttachments(tenant pack.Tenant) []pack.Attachment {
	return slices.DeleteFunc(append(slices.Clone(tenant.Former), tenant.Attachment), func(attachment pack.Attachment) bool {
		return attachment.OwnershipEpoch == pack.SkippedEpoch
	})
}

// copyListedPieces copies the pieces of the source's index that the target has not reached, in the order of their packs.
func (s *streamSync) copyListedPieces(ctx context.Context) error {
	pieces := map[pack.ID][]sourcePiece{}
	for id, tenant := range s.original.Tenants {
		var slot pack.ID // A segment follows the tenant's previous piece.
		for _, attachment := range listAttachments(tenant) {
			for _, listed := range attachment.Pieces {
				if piece := (sourcePiece{listed, id, attachment.OwnershipEpoch}); !s.hasPiece(piece) {
					if listed.Segment == nil {
						slot = listed.Pack
					}
					pieces[slot] = append(pieces[slot], piece)
				}
			}
		}
	}
	slots := parallel.FromSlice(slices.SortedFunc(maps.Keys(pieces), pack.ID.Compare))
	for content, err := range parallel.Map(ctx, slots, parallel.Window[pack.ID]{Capacity: packConcurrency}, s.readPack) {
		if err != nil {
			return err
		}
		for _, piece := range pieces[content.id] {
			if err := s.copyPiece(ctx, piece, content.data); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *streamSync) addRanges(ranges pack.TenantRanges) {
	for id, added := range ranges {
		s.getTenant(id).UncertainTimes = clock.MergeRanges(s.getTenant(id).UncertainTimes, added)
	}
}

// addManifestRanges follows the read of the source's index, which drops a range only after the manifest has it.
func (s *streamSync) addManifestRanges(ctx context.Context) error {
	for id := range s.original.Tenants {
		s.getTenant(id)
	}
	return parallel.ForEach(ctx, slices.Collect(maps.Keys(s.index.Tenants)), tenantConcurrency, func(ctx context.Context, id chain.TenantID) error {
		stored, err := catalog.ReadManifest(ctx, s.source, id)
		if failure.IsDamage(err) {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.urgent[id] = true
			return nil // The ranges of a tenant without a manifest stay in the stream.
		} else if err != nil {
			return fmt.Errorf("source: %w", err)
		}
		isUrgent := stored.Manifest.RestrictsAccessOf(&manifest.Manifest{})
		s.noteAnnouncements(pack.Announcements{id: {Revision: stored.Revision, IsUrgent: isUrgent}})
		tenant := s.index.Tenants[id]
		tenant.UncertainTimes, err = timerecord.ReadRanges(ctx, s.source, id, clock.MergeRanges(tenant.UncertainTimes, stored.Manifest.UncertainTimes)...)
		return err
	})
}

// closeTimes gives each attachment a run that ends at its head. That closes no time while the writer's clock is in doubt.
func (s *streamSync) closeTimes() {
	times := s.original.Times
	isCertain := times != nil && len(times.Writer) == 0 && times.UncheckedAfter == 0
	for id, original := range s.original.Tenants {
		tenant := s.getTenant(id)
		for _, attachment := range listAttachments(original) {
			epoch, head, closedTime := attachment.OwnershipEpoch, attachment.Head, attachment.DetachedTime
			if epoch == original.OwnershipEpoch && head == original.Head {
				closedTime = s.original.GetClosedTime(id)
			}
			// A head that the source lists with its pieces may still be copied after a repair.
			if !tenant.HasReached(epoch, head.Txid, head.Time) && len(attachment.Pieces) == 0 {
				tenant.Runs = append(tenant.Runs, &mirrorindex.Run{OwnershipEpoch: epoch, Head: head})
			}
			if run := tenant.FindLatestRun(epoch); isCertain && run != nil && run.Head == head {
				run.ClosedTime = max(run.ClosedTime, closedTime)
			}
		}
	}
}

// copyMirrorIndex is followSource for a source that is itself a mirror.
func (s *streamSync) copyMirrorIndex(ctx context.Context, presentKeys map[string]bool) (err error) {
	if s.index, err = catalog.ReadMirrorIndex(ctx, s.source, s.id); err != nil {
		return fmt.Errorf("source: %w", err)
	}
	keys := slices.DeleteFunc(slices.Collect(maps.Keys(s.index.ListKeys())), func(key string) bool { return presentKeys[key] })
	return parallel.ForEach(ctx, keys, objectConcurrency, func(ctx context.Context, key string) error {
		return s.copier.withMemory(ctx, targetBundleBytes, func() error { return s.copyMirroredData(ctx, key) })
	})
}
