package node

import (
	"context"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/store/attempt"
)

func (b backend) ClaimAttempt(ctx context.Context, digest attempt.Digest, proposed adminapi.Operation) (adminapi.Operation, error) {
	if err := b.waitUntilJoined(ctx); err != nil {
		return adminapi.Operation{}, err
	}
	return attempt.ClaimOperation(ctx, b.store, digest, proposed)
}

func (b backend) ReadAttempt(ctx context.Context, digest attempt.Digest) (adminapi.Operation, error) {
	if err := b.waitUntilJoined(ctx); err != nil {
		return adminapi.Operation{}, err
	}
	return attempt.ReadOperation(ctx, b.store, digest)
}
