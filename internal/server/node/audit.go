package node

import (
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/formatgate"
)

// MayStoreRecords also holds between epochs, when a node accepts a loss or uploads its last records.
func (b backend) MayStoreRecords() bool {
	return b.membership.FormatGate.Allows(formatgate.RecordFormat)
}

func (b backend) GetStoreRefusal() error { return b.record.GetRefusal() }

func (b backend) ListLogReplicas() []string {
	current := b.current.Load()
	if current == nil {
		return nil
	}
	stats := current.Leader.Stats()
	isHealthy := func(node string) bool { return slices.Contains(stats.HealthyReplicas, node) }
	return slices.Concat(stats.HealthyReplicas, slices.DeleteFunc(slices.Clone(stats.Replicas), isHealthy))
}

func (b backend) FindCutoff(age time.Duration) chain.Time { return b.clock.FindCutoff(age) }
