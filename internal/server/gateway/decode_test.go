package gateway

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/failure"
)

func FuzzDecodeBody(f *testing.F) {
	f.Add([]byte(`{"name": "copy", "txid": 1, "timestamp": "2026-03-01T14:03:07Z"}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		if err := (&Call{Body: body}).DecodeBody(&adminapi.ForkRequest{}); err != nil {
			require.Equal(t, failure.InvalidRequest, failure.CodeOf(err))
		} else {
			assert.True(t, json.Valid(body) || len(bytes.TrimSpace(body)) == 0)
		}
	})
}
