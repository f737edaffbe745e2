package pack

import (
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
)

// Run is the consecutive slots First to Last of one epoch. A seal among them is emptied, not deleted.
type Run struct {
	Epoch uint64 `json:"epoch"`
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
	// ReleasedAt is when an index without references to these packs was written. Zero means not yet.
	ReleasedAt chain.Time `json:"released_at,omitzero"`
}

func (x *Index) addRun(first, last uint64) {
	if first <= last {
		x.Runs = mergeRun(x.Runs, Run{Epoch: x.Epoch, First: first, Last: last})
	}
}

func mergeRun(runs []Run, next Run) []Run {
	if len(runs) > 0 {
		last := &runs[len(runs)-1]
		if last.Epoch == next.Epoch && last.Last+1 == next.First && last.ReleasedAt == next.ReleasedAt {
			last.Last = next.Last
			return runs
		}
	}
	return append(runs, next)
}

// FindUnreferenced returns the packs that are not released although no piece refers to them.
func (x *Index) FindUnreferenced() map[ID]bool {
	unreferenced := map[ID]bool{}
	for _, run := range x.Runs {
		for sequence := run.First; run.ReleasedAt == 0 && sequence <= run.Last; sequence++ {
			unreferenced[ID{run.Epoch, sequence}] = true
		}
	}
	for _, tenant := range x.Tenants {
		for _, attachment := range append(slices.Clip(tenant.Former), tenant.Attachment) {
			for _, piece := range attachment.Pieces {
				delete(unreferenced, piece.Pack)
			}
		}
	}
	// Only a run records when a reference ended, so the last seal of an abandoned stream stands for its segments.
	if x.State == StateAbandoned && len(x.Seals) > 0 && len(x.ListStreamSegments()) > 0 {
		delete(unreferenced, x.Seals[len(x.Seals)-1])
	}
	return unreferenced
}

// Release records that packs, a result of FindUnreferenced, have had no reference since now.
func (x *Index) Release(packs map[ID]bool, now chain.Time) {
	if len(packs) == 0 {
		return
	}
	var runs []Run
	for _, run := range x.Runs {
		if run.ReleasedAt != 0 {
			runs = append(runs, run)
			continue
		}
		for sequence := run.First; sequence <= run.Last; sequence++ {
			single := Run{Epoch: run.Epoch, First: sequence, Last: sequence}
			if packs[ID{run.Epoch, sequence}] {
				single.ReleasedAt = now
			}
			runs = mergeRun(runs, single)
		}
	}
	x.Runs = runs
}

// LimitReleaseTimes moves each release after now, which a clock that was ahead has recorded, to now.
func (x *Index) LimitReleaseTimes(now chain.Time) (changed bool) {
	x.Runs = slices.Clone(x.Runs)
	for index, run := range x.Runs {
		if run.ReleasedAt > now {
			x.Runs[index].ReleasedAt, changed = now, true
		}
	}
	return changed
}

// FindReleased returns the runs that were released at or before deadline.
func (x *Index) FindReleased(deadline chain.Time) []Run {
	return slices.DeleteFunc(slices.Clone(x.Runs), func(run Run) bool {
		return run.ReleasedAt == 0 || run.ReleasedAt > deadline
	})
}

// RemoveRuns removes deleted, a result of FindReleased.
func (x *Index) RemoveRuns(deleted []Run) {
	x.Runs = slices.DeleteFunc(x.Runs, func(run Run) bool { return slices.Contains(deleted, run) })
}

// IsVoid reports whether an object in slot id can never belong to the stream:
// a fenced writer created it, or a delayed request did after the slot was collected.
func (x *Index) IsVoid(id ID) bool {
	if !x.IsSealed(id.Epoch) && id.Compare(ID{x.Epoch, x.Mark}) > 0 {
		return false
	}
	return !slices.Contains(x.Seals, id) && !slices.ContainsFunc(x.Runs, func(run Run) bool {
		return run.Epoch == id.Epoch && run.First <= id.Sequence && id.Sequence <= run.Last
	})
}
