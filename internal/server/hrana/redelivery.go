package hrana

import "bilberry.dev/bilberry/internal/sqlite/engine"

// mayHaveCommitted reports whether the body, sent with a baton whose history is unknown, may follow a commit
// that the client has not seen: by an earlier delivery of the body, or by a COMMIT that it now tries to roll back.
func (b *requestBody) mayHaveCommitted(inTransaction bool) bool {
	isFirst := true
	for sql, isKnown := range b.iterateStatements {
		switch effect := engine.ClassifyStatement(sql); {
		case !isKnown || effect.IsFinish():
			return true
		case effect == engine.EffectWrite && (!inTransaction || !isFirst):
			return true // the failure of an earlier statement can end the transaction
		}
		isFirst = false
	}
	return false
}

// iterateStatements yields the text of each statement. It yields false for a script,
// and for text that an earlier body stored.
func (b *requestBody) iterateStatements(yield func(sql string, isKnown bool) bool) {
	stored := map[int32]string{}
	yieldReference := func(sql sqlReference) bool {
		if sql.hasText {
			return yield(sql.text, true)
		}
		text, found := stored[sql.id]
		return yield(text, found)
	}
	for _, request := range append([]streamRequest{{kind: "batch", steps: b.steps}}, b.requests...) {
		switch request.kind {
		case "store_sql":
			stored[request.statement.sql.id] = request.statement.sql.text
		case "sequence":
			if !yield("", false) {
				return
			}
		case "execute":
			if !yieldReference(request.statement.sql) {
				return
			}
		case "batch":
			for _, step := range request.steps {
				if !yieldReference(step.statement.sql) {
					return
				}
			}
		}
	}
}
