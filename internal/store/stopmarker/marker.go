// Package stopmarker stores the marker that a node leaves at each clean stop. Its key sorts after all data.
package stopmarker

import (
	"context"
	"encoding/json"
	"time"

	"bilberry.dev/bilberry/internal/store/layout"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// hedgeDelay is short because the tenants of a restarting node wait for Write.
const hedgeDelay = 150 * time.Millisecond

// Marker is the epoch that a node sealed at its last clean stop.
type Marker struct {
	Number uint64 `json:"number"`
	Epoch  uint64 `json:"epoch"`
	// StoreLead is how far the store's clock was ahead of the node's time. Unlike Last-Modified, it survives a copy.
	StoreLead time.Duration `json:"store_lead"`
}

// GetKey returns the key of the marker of node.
func GetKey(node string) string { return layout.StopMarker.FormatKey(node) }

// Write replaces the marker of node.
func Write(ctx context.Context, store objectstore.Store, node string, marker Marker) error {
	data, err := json.Marshal(marker)
	if err == nil {
		_, err = store.Put(ctx, GetKey(node), data, objectstore.PutOptions{HedgeAfter: hedgeDelay})
	}
	return err
}

// Read returns the marker of node. A missing or invalid marker is damage.
func Read(ctx context.Context, store objectstore.Store, node string) (marker Marker, err error) {
	_, err = objectstore.GetValidated(ctx, store, GetKey(node), func(data []byte) error { return json.Unmarshal(data, &marker) })
	return marker, err
}
