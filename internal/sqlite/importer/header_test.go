package importer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/chain"
)

func FuzzValidateHeader(f *testing.F) {
	f.Add(append([]byte(chain.SQLiteMagic+"\x00\x01\x02\x02"), make([]byte, headerSize)...))
	f.Fuzz(func(t *testing.T, header []byte) {
		if validateHeader(header) == nil {
			require.True(t, chain.IsValidPageSize(chain.DecodePageSize(header)))
			require.GreaterOrEqual(t, decodePageCount(header), int64(0))
		}
	})
}
