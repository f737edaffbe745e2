package emulator

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzParseRange(f *testing.F) {
	for _, header := range []string{"", "bytes=1-2", "bytes=-0", "bytes=--1", "bytes=3-", "bytes=0-9223372036854775807", "bytes=0-1,3-4"} {
		f.Add(header, uint32(5))
	}
	f.Fuzz(func(t *testing.T, header string, size uint32) {
		if selected, err := parseRange(header, int64(size)); err == nil {
			require.True(t, selected.offset >= 0 && selected.length >= 0 && selected.offset+selected.length <= int64(size), "%+v", selected)
		}
	})
}
