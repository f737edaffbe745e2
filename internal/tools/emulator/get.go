package emulator

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"

	"bilberry.dev/bilberry/internal/tools/emulator/diskstore"
)

const defaultContentType = "application/octet-stream"

// byteRange is the part of an object that a response carries.
type byteRange struct {
	offset, length int64
	isPartial      bool
}

// parseRange ignores a malformed header and one with several ranges, as S3 does.
func parseRange(header string, size int64) (byteRange, error) {
	specification, hasUnit := strings.CutPrefix(header, "bytes=")
	firstText, lastText, hasSeparator := strings.Cut(specification, "-")
	first, firstErr := strconv.ParseInt(firstText, 10, 64)
	last, lastErr := strconv.ParseInt(lastText, 10, 64)
	switch {
	case !hasUnit || !hasSeparator:
		return byteRange{length: size}, nil
	case firstText == "" && lastErr == nil && last >= 0:
		first, last = max(0, size-last), size-1
	case firstErr == nil && lastText == "":
		last = size - 1
	case firstErr != nil || lastErr != nil || last < first:
		return byteRange{length: size}, nil
	}
	if first >= size {
		return byteRange{}, newS3Error(http.StatusRequestedRangeNotSatisfiable, "InvalidRange", "the object has %d bytes", size)
	}
	return byteRange{offset: first, length: min(last, size-1) - first + 1, isPartial: true}, nil
}

func (x *exchange) getObject() error {
	reader, err := x.server.objects.openObject(x.getName(x.key))
	if err != nil {
		return err
	}
	defer reader.Close()
	if err := readFailureErrors[reader.ReadFailure]; err != nil && x.request.Method == http.MethodGet {
		return err
	}
	selected, err := parseRange(x.request.Header.Get("Range"), reader.Size())
	if err = cmp.Or(checkIfMatch(x.request.Header.Get("If-Match"), reader.Object), err); err != nil {
		return err
	}
	status := setObjectHeaders(x.writer.Header(), reader.Object, selected)
	if isSameETag(x.request.Header.Get("If-None-Match"), reader.ETag) {
		return x.writeStatus(http.StatusNotModified)
	}
	if x.request.Method == http.MethodHead || selected.length == 0 {
		return x.writeStatus(status)
	}
	return x.sendContent(status, reader, selected)
}

// setObjectHeaders returns the response status.
func setObjectHeaders(header http.Header, object *diskstore.Object, selected byteRange) int {
	header.Set("Content-Type", defaultContentType)
	for name, value := range object.Headers {
		header.Set(name, value)
	}
	header.Set("ETag", object.ETag)
	header.Set("Last-Modified", object.Modified.Format(http.TimeFormat))
	header.Set("Accept-Ranges", "bytes")
	header.Set("Content-Length", strconv.FormatInt(selected.length, 10))
	if !selected.isPartial {
		return http.StatusOK
	}
	header.Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", selected.offset, selected.offset+selected.length-1, object.Size()))
	return http.StatusPartialContent
}

func (x *exchange) sendContent(status int, reader objectReader, selected byteRange) error {
	var destination io.Writer = x.writer
	fullLength := selected.length
	switch {
	case reader.ReadFailure == DamageCutBody:
		selected.length /= 2
	case x.fault.name == FaultAbort:
		selected.length = x.fault.drawOffset(selected.length)
	case x.fault.name == FaultCorruptRead:
		destination = &corruptingWriter{x.writer, x.fault.drawOffset(selected.length), byte(1 + x.fault.random.IntN(255))}
	}
	duration := x.takeTransferDuration(selected.length, x.server.profile.downloadBandwidth)
	if err := x.waitForResponseTime(); err != nil {
		return err
	}
	x.writer.WriteHeader(status)
	err := paceTransfer(x.request.Context(), selected.length, duration, func(offset, length int64) error {
		x.server.traffic.recordBytes(x, 0, length)
		return cmp.Or(reader.CopyRange(destination, selected.offset+offset, length), http.NewResponseController(x.writer).Flush())
	})
	if err != nil || selected.length < fullLength {
		return errDisconnect
	}
	return nil
}

// corruptingWriter XORs the byte at offset with mask.
type corruptingWriter struct {
	destination io.Writer
	offset      int64
	mask        byte
}

func (w *corruptingWriter) Write(data []byte) (int, error) {
	if w.offset >= 0 && w.offset < int64(len(data)) {
		data = bytes.Clone(data)
		data[w.offset] ^= w.mask
	}
	w.offset -= int64(len(data))
	return w.destination.Write(data)
}
