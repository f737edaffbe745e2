package apitest

import (
	"context"

	"bilberry.dev/bilberry/internal/base/adminapi"
)

// ReadUsage implements admin.ReportBackend, for a node that has counted nothing.
func (*Node) ReadUsage(context.Context, adminapi.UsageQuery, string, int) (adminapi.UsageReport, error) {
	return adminapi.UsageReport{}, nil
}

// ReadVerifications implements admin.ReportBackend, for a node that has verified nothing.
func (*Node) ReadVerifications(context.Context, adminapi.VerificationQuery, string, int) (adminapi.VerificationPage, error) {
	return adminapi.VerificationPage{}, nil
}

// CountRequest implements sqlapi.Tenant.
func (*Tenant) CountRequest() {}
