// Package copyrecord stores which node holds the initial copy of a followed file. It is only a hint.
package copyrecord

import (
	"context"
	"encoding/json"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/deletion"
	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

type record struct {
	Node string `json:"node"`
}

// ReadNode returns the node of the copy for tenant name, or "" if none is known.
func ReadNode(ctx context.Context, store objectstore.Store, name string) (string, error) {
	var stored record
	_, err := objectstore.GetValidated(ctx, store, layout.SourceCopy.FormatKey(name), func(data []byte) error { return json.Unmarshal(data, &stored) })
	if failure.IsDamage(err) {
		return "", nil
	}
	return stored.Node, err
}

// WriteNode records that node holds the copy for tenant name.
func WriteNode(ctx context.Context, store objectstore.Store, name, node string) error {
	data, err := json.Marshal(record{Node: node})
	if err == nil {
		_, err = store.Put(ctx, layout.SourceCopy.FormatKey(name), data, objectstore.PutOptions{})
	}
	return err
}

// ForgetNode removes the record of tenant name.
func ForgetNode(ctx context.Context, store objectstore.Store, name string) error {
	return deletion.DeleteDisposable(ctx, store, layout.SourceCopy.FormatKey(name))
}
