package emulator

import (
	"encoding/base64"
	"hash/crc32"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzReadChunkedBody(f *testing.F) {
	f.Add("3;chunk-signature=0\r\nabc\r\n0\r\nx-amz-checksum-crc32:NSRBwg==\r\n\r\n", "3")
	f.Fuzz(func(t *testing.T, encoded, declaredSize string) {
		body, err := openRequestBody(&http.Request{Body: io.NopCloser(strings.NewReader(encoded)), Header: http.Header{
			payloadHashHeader:              {"STREAMING-UNSIGNED-PAYLOAD-TRAILER"},
			"X-Amz-Decoded-Content-Length": {declaredSize},
			"X-Amz-Trailer":                {"x-amz-checksum-crc32"},
		}}, maxDocumentSize)
		if err != nil {
			return
		}
		hasher, echo := crc32.NewIEEE(), http.Header{}
		if byteCount, err := body.copyTo(hasher, body.size); err == nil && body.verifyChecksums(echo) == nil {
			require.Equal(t, body.size, byteCount)
			require.Equal(t, base64.StdEncoding.EncodeToString(hasher.Sum(nil)), echo.Get(checksumPrefix+"Crc32"))
		}
	})
}
