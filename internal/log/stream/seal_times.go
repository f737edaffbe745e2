package stream

import (
	"context"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/store/timerecord"
)

// wasWrittenInFormat5 reports whether index or a pack above its mark has pack.Times.
func wasWrittenInFormat5(index *pack.Index, found unindexedSlots) bool {
	return index.Times != nil || slices.ContainsFunc(found.all, func(current slot) bool {
		return current.directory != nil && current.directory.Times != nil
	})
}

func (s sealer) mayWriteFormat5(index *pack.Index, found unindexedSlots) bool {
	return s.TimeRecorder != nil && (wasWrittenInFormat5(index, found) || s.TimeRecorder.FormatGate.Allows(formatgate.RecordFormat))
}

// addTimes states the uncertain ranges of the commits in found and seal, or before format 5 stores them in the time records.
// The answer to a pack's upload may be the first evidence of a pause, so only the stored index proves that a commit has its ranges.
func (s sealer) addTimes(
	ctx context.Context, index *pack.Index, found unindexedSlots, seal *pack.Pack, recovered timerecord.RecoveredCommits,
) error {
	recorder, isFormat5Log := s.TimeRecorder, wasWrittenInFormat5(index, found)
	if recorder == nil {
		return nil
	}
	if len(index.Lagging) > 0 && !isFormat5Log {
		if err := recorder.ReadWriterRanges(ctx, &recovered, s.id.Node); err != nil {
			return err
		}
	}
	// The log replaces the commits of a pack with damaged data, or after a lost one, but not its ranges.
	ranges := s.storedIndex.Times.GetTenants()
	attachTimes := map[chain.TenantID]chain.Time{}
	for _, current := range append(slices.Clip(found.all), slot{directory: seal}) {
		if current.directory != nil && !current.isSeal() {
			ranges = ranges.Merge(current.directory.Times.GetTenants())
			s.addPieceTimes(&recovered, current.directory, attachTimes)
		}
	}
	ranges = ranges.Merge(recorder.ListRecoveredRanges(recovered))
	if s.id.Node == recorder.Node {
		ranges = ranges.Merge(recorder.ListUnstored())
	}
	if !s.mayWriteFormat5(index, found) {
		return recorder.WriteRecords(ctx, &pack.Times{Tenants: ranges})
	}
	// A writer of an earlier format may have had members that keep no evidence, so every failover would refuse timestamps.
	if isFormat5Log {
		addUncheckedHeads(&recovered, index)
		evidence := s.ClockEvidence
		evidence.CheckedTime = max(evidence.CheckedTime, findCheckedTime(index, found))
		ranges = ranges.Merge(recorder.BoundUncheckedCommits(recovered, evidence))
	}
	seal.Times = index.Times.WithTenants(ranges)
	seal.Times.UncheckedAfter = 0
	seal.Times.Writer = slices.DeleteFunc(slices.Clone(seal.Times.Writer), pack.BoundsUncheckedLag)
	return nil
}

// addPieceTimes adds the commits in directory to recovered. attachTimes has the head time of each attach event so far.
func (s sealer) addPieceTimes(recovered *timerecord.RecoveredCommits, directory *pack.Pack, attachTimes map[chain.TenantID]chain.Time) {
	for _, event := range directory.Events {
		switch event.Kind {
		case pack.EventAttach:
			attachTimes[event.Tenant] = event.Head.Time
		case pack.EventPiece:
			previousTime := max(s.storedIndex.Tenants[event.Tenant].Head.Time, attachTimes[event.Tenant])
			recovered.AddCommits(event.Tenant, min(previousTime+1, event.Head.Time), event.Head.Time)
		}
	}
}

// findCheckedTime returns the commit time through which index or a later pack states that the store's clock has checked
// the writer's. That also covers the commits which the seal ships: those of a lagging tenant, or of a lost pack.
func findCheckedTime(index *pack.Index, found unindexedSlots) chain.Time {
	checkedTime := index.Times.GetCheckedTime(index.ClosedTime)
	for _, current := range found.all {
		if current.directory != nil && !current.isSeal() {
			checkedTime = max(checkedTime, current.directory.Times.GetCheckedTime(current.directory.ClosedTime))
		}
	}
	return checkedTime
}

// addUncheckedHeads adds the published commits that only slow answers of the store have followed.
func addUncheckedHeads(recovered *timerecord.RecoveredCommits, index *pack.Index) {
	for id, tenant := range index.Tenants {
		if index.Times.IsUnchecked(tenant.Head.Time) {
			recovered.AddUncheckedCommits(id, index.Times.UncheckedAfter+1, tenant.Head.Time)
		}
	}
}
