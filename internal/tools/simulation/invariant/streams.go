package invariant

// This file holds the rules for the start of an ownership, and for the start and the end of an epoch.

import (
	"fmt"
	"path"
	"slices"
	"strings"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/format/pack"
	"bilberry.dev/bilberry/internal/tools/simulation/history"
)

// RecordClosedTime must be called with each backup_time that a client gets.
func (m *Monitor) RecordClosedTime(tenant chain.TenantID, closedTime chain.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.closedTimes[tenant] = max(m.closedTimes[tenant], closedTime)
}

// checkClosedTime checks that no clock can give a commit of a new owner a time that has already resolved.
func (m *Monitor) checkClosedTime(node string, previous, next *manifest.Manifest) {
	closedTime := m.closedTimes[next.Tenant]
	if next.Owner.Epoch <= previous.Owner.Epoch || next.Owner.ClosedTime >= closedTime || next.IsTombstone() {
		return
	}
	// The only record of that time may have been in a pack that is lost.
	if !m.hasDamagedStream(previous.Owner.Stream) {
		m.report("closed_time_reopened", "%s starts ownership %d of tenant %s with the closed time %s, expected at least %s",
			node, next.Owner.Epoch, next.Tenant, next.Owner.ClosedTime, closedTime)
	}
}

// BeforeIndexWrite must be called before a node overwrites a copy of the index of the stream id with next.
func (m *Monitor) BeforeIndexWrite(id chain.StreamID, next *pack.Index) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	isNewEpoch := next.Epoch > m.epochs[id]
	m.epochs[id] = max(m.epochs[id], next.Epoch)
	// The first epoch opens with the creation of the index, which is no overwrite.
	if !isNewEpoch || next.State != pack.StateOpen || next.Epoch == 1 {
		return
	}
	name := fmt.Sprintf("%010d-%010d", id.Number, next.Epoch)
	for _, node := range append([]string{id.Node}, next.Replicas...) {
		directory := path.Join(m.options.DataDirectory, "replicas", id.Node+"-"+name)
		if node == id.Node {
			directory = path.Join(m.options.DataDirectory, "log", name)
		}
		if !m.pathExists(node, directory) && !m.hasDiskFault(node, history.DiskReplacement) {
			m.report("epoch_without_copies", "epoch %d of stream %s opens, but %s lacks %s", next.Epoch, id, node, directory)
		}
	}
}

type streamEpoch struct {
	id    chain.StreamID
	epoch uint64
}

// RecordPack must be called with each intact pack or seal that a node has stored.
func (m *Monitor) RecordPack(stored *pack.Pack) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	epoch := streamEpoch{stored.Stream, stored.Epoch}
	switch sequence, isSealed := m.seals[epoch]; {
	case stored.SealedIndex != nil:
		m.seals[epoch] = stored.Sequence
	// A seal may take the slot of a confirmed pack that is lost, or that is collected and a rolled-back index lacks.
	case isSealed && stored.ConfirmedSequence >= sequence && !m.hasDamagedStream(stored.Stream):
		m.report("seal_overrun", "%s confirms the packs through %d, but slot %d holds a seal",
			stored.Key(stored.Stream), stored.ConfirmedSequence, sequence)
	}
}

// hasDamagedStream reports whether a fault has destroyed a pack of the stream id, or both copies of its index.
func (m *Monitor) hasDamagedStream(id chain.StreamID) bool {
	return slices.ContainsFunc(m.options.GetFaults().Damages, func(damage history.Damage) bool {
		return damage.Kind != history.OneRecordCopy && strings.HasPrefix(damage.Key, id.KeyPrefix())
	})
}
