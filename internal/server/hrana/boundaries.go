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
	// boundaryRelease may end a transaction: RELEASE, ROLLBACK TO, a conditional end, or a message whose text is unknown.
	boundaryRelease
	boundaryCommit
	boundaryRollback
	// boundaryUnknown stands for a refused body over HTTP whose effect on the transaction the refusing node cannot tell.
	boundaryUnknown
	// boundaryUnread stands for a request over HTTP whose statements no node has seen, and that may never have been sent.
	boundaryUnread
)

func (b boundary) isEnd() bool { return b == boundaryCommit || b == boundaryRollback }

// mayEnd reports whether the sender of the statement expects an open transaction, and may consider it ended afterwards.
func (b boundary) mayEnd() bool {
	return b.isEnd() || b == boundaryRelease || b == boundaryUnknown || b == boundaryUnread
}

// boundaries summarizes the statements of a request.
type boundaries struct {
	// first and last skip the statements with boundaryNone.
	first, last boundary
	// isFirstConditionalRollback is set if first stands for a conditional ROLLBACK, which the Go driver appends to every script.
	isFirstConditionalRollback bool
	// startsWithRollback is set if first stands for a ROLLBACK or ROLLBACK TO, and describesRollbackTo if described does for the latter.
	startsWithRollback, describesRollbackTo bool
	// digest is the result of digestStatements.
	digest uint64
	// hasAutocommitQuery is set if there is a get_autocommit.
	hasAutocommitQuery bool
	// These include conditional statements. hasFinish stands for engine.Effect.IsFinish.
	hasStart, hasWrite, hasCommit, hasRelease, hasFinish bool
	// described is the last boundary that may end a transaction among the texts that are only described.
	described boundary
	// onlyRollsBack is set if there is a statement, and each is a ROLLBACK.
	onlyRollsBack bool
	// hasUnknownText is set if a statement refers to stored SQL that was not available.
	hasUnknownText bool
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

// addEffect records the effect of a statement that may run.
func (b *boundaries) addEffect(effect engine.Effect) {
	if b.first == boundaryNone && !b.hasFinish && !b.hasStart {
		b.startsWithRollback = effect == engine.EffectRollback || effect == engine.EffectRollbackTo
	}
	b.hasStart = b.hasStart || effect == engine.EffectBegin || effect == engine.EffectSavepoint
	b.hasWrite = b.hasWrite || effect == engine.EffectWrite
	b.hasCommit = b.hasCommit || effect == engine.EffectCommit
	b.hasRelease = b.hasRelease || effect == engine.EffectRelease
	b.hasFinish = b.hasFinish || effect.IsFinish()
}

// mayLeaveWrites reports whether writes can join the open transaction although the request's end fails or is skipped.
func (b *boundaries) mayLeaveWrites() bool {
	return b.isFirstConditionalRollback || b.hasWrite && !b.hasCommit && !b.first.isEnd()
}

// discardsEarlierWrites reports whether the request is meant to roll back writes of earlier requests.
func (b *boundaries) discardsEarlierWrites() bool {
	return b.startsWithRollback && !b.isFirstConditionalRollback
}

// getRefusedEnd returns the state to record if the request fails. A driver describes a prepared statement
// before it runs it, and reports that failure as the statement's. Another client only prepares the statement
// and continues its transaction, so a described ROLLBACK counts as a COMMIT, after which no other statement runs.
func (b *boundaries) getRefusedEnd() refusedEnd {
	switch {
	case b.last.mayEnd():
		return refusedEnd{refused: b.last, needsRollback: b.discardsEarlierWrites() && b.statementCount == 1}
	case b.described.isEnd():
		return refusedEnd{refused: boundaryCommit}
	}
	return refusedEnd{refused: b.described, needsRollback: b.describesRollbackTo}
}

// getRepeatableEnd is getRefusedEnd for a request of which no statement has run, so that it cannot have begun the transaction.
func (b *boundaries) getRepeatableEnd() refusedEnd {
	end := b.getRefusedEnd()
	isReopening := b.hasFinish && !b.last.mayEnd()
	if isReopening {
		end.refused = boundaryRelease // The client may consider the transaction ended, and the next one not begun.
	}
	if (isReopening || b.last == boundaryRelease || b.last == boundaryCommit) && b.first != boundaryBegin {
		end.digest = b.digest
	}
	// Knex reports a nested transaction whose RELEASE fails as failed, and sends no ROLLBACK TO.
	end.needsRollback = end.needsRollback || b.discardsEarlierWrites() || b.hasRelease && b.statementCount == 1
	return end
}

// addSteps adds the steps of a batch. classify returns the boundary of a statement without its condition.
func (b *boundaries) addSteps(steps []batchStep, classify func(sqlReference) boundary) {
	// The elements before and after those of steps are boundaryNone.
	plain := make([]boundary, len(steps)+2)
	for index := range steps {
		plain[index+1] = classify(steps[index].statement.sql)
	}
	for index := range steps {
		switch previous, current, next := plain[index], plain[index+1], plain[index+2]; {
		case steps[index].condition == nil || !current.isEnd():
			b.addBoundary(current)
		// Drivers follow a COMMIT with a ROLLBACK for its failure, and one of the two ends the transaction.
		case current == boundaryCommit && next == boundaryRollback, current == boundaryRollback && previous == boundaryCommit:
			b.addBoundary(boundaryCommit)
		// This condition depends on no statement that would have continued the transaction.
		case current == boundaryRollback && (index == 0 || b.onlyRollsBack):
			b.addBoundary(boundaryRollback)
		default:
			if b.first == boundaryNone {
				b.isFirstConditionalRollback = current == boundaryRollback
			}
			b.addBoundary(boundaryRelease)
		}
	}
}

func classifyBoundary(sql string) boundary {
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
	}
	return boundaryCommit
}

// findBoundaries reads the whole SQL text of b, so most requests avoid it.
func (b *requestBody) findBoundaries() (found boundaries) {
	storedByBody := map[int32]string{}
	resolveText := func(sql sqlReference) (text string, isKnown bool) {
		if sql.hasText {
			return sql.text, true
		}
		if text, isKnown = storedByBody[sql.id]; !isKnown {
			text, isKnown = b.storedSQL[sql.id]
		}
		return text, isKnown
	}
	classify := func(sql sqlReference) boundary {
		text, isKnown := resolveText(sql)
		if found.hasUnknownText = found.hasUnknownText || !isKnown; !isKnown && b.message != nil {
			return boundaryRelease
		}
		return classifyBoundary(text)
	}
	addStatement := func(sql sqlReference) boundary {
		if text, isKnown := resolveText(sql); isKnown {
			found.addEffect(engine.ClassifyStatement(text))
		}
		return classify(sql)
	}
	found.digest = b.digestStatements()
	found.addSteps(b.steps, addStatement)
	for _, request := range b.requests {
		switch sql := request.statement.sql; request.kind {
		case "store_sql":
			storedByBody[sql.id] = sql.text
		case "get_autocommit":
			found.hasAutocommitQuery = true
		case "execute":
			found.addBoundary(addStatement(sql))
		case "describe":
			if described := classify(sql); described.mayEnd() {
				text, _ := resolveText(sql)
				found.described, found.describesRollbackTo = described, engine.ClassifyStatement(text) == engine.EffectRollbackTo
			}
		case "sequence":
			text, isKnown := resolveText(sql)
			if !isKnown {
				found.addBoundary(classify(sql))
			}
			for scanner := sqlscript.NewScanner(strings.NewReader(text), len(text)+1); scanner.Scan(); {
				found.addBoundary(addStatement(sqlReference{text: scanner.Statement().Text, hasText: true}))
			}
		default:
			found.addSteps(request.steps, addStatement)
		}
	}
	return found
}

func (m *Message) findBoundaries() boundaries {
	body := requestBody{requests: []streamRequest{m.request}, message: m}
	return body.findBoundaries()
}
