package recovery

import (
	"context"
	"fmt"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/store/watermark"
)

// truncateSource makes the Source of m, if it has one, describe a history that ends at last.
func (r *recovery) truncateSource(ctx context.Context, m *manifest.Manifest, last chain.Position) error {
	source := m.Source
	if source == nil {
		return nil
	}
	if source.IsCutOver && last.Txid < source.Watermark.Txid {
		// Only the file has the commits before the cutover.
		source.IsCutOver, source.Cutover = false, manifest.CutoverAttempt{}
	}
	if source.IsCutOver {
		return nil
	}
	// The agent's next heartbeat replaces its entry by one for the txid after the gap.
	record, err := watermark.Read(ctx, r.store, source.Agent)
	if err != nil {
		return fmt.Errorf("read the watermarks of agent %s: %w", source.Agent, err)
	}
	if closedTime := m.FindSourceClosedTime(last, record[m.Tenant]); closedTime > m.FindSourceClosedTime(last) {
		source.GapWatermarks = append(source.GapWatermarks, record[m.Tenant])
	}
	return nil
}
