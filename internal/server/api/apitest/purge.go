package apitest

import (
	"context"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// FindPurgeableTenant takes any tenant for a deleted one.
func (n *Node) FindPurgeableTenant(_ context.Context, name string, id chain.TenantID) (*manifest.Manifest, error) {
	return &manifest.Manifest{Name: name, Tenant: id}, nil
}

// PurgeTenant erases nothing.
func (n *Node) PurgeTenant(_ context.Context, planned *manifest.Manifest, request adminapi.PurgeRequest) (adminapi.PurgeResult, error) {
	return adminapi.NewPurgeResult(planned.Name, planned.Tenant, request.IsDryRun), nil
}
