package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/failure"
)

func FuzzDecodeRecord(f *testing.F) {
	f.Add([]byte(`{"version":1,"node":"n1","url":"http://127.0.0.1:1","stream_number":2}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		if record, err := decodeRecord("n1", data); err == nil {
			require.Equal(t, "n1", record.Node)
		} else {
			require.Equal(t, failure.ObjectCorrupt, failure.CodeOf(err))
			require.Zero(t, record)
		}
	})
}
