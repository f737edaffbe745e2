package apitest

import (
	"cmp"
	"context"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
)

//revive:disable:exported Fakes are described by their interfaces, and helpers by their names.

// A Tenant records no source and no forks. test/lifecycle covers those on whole nodes.

func (t *Tenant) GetCreator() manifest.Creator { return manifest.Creator{} }

func (t *Tenant) GetShare() manifest.Share {
	return cmp.Or(t.Share, manifest.Share{Tenant: t.id, Name: t.name})
}

func (t *Tenant) ReadCreatorTokens(context.Context, string) (manifest.Tokens, error) {
	return manifest.Tokens{}, nil
}

func (t *Tenant) ReadRevocations(context.Context, chain.TenantID, string) (manifest.Tokens, error) {
	return manifest.Tokens{}, nil
}

func (t *Tenant) ListForks(context.Context, string, string, int) (adminapi.TenantList, error) {
	return adminapi.TenantList{}, nil
}

func (t *Tenant) Reset(ctx context.Context, parameters adminapi.RestoreParameters) (adminapi.RestoreResult, error) {
	return t.Restore(ctx, parameters)
}
