package cluster

import (
	"context"
	"slices"
	"time"

	"bilberry.dev/bilberry/internal/base/contextutil"
	"bilberry.dev/bilberry/internal/base/formatgate"
)

const (
	// maxUnassistedNodeCount is the largest new cluster in which every node reads every record.
	maxUnassistedNodeCount = ReadConcurrency
	founderPollInterval    = time.Second
	founderTimeout         = 20 * time.Second
)

// waitForFounder lets one node of a large new cluster find that all nodes read the current format. That takes two reads
// and a probe of each node, which the others then omit. The wait decides nothing: after it, they check for themselves.
func (u *FormatUpgrade) waitForFounder(ctx context.Context) {
	m := u.Membership
	nodes := m.ListActiveNodes()
	founder := slices.Min(nodes)
	if len(nodes) <= maxUnassistedNodeCount || founder == m.nodeID || m.Self().Version >= formatgate.MinPeerFormat {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, founderTimeout)
	defer cancel()
	for u.getFormatInUse() < formatgate.RecordFormat {
		_, _ = m.Probe(ctx, founder, 0) // It caches the founder's record.
		record := m.GetMember(founder).Record
		isOutdated := record.Node != "" && record.MaxFormat < formatgate.CurrentFormat
		if isOutdated || record.Removed || u.getFormatInUse() >= formatgate.RecordFormat || !contextutil.Sleep(ctx, founderPollInterval) {
			return
		}
	}
}
