package auth

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/format/manifest"
)

// maxAncestorCount keeps a token below maxTokenLength.
const maxAncestorCount = 16

// Ancestor is an owner token through which another token was obtained. Its revocation ends that token too.
type Ancestor struct {
	Tenant     chain.TenantID `json:"tenant"`
	TenantName string         `json:"sub"`
	TokenID    string         `json:"jti"`
	Epoch      uint64         `json:"epoch,omitempty"`
}

// RevocationReader returns the revocations of the tenant id, whose name is name, even if that is deleted or has expired.
type RevocationReader func(ctx context.Context, id chain.TenantID, name string) (manifest.Tokens, error)

// BuildAncestors returns Grant.Ancestors for a token that the caller obtains.
func (i Identity) BuildAncestors() ([]Ancestor, error) {
	if i.Admin {
		return nil, nil
	}
	if len(i.Ancestors) >= maxAncestorCount {
		return nil, failure.Errorf(failure.Forbidden, "token %s was obtained through %d other tokens, which is the limit; "+
			"use the first of them, or a token that an administrator has issued", i.TokenID, len(i.Ancestors))
	}
	return append(slices.Clip(i.Ancestors), Ancestor{Tenant: i.Tenant, TenantName: i.TenantName, TokenID: i.TokenID, Epoch: i.Epoch}), nil
}

// CheckAncestors fails if a token through which the caller's was obtained is revoked, or if that cannot be determined.
func (i Identity) CheckAncestors(ctx context.Context, readRevocations RevocationReader) error {
	checkAncestor := func(ancestor Ancestor) error {
		tokens, err := readRevocations(ctx, ancestor.Tenant, ancestor.TenantName)
		if err != nil {
			return failure.Errorf(failure.Unavailable, "token %s was obtained through a token of tenant %q, whose revocations are unknown: %s",
				i.TokenID, ancestor.TenantName, err.Error())
		}
		if isRevoked(tokens, ancestor.TokenID, ancestor.Epoch) {
			return failure.Errorf(failure.Unauthorized, "token %s was obtained through token %s, which is revoked", i.TokenID, ancestor.TokenID)
		}
		return nil
	}
	switch len(i.Ancestors) {
	case 0:
		return nil
	case 1:
		return checkAncestor(i.Ancestors[0])
	}
	var group errgroup.Group
	for _, ancestor := range i.Ancestors {
		group.Go(func() error { return checkAncestor(ancestor) })
	}
	return group.Wait()
}

func isRevoked(tokens manifest.Tokens, tokenID string, epoch uint64) bool {
	_, isListed := tokens.Revoked[tokenID]
	return isListed || epoch < tokens.Epoch
}
