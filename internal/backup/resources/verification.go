package resources

import (
	"context"
	"fmt"
	"strings"

	"bilberry.dev/bilberry/internal/backup/scheduler"
	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
)

// RecordVerification reports a check of the tenant that ended with err. position is nil if the check has no txid.
// It leaves out a check that was interrupted, or whose point expired meanwhile. remarks state what it did not cover.
func (t *Tenant) RecordVerification(ctx context.Context, check adminapi.VerificationCheck, position *chain.Position, err error, remarks ...string) {
	code := failure.CodeOf(err)
	if t.OnVerification == nil || !failure.IsDamage(err) && err != nil && (ctx.Err() != nil || code == failure.PointExpired || code == failure.NotOwner) {
		return
	}
	verification := adminapi.Verification{
		Tenant: t.Name, TenantID: t.ID, Check: check, Requested: scheduler.IsExplicit(ctx), Result: adminapi.VerificationPassed,
	}
	if position != nil {
		verification.Txid, verification.Checksum = new(position.Txid), position.Checksum
	}
	if err != nil {
		verification.Result, remarks = string(code), append([]string{err.Error()}, remarks...)
	}
	verification.Message = fmt.Sprintf("%.1000s", strings.Join(remarks, "; "))
	t.OnVerification(verification)
}

// RecordRestore is RecordVerification for a restore of txid, which has reached restored unless it failed.
func (t *Tenant) RecordRestore(ctx context.Context, check adminapi.VerificationCheck, txid chain.Txid, restored chain.Position, err error, remarks ...string) {
	if err != nil {
		restored = chain.Position{Txid: txid}
	}
	t.RecordVerification(ctx, check, &restored, err, remarks...)
}
