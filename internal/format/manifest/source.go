package manifest

import (
	"cmp"
	"slices"

	"bilberry.dev/bilberry/internal/base/chain"
)

// maxSourcePeriodCount bounds Source.Periods. Beyond it the two with the least time between them are merged.
const maxSourcePeriodCount = 1024

// Source describes the file whose commits a tenant receives from an agent, or received until its cutover. It needs format 5.
//
// Such a commit has the time at which the application made it, which may precede every closed time of a stream or
// an Ownership. Only a later commit or a Watermark proves that it was the last one at or before a time.
type Source struct {
	// Agent names the record that has the tenant's later watermarks.
	Agent string `json:"agent"`
	Host  string `json:"host"`
	Path  string `json:"path"`
	// Epoch starts at 1, and increases with each registration of an agent, which was at RegisteredAt.
	Epoch        uint64     `json:"epoch"`
	RegisteredAt chain.Time `json:"registered_at"`
	Watermark    Watermark  `json:"watermark"`
	// GapWatermarks has earlier ones whose txid precedes a Gap, and so has no successor that could replace them.
	GapWatermarks []Watermark `json:"gap_watermarks,omitempty"`
	// Periods, ordered by FromTime, lists the retained times that select no commit.
	Periods []SourcePeriod `json:"periods,omitempty"`
	// PeriodRevision increases with each addition to Periods.
	PeriodRevision uint64 `json:"period_revision,omitempty"`
	// Cutover, if not zero, is the attempt for which the agent may have fenced the file.
	Cutover CutoverAttempt `json:"cutover,omitzero"`
	// AbortID, if not empty, asks the agent to remove any fence of the file, also one whose attempt a recovery has lost.
	AbortID string `json:"abort_id,omitempty"`
	// IsCutOver makes the tenant writable. Watermark then has the last commit of the file.
	IsCutOver bool `json:"cut_over,omitempty"`
}

// Watermark states that the commit after Txid has a later time than Time, and that
// the periods through Time are known at PeriodRevision. Checksum is Checksum.Lo at Txid.
type Watermark struct {
	Txid           chain.Txid `json:"txid"`
	Checksum       uint64     `json:"checksum"`
	Time           chain.Time `json:"time"`
	PeriodRevision uint64     `json:"period_revision,omitempty"`
}

// SourcePeriod is an inclusive range of times. FromTxid is the last commit before it, and ToTxid the first state after it.
type SourcePeriod struct {
	chain.Range
	// IsCaptured is set if every commit of the period has a txid, and only their times are unknown.
	IsCaptured bool `json:"captured,omitempty"`
}

// CutoverAttempt is a cutover whose checks have passed on a database with SchemaCookie.
type CutoverAttempt struct {
	ID           string `json:"id"`
	SchemaCookie uint32 `json:"schema_cookie"`
	// Checksum is that of both sides once the attempt has finished.
	Checksum chain.Checksum `json:"checksum,omitzero"`
}

// IsFollowing reports whether only an agent may commit to the tenant.
func (m *Manifest) IsFollowing() bool { return m.Source != nil && !m.Source.IsCutOver }

// IsCapturedTxid reports whether another SQLite library than a node's has written the state at txid.
func (m *Manifest) IsCapturedTxid(txid chain.Txid) bool {
	return m.IsFollowing() || m.Source != nil && txid <= m.Source.Watermark.Txid
}

// HasLaterSourceThan reports whether m has a period or a cutover that previous lacks. Later commits depend on both.
func (m *Manifest) HasLaterSourceThan(previous *Manifest) bool {
	earlier := cmp.Or(previous.Source, &Source{})
	return m.Source != nil && (m.Source.PeriodRevision > earlier.PeriodRevision || m.Source.IsCutOver && !earlier.IsCutOver)
}

// FindSourceClosedTime returns the time through which position is the last commit, according to its own time,
// the Source of m and watermarks.
func (m *Manifest) FindSourceClosedTime(position chain.Position, watermarks ...Watermark) chain.Time {
	closedTime := position.Time
	if slices.ContainsFunc(m.Gaps, func(gap Gap) bool { return gap.Base.Txid == position.Txid }) {
		closedTime-- // The file need not have had this state at that time.
	}
	for _, candidate := range slices.Concat(watermarks, m.Source.GapWatermarks, []Watermark{m.Source.Watermark}) {
		if candidate.Txid == position.Txid && candidate.Checksum == position.Checksum.Lo && candidate.PeriodRevision <= m.Source.PeriodRevision {
			closedTime = max(closedTime, candidate.Time)
		}
	}
	return closedTime
}

// NewWatermark returns the Watermark that closes closedTime at position.
func (s *Source) NewWatermark(position chain.Position, closedTime chain.Time) Watermark {
	return Watermark{Txid: position.Txid, Checksum: position.Checksum.Lo, Time: closedTime, PeriodRevision: s.PeriodRevision}
}

// SelectLater returns the later one of w and other.
func (w Watermark) SelectLater(other Watermark) Watermark {
	if cmp.Or(cmp.Compare(other.Txid, w.Txid), cmp.Compare(other.Time, w.Time)) > 0 {
		return other
	}
	return w
}

// PrecedesGap reports whether txid is the last state before a Gap.
func (m *Manifest) PrecedesGap(txid chain.Txid) bool {
	return slices.ContainsFunc(m.Gaps, func(gap Gap) bool { return gap.GetLastRestorable().Txid == txid })
}

// AddWatermark makes added the Watermark of m's Source if it is later, and keeps the other one if that precedes a gap.
func (m *Manifest) AddWatermark(added Watermark) {
	source := m.Source
	if added == (Watermark{}) || added.PeriodRevision > source.PeriodRevision {
		return
	}
	earlier, later := source.Watermark, source.Watermark.SelectLater(added)
	if later != added {
		earlier = added
	}
	if source.Watermark = later; earlier.Txid < later.Txid && !slices.Contains(source.GapWatermarks, earlier) {
		source.GapWatermarks = slices.DeleteFunc(append(source.GapWatermarks, earlier), func(kept Watermark) bool { return !m.PrecedesGap(kept.Txid) })
	}
}

// FindPeriod returns a period that contains instant, and prefers one that is not captured.
func (s *Source) FindPeriod(instant chain.Time) (found SourcePeriod, isFound bool) {
	for _, period := range s.Periods {
		if period.FromTime <= instant && instant <= period.ToTime && (!isFound || found.IsCaptured) {
			found, isFound = period, true
		}
	}
	return found, isFound
}

// Merge returns the least period that covers p and other.
func (p SourcePeriod) Merge(other SourcePeriod) SourcePeriod {
	return SourcePeriod{IsCaptured: p.IsCaptured && other.IsCaptured, Range: chain.Range{
		FromTxid: min(p.FromTxid, other.FromTxid), ToTxid: max(p.ToTxid, other.ToTxid),
		FromTime: min(p.FromTime, other.FromTime), ToTime: max(p.ToTime, other.ToTime),
	}}
}

// CanMerge reports whether p and other are of one kind, and overlap or adjoin.
func (p SourcePeriod) CanMerge(other SourcePeriod) bool {
	return p.IsCaptured == other.IsCaptured && p.FromTime-1 <= other.ToTime && other.FromTime-1 <= p.ToTime
}

// AddSourcePeriod merges added into the periods of m, and removes those that have expired.
func (m *Manifest) AddSourcePeriod(added SourcePeriod) {
	var periods []SourcePeriod
	for _, period := range m.Source.Periods {
		if period.CanMerge(added) {
			added = added.Merge(period)
		} else if period.ToTime >= m.Horizon.Time {
			periods = append(periods, period)
		}
	}
	periods = append(periods, added)
	slices.SortStableFunc(periods, func(a, b SourcePeriod) int { return cmp.Compare(a.FromTime, b.FromTime) })
	if len(periods) > maxSourcePeriodCount {
		closest := 0
		for index := range len(periods) - 1 {
			if periods[index+1].FromTime-periods[index].ToTime < periods[closest+1].FromTime-periods[closest].ToTime {
				closest = index
			}
		}
		periods = slices.Replace(periods, closest, closest+2, periods[closest].Merge(periods[closest+1]))
	}
	if !slices.Equal(periods, m.Source.Periods) {
		m.Source.Periods = periods
		m.Source.PeriodRevision++
	}
}

// ListUncapturedRanges returns the retained periods whose commits are unknown.
func (m *Manifest) ListUncapturedRanges() []chain.Range { return m.listPeriodRanges(false) }

// ListUncertainRanges returns the retained periods of which only the commit times are unknown.
func (m *Manifest) ListUncertainRanges() []chain.Range { return m.listPeriodRanges(true) }

func (m *Manifest) listPeriodRanges(isCaptured bool) (ranges []chain.Range) {
	for _, period := range m.Source.Periods {
		if period.IsCaptured == isCaptured && period.ToTime >= m.Horizon.Time {
			ranges = append(ranges, period.Range)
		}
	}
	return ranges
}
