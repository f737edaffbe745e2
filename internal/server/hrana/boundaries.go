package hrana

import (
	"strings"

	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/sqlscript"
)

// boundary is what a statement does to the transaction of its stream, judged by its text.
type boundary uint8

const (
	// The values are part of a marked baton.
	boundaryNone boundary = iota
	boundaryBegin
	// boundarySavepoint begins a transaction unless one is open.
	boundarySavepoint
	// boundaryRelease may end a transaction: RELEASE, ROLLBACK TO, a conditional COMMIT, or a message whose text is unknown.
	boundaryRelease
	boundaryCommit
	boundaryRollback
)

func (b boundary) isEnd() bool { return b == boundaryCommit || b == boundaryRollback }

// mayEnd reports whether the sender of the statement expects an open transaction, and may consider it ended afterwards.
func (b boundary) mayEnd() bool { return b.isEnd() || b == boundaryRelease }

// boundaries summarizes the statements of a request.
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

func classifyBoundary(sql string, isConditional bool) boundary {
	switch effect := engine.ClassifyStatement(sql); {
	case effect == engine.EffectBegin:
		return boundaryBegin
	case effect == engine.EffectSavepoint:
		return boundarySavepoint
	case !effect.IsFinish():
		return boundaryNone
	case !engine.IsTransactionEnd(sql):
		return boundaryRelease
	case effect == engine.EffectRollback:
		return boundaryRollback
	case isConditional:
		return boundaryRelease
	}
	return boundaryCommit
}

// findBoundaries reads the whole SQL text of b, so only a stream that has met a failure calls it.
// A text that an earlier body has stored counts as no boundary, since only the owner knows it.
func (b *requestBody) findBoundaries() (found boundaries) {
	addStatement := func(sql sqlReference, isConditional bool) {
		if !sql.hasText && b.message != nil {
			found.addBoundary(boundaryRelease)
		} else {
			found.addBoundary(classifyBoundary(sql.text, isConditional))
		}
	}
	requests := b.requests
	if len(requests) == 0 {
		requests = []streamRequest{{steps: b.steps}}
	}
	for _, request := range requests {
		switch sql := request.statement.sql; {
		case request.kind == "sequence" && sql.hasText:
			for scanner := sqlscript.NewScanner(strings.NewReader(sql.text), len(sql.text)+1); scanner.Scan(); {
				found.addBoundary(classifyBoundary(scanner.Statement().Text, false))
			}
		case request.kind == "sequence" || request.kind == "execute":
			addStatement(sql, false)
		}
		for _, step := range request.steps {
			addStatement(step.statement.sql, step.condition != nil)
		}
	}
	return found
}

func (m *Message) findBoundaries() boundaries {
	body := requestBody{requests: []streamRequest{m.request}, message: m}
	return body.findBoundaries()
}
