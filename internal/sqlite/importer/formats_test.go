package importer_test

import (
	"archive/tar"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/base/adminapi"
)

func TestOtherFormatsAreNamed(t *testing.T) {
	var archive strings.Builder
	require.NoError(t, tar.NewWriter(&archive).WriteHeader(&tar.Header{Name: "./app.db"}))
	for start, cause := range map[string]string{
		archive.String(): "tar archive", "BZh91AY&SY": "bzip2", "\x04\x22\x4d\x18": "LZ4", "7z\xbc\xaf\x27\x1c": "7z",
		"\x37\x7f\x06\x82": "-wal file", "\x18\xe2\x2d\x00": "-shm file", "\xd9\xd5\x05\xf9\x20\xa1\x63\xd7": "-journal",
		"B\x00E\x00G\x00": "UTF-16LE", "\x00-\x00-": "UTF-16BE", "\xff\xfe\x00\x00": "UTF-32", "\x9a\x01": "encrypted",
	} {
		for _, format := range []adminapi.ImportFormat{adminapi.FormatDatabase, adminapi.FormatDump} {
			_, _, err := prepareInput(t, format, []byte(start+strings.Repeat("\x01", 1024)))
			require.ErrorContains(t, err, cause)
		}
	}
}
