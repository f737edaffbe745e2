package hrana

import "maps"

// listStatements returns the text of each statement that b may run, given the SQL that its stream has stored.
func (b *requestBody) listStatements(stored *sqlStore) (statements []string) {
	store := sqlStore{storedSQL: maps.Clone(stored.storedSQL), storedBytes: stored.storedBytes}
	addStatement := func(reference sqlReference) {
		if sql, err := store.resolveSQL(reference); err == nil {
			statements = append(statements, sql)
		}
	}
	addSteps := func(steps []batchStep) {
		for index := range steps {
			addStatement(steps[index].statement.sql)
		}
	}
	addSteps(b.steps)
	for index := range b.requests {
		switch request := &b.requests[index]; request.kind {
		case "store_sql":
			_ = store.storeSQL(request.statement.sql) // The stream's store refuses the same texts.
		case "close_sql":
			store.removeSQL(request.statement.sql.id)
		default:
			addStatement(request.statement.sql)
			addSteps(request.steps)
		}
	}
	return statements
}
