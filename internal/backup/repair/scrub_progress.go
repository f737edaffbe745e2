package repair

import (
	"sync"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/formatgate"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// ScrubProgress is the state of a tenant's scrub. The manifest follows it, so that another owner or process resumes there.
type ScrubProgress struct {
	gate *formatgate.Gate

	mutex      sync.Mutex
	cursor     manifest.ScrubCursor
	scrubbedAt chain.Time
}

// NewScrubProgress resumes the scrub that m records.
func NewScrubProgress(m *manifest.Manifest, gate *formatgate.Gate) *ScrubProgress {
	return &ScrubProgress{gate: gate, cursor: m.Verification.ScrubCursor, scrubbedAt: m.Verification.ScrubbedAt}
}

func (p *ScrubProgress) applyTo(m *manifest.Manifest) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	m.Verification.ScrubbedAt = max(m.Verification.ScrubbedAt, p.scrubbedAt)
	if p.gate.Allows(formatgate.RecordFormat) {
		m.Verification.ScrubCursor = p.cursor
	}
}

// getLastActivity returns the start of the running scrub, or else the end of the last one.
func (p *ScrubProgress) getLastActivity() chain.Time {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return max(p.scrubbedAt, p.cursor.StartedAt)
}

func (p *ScrubProgress) getCursor() (cursor manifest.ScrubCursor, isRunning bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.cursor, p.cursor.StartedAt != 0
}

// startHistory states that the latest path, which starts at end, has just been read.
func (p *ScrubProgress) startHistory(end manifest.HistoryPosition, now chain.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.cursor.IsRepeated = p.cursor.StartedAt != 0; !p.cursor.IsRepeated {
		p.cursor.HistoryPosition = end
	}
	p.cursor.StartedAt = now
}

// advanceCursor moves the cursor from previous to next, or ends the scrub if that is nil. A repeated scrub starts at end.
func (p *ScrubProgress) advanceCursor(previous manifest.HistoryPosition, next *manifest.HistoryPosition, end manifest.HistoryPosition, now chain.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case p.cursor.StartedAt == 0 || p.cursor.HistoryPosition != previous: // A client's request has completed the scrub.
	case next != nil:
		p.cursor.HistoryPosition = *next
	case p.cursor.IsRepeated:
		p.cursor.HistoryPosition, p.cursor.IsRepeated, p.scrubbedAt = end, false, now
	default:
		p.cursor, p.scrubbedAt = manifest.ScrubCursor{}, now
	}
}

// completeScrub states that every object has been read since startedAt.
func (p *ScrubProgress) completeScrub(startedAt chain.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.scrubbedAt = max(p.scrubbedAt, startedAt); p.cursor.StartedAt <= startedAt {
		p.cursor = manifest.ScrubCursor{}
	}
}
