package mirror

import (
	"context"
	"fmt"
	"slices"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// VerifyTarget reads every object of target, a mirror of source, and replaces the damaged ones from
// source unless isDryRun is set. It returns its findings, or an error if it could not check a tenant.
func VerifyTarget(ctx context.Context, source, target objectstore.Store, isDryRun bool) ([]ObjectRepair, error) {
	report, err := Repair{Store: target, From: source, IsDryRun: isDryRun, ignoresAbsentTenants: true}.Run(ctx)
	if err != nil {
		return nil, fmt.Errorf("check the objects of the target: %w", err)
	}
	// The logs of source have grown since the last pass.
	report.LogObjects = slices.DeleteFunc(report.LogObjects, func(object ObjectRepair) bool {
		return object.IsRepaired && object.Code == failure.ObjectMissing
	})
	return report.listObjects(), report.CheckTenants()
}
