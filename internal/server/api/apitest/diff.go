package apitest

import (
	"context"

	"bilberry.dev/bilberry/internal/base/adminapi"
)

// ReadDiff delivers an empty page, because a Tenant has no history. test/lifecycle covers diffs on whole nodes.
func (t *Tenant) ReadDiff(_ context.Context, _ adminapi.DiffQuery, deliver func(adminapi.DiffPage) error) error {
	return deliver(adminapi.DiffPage{Changes: []adminapi.RowChange{}})
}
