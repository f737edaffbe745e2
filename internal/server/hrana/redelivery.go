package hrana

import (
	"strings"

	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/sqlscript"
)

// mayHaveCommitted reports whether the body, sent with a baton whose history is unknown, may follow a commit
// that the client has not seen: by an earlier delivery of the body, or by a COMMIT that it now tries to roll back.
func (b *requestBody) mayHaveCommitted(inTransaction bool) bool {
	isFirst := true
	for found := range b.iterateStatements {
		switch effect := engine.ClassifyStatement(found.sql); {
		case !found.isKnown || found.isScript || effect.IsFinish():
			return true
		case effect == engine.EffectWrite && (!inTransaction || !isFirst):
			return true // the failure of an earlier statement can end the transaction
		}
		isFirst = false
	}
	return false
}

// findLastControl returns the effect of the last statement that begins or ends a transaction or savepoint, or engine.EffectRead.
// An end counts only if it is well-formed, and a conditional one only after a BEGIN.
// It reads every script, so only failed requests and cursors use it.
func (b *requestBody) findLastControl() engine.Effect {
	last, hasBegun := engine.EffectRead, false
	for found := range b.iterateStatements {
		if !found.isKnown {
			last = engine.EffectBegin
		}
		for sql := range found.iterateParts {
			effect := engine.ClassifyStatement(sql)
			isVoidEnd := effect.IsEnd() && (!engine.IsTransactionEnd(sql) || found.isConditional && !hasBegun)
			if effect != engine.EffectRead && effect != engine.EffectWrite && !isVoidEnd {
				last, hasBegun = effect, hasBegun || effect == engine.EffectBegin
			}
		}
	}
	return last
}

// statementText is the SQL of a statement or script. It is unknown, and empty, if an earlier body has stored it.
type statementText struct {
	sql                              string
	isKnown, isScript, isConditional bool
}

// iterateParts yields the statements of a script, or else the whole text.
func (t statementText) iterateParts(yield func(sql string) bool) {
	if !t.isScript {
		yield(t.sql)
		return
	}
	for scanner := sqlscript.NewScanner(strings.NewReader(t.sql), len(t.sql)+1); scanner.Scan(); {
		if !yield(scanner.Statement().Text) {
			return
		}
	}
}

// iterateStatements yields each statement and script that b may run.
func (b *requestBody) iterateStatements(yield func(statementText) bool) {
	stored := map[int32]string{}
	yieldReference := func(sql sqlReference, found statementText) bool {
		if found.sql, found.isKnown = sql.text, sql.hasText; !sql.hasText {
			found.sql, found.isKnown = stored[sql.id]
		}
		return yield(found)
	}
	for _, request := range append([]streamRequest{{kind: "batch", steps: b.steps}}, b.requests...) {
		switch request.kind {
		case "store_sql":
			stored[request.statement.sql.id] = request.statement.sql.text
		case "execute", "sequence":
			if !yieldReference(request.statement.sql, statementText{isScript: request.kind == "sequence"}) {
				return
			}
		case "batch":
			for _, step := range request.steps {
				if !yieldReference(step.statement.sql, statementText{isConditional: step.condition != nil}) {
					return
				}
			}
		}
	}
}
