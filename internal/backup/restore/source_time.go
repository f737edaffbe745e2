package restore

import (
	"context"
	"fmt"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/watermark"
)

// checkCaptured refuses resolved, the last stored commit at or before limit, unless it was also the last one of the
// tenant's source. The closed times from which resolved follows say nothing about commits that an agent still holds.
func (v *view) checkCaptured(ctx context.Context, limit chain.Time, resolved chain.Position) error {
	if v.manifest.Source == nil {
		return nil
	}
	loaded, err := v.loadTail(ctx)
	if err != nil {
		return err
	}
	m, err := v.readManifestAfterTail(ctx)
	if err != nil {
		return err
	}
	if period, isFound := m.Source.FindPeriod(limit); isFound {
		return newPeriodError(period, limit)
	}
	if m.MayLackPeriods() && limit > m.FindSourceClosedTime(m.Compacted) {
		return failure.Errorf(failure.NotBackedUp,
			"the mirror could not read the source's manifest, so %s may be in a period that the agent did not capture; select a txid", limit)
	}
	if m.Source.IsCutOver && resolved.Txid >= m.Source.Watermark.Txid {
		return nil
	}
	lost, isSuccessorLost := m.FindLostRange(resolved.Txid + 1)
	if resolved.Txid < loaded.head.Txid && !isSuccessorLost {
		return nil
	}
	closedTime, err := v.findSourceClosedTime(ctx, m, resolved, limit)
	switch {
	case err != nil || limit <= closedTime:
		return err
	case isSuccessorLost:
		return lost.Err()
	}
	return failure.Errorf(failure.NotBackedUp, "%s is not backed up: the backup reaches txid %d, and the agent of %s:%s has confirmed it through %s",
		chain.AtTime(limit), resolved.Txid, m.Source.Host, m.Source.Path, closedTime)
}

// readManifestAfterTail returns a manifest that has the periods before each commit of v's tail.
func (v *view) readManifestAfterTail(ctx context.Context) (*manifest.Manifest, error) {
	if v.ownerTail != nil {
		return v.manifest, nil
	}
	stored, err := catalog.ReadManifest(ctx, v.store, v.manifest.Tenant)
	if err != nil {
		return nil, fmt.Errorf("read the uncaptured periods: %w", err)
	}
	if stored.Manifest.Source == nil || v.manifest.HasLaterSourceThan(stored.Manifest) {
		return v.manifest, nil
	}
	return stored.Manifest, nil
}

// findSourceClosedTime reads the agent's record only if m does not close neededTime at position.
func (v *view) findSourceClosedTime(ctx context.Context, m *manifest.Manifest, position chain.Position, neededTime chain.Time) (chain.Time, error) {
	if closedTime := m.FindSourceClosedTime(position); closedTime >= neededTime {
		return closedTime, nil
	}
	record, err := watermark.Read(ctx, v.store, m.Source.Agent)
	if err != nil {
		return 0, fmt.Errorf("read the agent's watermarks: %w", err)
	}
	return m.FindSourceClosedTime(position, record[m.Tenant]), nil
}

// limitToSource returns the part of closedTime, which a stream proves for head, that holds for the tenant's source too.
func (v *view) limitToSource(ctx context.Context, head chain.Position, closedTime chain.Time) (chain.Time, error) {
	if m := v.manifest; m.Source == nil || m.Source.IsCutOver && head.Txid >= m.Source.Watermark.Txid {
		return closedTime, nil
	}
	sourceTime, err := v.findSourceClosedTime(ctx, v.manifest, head, closedTime)
	return min(closedTime, sourceTime), err
}

func newPeriodError(period manifest.SourcePeriod, limit chain.Time) error {
	refusal := failure.Errorf(failure.NotCaptured,
		"the agent did not capture the commits from %s to %s, which includes %s; txid %d is the last state before that, and txid %d the first one after it",
		period.FromTime, period.ToTime, limit, period.FromTxid, period.ToTxid)
	if period.IsCaptured {
		refusal = failure.Errorf(failure.TimestampUncertain,
			"the agent was stopped or delayed, or its clock was wrong, from %s to %s, so the last commit at or before %s is one of txids %d to %d; select one by txid",
			period.FromTime, period.ToTime, limit, period.FromTxid, period.ToTxid)
	}
	refusal.FromTxid, refusal.ToTxid = &period.FromTxid, &period.ToTxid
	return refusal
}
