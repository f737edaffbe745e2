package apitest

import (
	"context"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
)

// Revert implements admin.UndoCalls.
func (t *Tenant) Revert(ctx context.Context, _, last chain.Txid, _ adminapi.RevertRequest) (adminapi.RevertResult, error) {
	return adminapi.RevertResult{
		RevertReport: adminapi.RevertReport{Tables: []adminapi.RevertedTable{}, Conflicts: []adminapi.RevertConflict{}},
		UndoOutcome:  adminapi.UndoOutcome{UndoTxid: last, Txid: last + 1},
	}, t.Cluster.runJob(ctx)
}

// RestoreTable implements admin.UndoCalls.
func (t *Tenant) RestoreTable(ctx context.Context, point chain.Point, request adminapi.RestoreTableRequest) (adminapi.RestoreTableResult, error) {
	return adminapi.RestoreTableResult{
		RestoreTableReport: adminapi.RestoreTableReport{Table: request.Table, Indexes: []string{}, Triggers: []string{}, SearchIndexes: []string{}},
		Receipt:            adminapi.NewReceipt(ResolveFakePoint(point)),
	}, t.Cluster.runJob(ctx)
}
