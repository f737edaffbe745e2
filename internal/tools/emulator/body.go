package emulator

import (
	"bufio"
	"bytes"
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"encoding/xml"
	"hash"
	"hash/crc32"
	"hash/crc64"
	"io"
	"maps"
	"net/http"
	"net/http/httputil"
	"net/textproto"
	"strconv"
	"strings"
	"sync"
)

const (
	maxUploadSize     = 5 << 30
	maxDocumentSize   = 4 << 20
	copyBufferSize    = 256 << 10
	payloadHashHeader = "X-Amz-Content-Sha256"
	checksumPrefix    = "X-Amz-Checksum-"
)

var crc64NVMETable = crc64.MakeTable(0x9a6c9329ac4bc9b5)

// checksumConstructors is keyed by the header that holds the checksum.
var checksumConstructors = map[string]func() hash.Hash{
	"Content-Md5":                md5.New,
	payloadHashHeader:            sha256.New,
	checksumPrefix + "Sha1":      sha1.New,
	checksumPrefix + "Sha256":    sha256.New,
	checksumPrefix + "Crc32":     func() hash.Hash { return crc32.NewIEEE() },
	checksumPrefix + "Crc32c":    func() hash.Hash { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) },
	checksumPrefix + "Crc64nvme": func() hash.Hash { return crc64.New(crc64NVMETable) },
}

var copyBuffers = sync.Pool{New: func() any { return new([copyBufferSize]byte) }}

// requestBody is a decoded request body and the checksums that the request declares.
type requestBody struct {
	reader  io.Reader
	size    int64
	header  http.Header
	hashers map[string]hash.Hash
	// framed is the aws-chunked stream, which ends with trailing headers; nil for a plain body.
	framed *bufio.Reader
}

func openRequestBody(request *http.Request, maxSize int64) (*requestBody, error) {
	body := &requestBody{reader: request.Body, size: request.ContentLength, header: request.Header.Clone(), hashers: map[string]hash.Hash{}}
	var sizeErr error
	payloadHash := body.header.Get(payloadHashHeader)
	if strings.HasPrefix(payloadHash, "STREAMING-") {
		body.framed = bufio.NewReader(request.Body)
		body.reader = httputil.NewChunkedReader(body.framed)
		body.size, sizeErr = strconv.ParseInt(body.header.Get("X-Amz-Decoded-Content-Length"), 10, 64)
	}
	if body.framed != nil || payloadHash == "UNSIGNED-PAYLOAD" {
		body.header.Del(payloadHashHeader)
	}
	if sizeErr != nil || body.size < 0 {
		return nil, newS3Error(http.StatusLengthRequired, "MissingContentLength", "the request must declare its content length")
	}
	if body.size > maxSize {
		return nil, newS3Error(http.StatusBadRequest, "EntityTooLarge", "the body has %d bytes, the limit is %d", body.size, maxSize)
	}
	for name, newHasher := range checksumConstructors {
		if body.header.Get(name) != "" || strings.EqualFold(body.header.Get("X-Amz-Trailer"), name) {
			body.hashers[name] = newHasher()
			body.reader = io.TeeReader(body.reader, body.hashers[name])
		}
	}
	return body, nil
}

// copyTo copies exactly length bytes, and returns the number copied.
func (b *requestBody) copyTo(destination io.Writer, length int64) (int64, error) {
	buffer := copyBuffers.Get().(*[copyBufferSize]byte)
	defer copyBuffers.Put(buffer)
	byteCount, err := io.CopyBuffer(destination, io.LimitReader(b.reader, length), buffer[:])
	if err == nil && byteCount < length {
		err = newS3Error(http.StatusBadRequest, "IncompleteBody", "the body is shorter than its declared %d bytes", b.size)
	}
	return byteCount, err
}

// verifyChecksums must follow the last copyTo. It adds the checksums that S3 echoes to echo.
func (b *requestBody) verifyChecksums(echo http.Header) error {
	if b.framed != nil {
		if excessCount, _ := io.CopyN(io.Discard, b.reader, 1); excessCount > 0 {
			return newS3Error(http.StatusBadRequest, "IncompleteBody", "the body is longer than its declared %d bytes", b.size)
		}
		// A malformed trailer leaves its checksum unset, which fails the comparison below.
		trailer, _ := textproto.NewReader(bufio.NewReader(io.LimitReader(b.framed, maxDocumentSize))).ReadMIMEHeader()
		maps.Copy(b.header, trailer)
	}
	for name, hasher := range b.hashers {
		actual := base64.StdEncoding.EncodeToString(hasher.Sum(nil))
		if name == payloadHashHeader {
			actual = hex.EncodeToString(hasher.Sum(nil))
		}
		if declared := b.header.Get(name); declared != actual {
			return newS3Error(http.StatusBadRequest, "BadDigest", "%s is %q, but the body has %q", name, declared, actual)
		}
		if strings.HasPrefix(name, checksumPrefix) {
			echo.Set(name, actual)
		}
	}
	return nil
}

func readXMLBody(request *http.Request, document any) error {
	body, err := openRequestBody(request, maxDocumentSize)
	if err != nil {
		return err
	}
	var content bytes.Buffer
	if _, err := body.copyTo(&content, body.size); err != nil {
		return err
	}
	// The checksum headers of CompleteMultipartUpload describe the object, not the document.
	if !request.URL.Query().Has("uploadId") {
		if err := body.verifyChecksums(http.Header{}); err != nil {
			return err
		}
	}
	if err := xml.Unmarshal(content.Bytes(), document); err != nil {
		return newS3Error(http.StatusBadRequest, "MalformedXML", "%v", err)
	}
	return nil
}
