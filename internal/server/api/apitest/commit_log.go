package apitest

import (
	"context"

	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/adminapi"
)

// SearchCommits returns one commit, at the first txid of query.
func (f *Tenant) SearchCommits(ctx context.Context, query restore.CommitQuery) (adminapi.CommitList, error) {
	return adminapi.CommitList{Commits: []adminapi.Commit{{Txid: query.FromTxid}}}, f.Cluster.runJob(ctx)
}
