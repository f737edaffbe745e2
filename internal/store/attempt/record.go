// Package attempt stores which operation a call with an attempt id has started, so that no node starts a second one.
package attempt

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

var recordFormat = chain.Format{Name: "attempt record", Magic: "BBAT", Version: 1}

// Digest identifies a call and its repetitions.
type Digest [sha256.Size]byte

func getKey(digest Digest) string { return layout.Attempt.FormatKey(hex.EncodeToString(digest[:])) }

// ClaimOperation returns the operation of digest, which is proposed unless another one was stored first.
// Only the returned operation may have an effect.
func ClaimOperation(ctx context.Context, store objectstore.Store, digest Digest, proposed adminapi.Operation) (adminapi.Operation, error) {
	body, err := json.Marshal(proposed)
	if err == nil {
		data := chain.AppendChecksum(append(recordFormat.EncodeHeader(), body...))
		_, err = store.Put(ctx, getKey(digest), data, objectstore.PutOptions{IfAbsent: true})
	}
	if errors.Is(err, objectstore.ErrPreconditionFailed) {
		return ReadOperation(ctx, store, digest)
	}
	return proposed, err
}

// ReadOperation returns the operation of digest as it was at its start, or failure.ObjectMissing if there is none.
func ReadOperation(ctx context.Context, store objectstore.Store, digest Digest) (operation adminapi.Operation, err error) {
	_, err = objectstore.GetValidated(ctx, store, getKey(digest), func(data []byte) (err error) {
		operation, err = DecodeRecord(data)
		return err
	})
	return operation, err
}

// DecodeRecord parses a stored record.
func DecodeRecord(data []byte) (operation adminapi.Operation, err error) {
	body, err := recordFormat.DecodeEnvelope(data)
	if err == nil {
		err = json.Unmarshal(body, &operation)
	}
	return operation, err
}
