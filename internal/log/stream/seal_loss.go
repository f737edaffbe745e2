package stream

import (
	"context"
	"log/slog"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/format/pack"
)

// maxClockSkew is how far the clock of a log's writer may have been ahead of its sealer's.
const maxClockSkew = 3 * time.Second

// mayLoseEntries reports whether the log that the sealer reads may lack an acknowledged or published entry.
func (s sealer) mayLoseEntries(index *pack.Index, found unindexedSlots) bool {
	return s.LacksQuorum || index.FindLoss(s.epoch) != nil || s.end < found.scannedOffset
}

// writeSealWithLoss is writeSeal for an epoch whose end is unknown. It keeps every
// pack that the log cannot replace, and records the loss in index.
func (s sealer) writeSealWithLoss(ctx context.Context, index *pack.Index) error {
	// Waiting, instead of closing a future time, keeps the next commits' times true.
	if !contextutil.Sleep(ctx, maxClockSkew) {
		return ctx.Err()
	}
	found, err := s.readThroughListedPacks(ctx, index)
	if err != nil {
		return err
	}
	if found.getEnd().isIntactSeal() {
		return s.adoptSeal(index, found.getEnd().directory)
	}
	slotCount := found.countThroughLastPack()
	seal := s.newSeal(index, slotCount)
	intactCount := found.applyIntactPrefix(index)
	loss := pack.Loss{Slot: pack.ID{Epoch: s.epoch, Sequence: index.Mark + 1}, EndOffset: s.end}
	var closedTimeLimits map[chain.TenantID]chain.Time
	if s.end < found.scannedOffset {
		if intactCount < slotCount {
			loss.EndOffset = index.ShippedOffset // The log replaces no lost pack, not even one that it covers.
		}
		closedTimeLimits = applyAcrossLostPacks(index, found.all[intactCount:slotCount])
	}
	body, completeOffset, err := s.applyLogTail(ctx, index, found, seal, dropRestOfTenant)
	if err != nil {
		return err
	}
	loss.EndOffset, loss.EndTime = min(loss.EndOffset, completeOffset), s.computeEndTime(index, found)
	index.RecordLoss(loss, closedTimeLimits)
	slog.Error("sealing an epoch that may lack acknowledged transactions",
		"stream", s.id.String(), "epoch", s.epoch, "first_lost_pack", loss.Slot.Key(s.id), "tenant_count", len(index.Tenants))
	return s.storeSeal(ctx, seal, index, body)
}

// applyAcrossLostPacks applies the packs of slots to index. For each tenant of which
// a lost pack may have held the latest commit, it returns the closed time before that pack.
func applyAcrossLostPacks(index *pack.Index, slots []slot) map[chain.TenantID]chain.Time {
	limits := map[chain.TenantID]chain.Time{}
	for _, current := range slots {
		if current.directory == nil || current.isSeal() {
			for id := range index.Tenants {
				if _, ok := limits[id]; !ok {
					limits[id] = index.GetClosedTime(id)
				}
			}
			continue
		}
		index.Apply(current.directory)
		// An event states its tenant's head, so it accounts for every earlier commit.
		for _, event := range current.directory.Events {
			delete(limits, event.Tenant)
		}
	}
	return limits
}
