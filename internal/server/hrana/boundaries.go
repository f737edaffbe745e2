package hrana

import (
	"strings"

	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/sqlscript"
)

// boundary is what a statement does to the transaction of its stream, judged by its text.
type boundary uint8

const (
	boundaryNone boundary = iota
	boundaryBegin
	// boundarySavepoint begins a transaction unless one is open.
	boundarySavepoint
	// boundaryRelease may end a transaction: RELEASE, ROLLBACK TO, a conditional COMMIT, or a text that is unknown.
	boundaryRelease
	boundaryCommit
	boundaryRollback
)

func (b boundary) isEnd() bool { return b == boundaryCommit || b == boundaryRollback }

// mayEnd reports whether the sender of the statement expects an open transaction, and may consider it ended afterwards.
func (b boundary) mayEnd() bool { return b.isEnd() || b == boundaryRelease }

// boundaries summarizes the statements of a message.
type boundaries struct {
	// first and last skip the statements with boundaryNone.
	first, last boundary
	// onlyRollsBack is set if there is a statement, and each is a ROLLBACK.
	onlyRollsBack  bool
	statementCount int
}

func (b *boundaries) addBoundary(added boundary) {
	b.statementCount++
	b.onlyRollsBack = added == boundaryRollback && (b.onlyRollsBack || b.statementCount == 1)
	if b.first == boundaryNone {
		b.first = added
	}
	if added != boundaryNone {
		b.last = added
	}
}

func classifyBoundary(sql sqlReference, isConditional bool) boundary {
	switch effect := engine.ClassifyStatement(sql.text); {
	case !sql.hasText:
		return boundaryRelease
	case effect == engine.EffectBegin:
		return boundaryBegin
	case effect == engine.EffectSavepoint:
		return boundarySavepoint
	case !effect.IsFinish():
		return boundaryNone
	case !engine.IsTransactionEnd(sql.text):
		return boundaryRelease
	case effect == engine.EffectRollback:
		return boundaryRollback
	case isConditional:
		return boundaryRelease
	}
	return boundaryCommit
}

// findBoundaries reads the whole SQL text of m, so only a stream that has met a failure calls it.
func (m *Message) findBoundaries() (found boundaries) {
	switch sql := m.request.statement.sql; {
	case m.request.kind == "sequence" && sql.hasText:
		for scanner := sqlscript.NewScanner(strings.NewReader(sql.text), len(sql.text)+1); scanner.Scan(); {
			found.addBoundary(classifyBoundary(sqlReference{text: scanner.Statement().Text, hasText: true}, false))
		}
	case m.request.kind == "sequence" || m.request.kind == "execute":
		found.addBoundary(classifyBoundary(sql, false))
	}
	for index := range m.request.steps {
		step := &m.request.steps[index]
		found.addBoundary(classifyBoundary(step.statement.sql, step.condition != nil))
	}
	return found
}
