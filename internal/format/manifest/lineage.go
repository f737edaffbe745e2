package manifest

import (
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/commitlog"
)

// MaxLinkCount is the number of links that a Lineage keeps.
const MaxLinkCount = 128

// Lineage says from which state each txid above After, up to Through, continues. It grows only by reading
// the summary of every transaction, so a txid in that range without a link is known to be an ordinary commit.
type Lineage struct {
	After   chain.Txid `json:"after,omitempty"`
	Through chain.Txid `json:"through"`
	// Links is ascending.
	Links []Link `json:"links,omitempty"`
}

// Link is a txid that is not a commit: an in-place restore, a reset, or the base after a gap.
type Link struct {
	Txid chain.Txid `json:"txid"`
	// ParentTxid is the last of the tenant's own txids that Txid kept. For a reset it is the fork's origin.
	ParentTxid chain.Txid `json:"parent_txid"`
	// IsGap is set if the txids between the two were never read.
	IsGap bool `json:"gap,omitempty"`
	// SourceTxid is the state of a fork's source that Txid has, if ParentTxid is the origin and HasSourceTxid is set.
	// Both need format 6.
	SourceTxid    chain.Txid `json:"source_txid,omitempty"`
	HasSourceTxid bool       `json:"has_source_txid,omitempty"`
}

// GetLineage returns a copy of m.Lineage, or else the empty lineage at the tenant's first txid.
func (m *Manifest) GetLineage() *Lineage {
	if m.Lineage == nil {
		origin, _ := m.FindOrigin()
		return &Lineage{After: origin.Txid, Through: origin.Txid}
	}
	lineage := *m.Lineage
	lineage.Links = slices.Clone(lineage.Links)
	return &lineage
}

// AdvanceTo extends l to txid across gaps. If other txids are in between, it forgets everything through txid.
func (l *Lineage) AdvanceTo(txid chain.Txid, gaps []Gap) {
	for _, gap := range gaps {
		if gap.Parent.Txid <= l.Through && l.Through < gap.Base.Txid && gap.Base.Txid <= txid {
			l.truncate(gap.Parent.Txid)
			l.addLink(Link{Txid: gap.Base.Txid, ParentTxid: gap.Parent.Txid, IsGap: true})
		}
	}
	if l.Through < txid {
		*l = Lineage{After: txid, Through: txid}
	}
}

// AddRecord extends l if record ends the transaction after l.Through, and ignores any other.
func (l *Lineage) AddRecord(record chain.Record) {
	if !record.Final || record.Txid != l.Through+1 {
		return
	}
	if parentTxid, isRestore := commitlog.DecodeRestore(record.Summary.Changes); isRestore && parentTxid < record.Txid {
		l.addLink(Link{Txid: record.Txid, ParentTxid: parentTxid})
	} else if originTxid, sourceTxid, isReset := commitlog.DecodeReset(record.Summary.Changes); isReset && originTxid < record.Txid {
		l.addLink(Link{Txid: record.Txid, ParentTxid: originTxid, SourceTxid: sourceTxid, HasSourceTxid: true})
	} else if commitlog.IsOrdinaryCommit(record.Summary.Changes) {
		l.Through = record.Txid
	} else {
		l.AdvanceTo(record.Txid, nil)
	}
}

// Observe returns records, and adds each to l when it is read.
func (l *Lineage) Observe(records chain.Records) chain.Records {
	return func(yield func(chain.Record, error) bool) {
		for record, err := range records {
			if err == nil {
				l.AddRecord(record)
			}
			if !yield(record, err) {
				return
			}
		}
	}
}

func (l *Lineage) addLink(link Link) {
	if l.Links, l.Through = append(l.Links, link), link.Txid; len(l.Links) > MaxLinkCount {
		l.After, l.Links = l.Links[0].Txid, l.Links[1:]
	}
}

func (l *Lineage) truncate(last chain.Txid) {
	if l.isInGap(last) {
		l.After, l.Links = last, nil
	}
	l.After, l.Through = min(l.After, last), min(l.Through, last)
	l.Links = slices.DeleteFunc(l.Links, func(link Link) bool { return link.Txid > last })
}

func (l *Lineage) isInGap(txid chain.Txid) bool {
	return slices.ContainsFunc(l.Links, func(link Link) bool { return link.IsGap && link.ParentTxid < txid && txid < link.Txid })
}

// FindSourceLink returns the last link through which the state at txid continues a state of the source of a fork.
// If there is none, the link has originTxid as each of its txids.
func (l *Lineage) FindSourceLink(txid, originTxid chain.Txid) Link {
	for _, link := range slices.Backward(l.Links) {
		if link.Txid > txid {
			continue
		}
		if link.ParentTxid == originTxid && !link.IsGap {
			return link
		}
		txid = link.ParentTxid
	}
	return Link{Txid: originTxid, ParentTxid: originTxid, SourceTxid: originTxid, HasSourceTxid: true}
}

// CountDiscardedCommits returns how many of the tenant's own commits have led to the state at head, but not to that at target.
// A restore is not a commit, and the commits that it discarded do not count again.
// isKnown is false if the path between the two leaves the range of l.
func (l *Lineage) CountDiscardedCommits(head, target chain.Txid) (count uint64, isKnown bool) {
	if max(head, target) > l.Through {
		return 0, head == target
	}
	for index := len(l.Links) - 1; head != target; {
		later, earlier := max(head, target), min(head, target)
		for index >= 0 && l.Links[index].Txid > later {
			index--
		}
		step := Link{Txid: earlier, ParentTxid: earlier}
		if index >= 0 && l.Links[index].Txid > earlier {
			step = l.Links[index]
		}
		if step.Txid < l.After || l.isInGap(later) {
			return 0, false
		}
		if later == head {
			count, head = count+uint64(head-step.Txid), step.ParentTxid
		} else {
			target = step.ParentTxid
		}
	}
	return count, true
}
