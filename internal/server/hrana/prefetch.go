package hrana

import (
	"context"

	"bilberry.dev/bilberry/internal/sqlite/engine"
)

func (h *requestHandler) isPrefetchUseful() bool {
	return h.rejection == nil && h.stream.session.IsPrefetchUseful()
}

// prefetchWrites ignores the conditions of steps, which only makes it read too much.
func (h *requestHandler) prefetchWrites(ctx context.Context, steps []batchStep) {
	var statements []*engine.Statement
	for index := range steps {
		statement := steps[index].statement.Statement
		var err error
		if statement.SQL, err = h.stream.resolveSQL(steps[index].statement.sql); err != nil {
			break
		}
		statements = append(statements, &statement)
	}
	h.stream.session.EndBatch()
	h.stream.session.PrefetchWrites(ctx, statements)
	h.waitForCPU(ctx)
}
