package api

import (
	"cmp"
	"context"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// A fakeTenant records no source and no forks. test/lifecycle covers those on whole nodes.

func (t *fakeTenant) GetCreator() manifest.Creator { return manifest.Creator{} }

func (t *fakeTenant) GetShare() manifest.Share {
	return cmp.Or(t.share, manifest.Share{Tenant: t.id, Name: t.name})
}

func (t *fakeTenant) ReadCreatorTokens(context.Context, string) (manifest.Tokens, error) {
	return manifest.Tokens{}, nil
}

func (t *fakeTenant) ReadRevocations(context.Context, chain.TenantID, string) (manifest.Tokens, error) {
	return manifest.Tokens{}, nil
}

func (t *fakeTenant) ListForks(context.Context, string, string, int) (adminapi.TenantList, error) {
	return adminapi.TenantList{}, nil
}

func (t *fakeTenant) Reset(ctx context.Context, point chain.Point, _ bool) (chain.Position, chain.Txid, error) {
	return t.Restore(ctx, point)
}
