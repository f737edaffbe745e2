package pack

import (
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
)

// Loss records that an epoch was sealed without proof that it holds every
// acknowledged or published transaction.
type Loss struct {
	// Slot is the epoch's first slot that had no intact pack.
	Slot ID `json:"slot"`
	// EndOffset is an offset below which the store lacks no entry of the log.
	EndOffset uint64 `json:"end_offset"`
	// EndTime is not exceeded by a commit time or closed time of the epoch.
	EndTime chain.Time `json:"end_time"`
}

// RecordLoss interrupts every tenant's latest attachment, which freezes its closed time.
// closedTimeLimits bounds that time for the tenants of which a lost pack may have held a commit.
func (x *Index) RecordLoss(loss Loss, closedTimeLimits map[chain.TenantID]chain.Time) {
	for id, tenant := range x.Tenants {
		tenant.DetachedTime, tenant.IsInterrupted = x.GetClosedTime(id), true
		if limit, ok := closedTimeLimits[id]; ok {
			tenant.DetachedTime = min(tenant.DetachedTime, limit)
		}
		x.Tenants[id] = tenant
	}
	x.Losses = slices.DeleteFunc(slices.Clone(x.Losses), func(other Loss) bool { return other.Slot.Epoch == loss.Slot.Epoch })
	x.Losses = append(x.Losses, loss)
	x.ClosedTime = max(x.ClosedTime, loss.EndTime)
}

// FindLoss returns the loss of epoch, or nil.
func (x *Index) FindLoss(epoch uint64) *Loss {
	if index := slices.IndexFunc(x.Losses, func(loss Loss) bool { return loss.Slot.Epoch == epoch }); index >= 0 {
		return &x.Losses[index]
	}
	return nil
}

// FindLatestLoss returns the last of Losses, or nil.
func (x *Index) FindLatestLoss() *Loss {
	if len(x.Losses) == 0 {
		return nil
	}
	return &x.Losses[len(x.Losses)-1]
}

func appendLoss(buffer []byte, loss Loss) []byte {
	return chain.AppendUvarints(appendID(buffer, loss.Slot), loss.EndOffset, uint64(loss.EndTime))
}

func readLoss(decoder *chain.Decoder) Loss {
	return Loss{Slot: readID(decoder), EndOffset: decoder.ReadUvarint(), EndTime: decoder.ReadTime()}
}
