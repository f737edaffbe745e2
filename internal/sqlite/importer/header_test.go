package importer

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/base/vfs"
	"bilberry.dev/bilberry/internal/base/vfs/memfs"
)

func FuzzCheckHeader(f *testing.F) {
	header := append([]byte(chain.SQLiteMagic+"\x02\x00\x02\x02"), make([]byte, HeaderSize)...)
	f.Add(header, uint32(1024))
	f.Add(header, uint32(1025))
	header = append([]byte(nil), header...)
	header[pageCountOffset+3] = 2
	f.Add(header, uint32(512))
	f.Add(header, uint32(1025))
	f.Fuzz(func(t *testing.T, header []byte, fileSize uint32) {
		content := make([]byte, fileSize%(1<<20))
		copy(content, header)
		files := memfs.NewDisk(0).NewProcess(nil)
		require.NoError(t, vfs.WriteFile(files, "/upload", content))
		file, err := files.OpenFile("/upload", os.O_RDWR)
		require.NoError(t, err)
		defer file.Close()

		var report adminapi.ImportReport
		if err := checkHeader(file, Options{Overrides: []adminapi.ImportOverride{adminapi.AllowMissingWAL}}, &report); err != nil {
			require.Equal(t, failure.InvalidRequest, failure.CodeOf(err))
			return
		}
		size, err := file.Size()
		require.NoError(t, err)
		require.True(t, chain.IsValidPageSize(report.PageSize))
		require.Zero(t, size%int64(report.PageSize))
		require.GreaterOrEqual(t, size/int64(report.PageSize), max(1, decodePageCount(content)))
	})
}
