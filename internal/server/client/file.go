package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync/atomic"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/delivery"
	"bilberry.dev/bilberry/internal/base/progress"
)

// Upload is the input of an import.
type Upload struct {
	Format  adminapi.ImportFormat
	Content io.Reader
	// Size is the length of Content in bytes, or -1 if that is unknown.
	Size int64
	// Allow lists values of adminapi.ImportOverride, separated by commas.
	Allow    string
	Settings adminapi.TenantSettings
}

// ImportTenant creates a tenant from a SQLite file of size bytes, or of unknown size if that is -1.
func (c *Client) ImportTenant(ctx context.Context, name string, database io.Reader, size int64) (adminapi.TenantStatus, error) {
	result, err := c.ImportUpload(ctx, name, Upload{Format: adminapi.FormatDatabase, Content: database, Size: size})
	return result.TenantStatus, err
}

// ImportUpload creates a tenant from a SQLite file or a SQL dump.
func (c *Client) ImportUpload(ctx context.Context, name string, upload Upload) (result adminapi.ImportResult, err error) {
	err = c.sendUpload(ctx, getTenantPath(name), upload, &result)
	return result, err
}

// CheckImport is the dry run of ImportUpload.
func (c *Client) CheckImport(ctx context.Context, name string, upload Upload) (report adminapi.ImportReport, err error) {
	err = c.sendUpload(ctx, getTenantPath(name)+"?dry_run=true", upload, &report)
	return report, err
}

func (c *Client) sendUpload(ctx context.Context, path string, upload Upload, result any) error {
	request, err := c.newRequest(ctx, http.MethodPut, path, nil)
	if err != nil {
		return err
	}
	query, settings := request.URL.Query(), upload.Settings
	setNonEmpty(query, "allow", upload.Allow)
	setNonEmpty(query, "retention", settings.Retention)
	setOptional(query, "double_quoted_strings", settings.DoubleQuotedStrings)
	setOptional(query, "max_size_bytes", settings.MaxSizeBytes)
	setOptional(query, "max_fork_count", settings.MaxForkCount)
	setOptional(query, "block_writes", settings.BlockWrites)
	setOptional(query, "delete_protection", settings.DeleteProtection)
	request.URL.RawQuery = query.Encode()
	body := &errorRecordingReader{content: io.TeeReader(upload.Content, &progressWriter{ctx: ctx, phase: "upload", totalBytes: upload.Size})}
	request.Body, request.ContentLength, request.GetBody = io.NopCloser(body), upload.Size, nil
	request.Header.Set("Content-Type", adminapi.SQLiteMediaType)
	if upload.Format == adminapi.FormatDump {
		request.Header.Set("Content-Type", adminapi.DumpMediaType)
	}
	// A refusal then arrives as a response, and not as a connection reset during the upload.
	request.Header.Set("Expect", "100-continue")
	err = c.executeRequest(request, result)
	if readError := body.readError.Load(); err != nil && readError != nil {
		return *readError // The node received an incomplete body, so the request had no effect.
	}
	return err
}

// errorRecordingReader keeps the error of its content, which a copy does not tell from an error of its destination.
type errorRecordingReader struct {
	content   io.Reader
	readError atomic.Pointer[error]
}

func (b *errorRecordingReader) Read(buffer []byte) (int, error) {
	count, err := b.content.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		b.readError.Store(&err)
	}
	return count, err
}

// ExportTenant writes the live database to output.
func (c *Client) ExportTenant(ctx context.Context, name string, output io.Writer) (adminapi.Receipt, error) {
	return c.downloadFile(ctx, getTenantPath(name)+"/export", output)
}

// DownloadPoint writes the database at point, restored from the backup, to output.
func (c *Client) DownloadPoint(ctx context.Context, name string, point chain.Point, output io.Writer) (adminapi.Receipt, error) {
	return c.downloadFile(ctx, getTenantPath(name)+"/download"+encodePointQuery(point), output)
}

func (c *Client) downloadFile(ctx context.Context, path string, output io.Writer) (adminapi.Receipt, error) {
	request, err := c.newRequest(ctx, http.MethodGet, path, nil)
	if err != nil {
		return adminapi.Receipt{}, err
	}
	response, err := c.openResponse(request)
	if err != nil {
		return adminapi.Receipt{}, err
	}
	defer func() { _ = response.Body.Close() }()
	reporter := &progressWriter{ctx: ctx, phase: "download", totalBytes: response.ContentLength}
	body := &errorRecordingReader{content: response.Body}
	if _, err := io.Copy(io.MultiWriter(output, reporter), body); body.readError.Load() != nil {
		return adminapi.Receipt{}, delivery.NewLostResponseError(request, err)
	} else if err != nil {
		return adminapi.Receipt{}, fmt.Errorf("download the database: %w", err)
	}
	return parseReceipt(response.Header)
}

func parseReceipt(header http.Header) (adminapi.Receipt, error) {
	txid, err := strconv.ParseUint(header.Get(adminapi.TxidHeader), 10, 64)
	receipt := adminapi.Receipt{Txid: chain.Txid(txid)}
	err = errors.Join(err,
		receipt.Timestamp.UnmarshalText([]byte(header.Get(adminapi.TimestampHeader))),
		receipt.Checksum.UnmarshalText([]byte(header.Get(adminapi.ChecksumHeader))))
	if err != nil {
		return adminapi.Receipt{}, fmt.Errorf("parse the receipt headers: %w", err)
	}
	return receipt, nil
}

// progressWriter reports the number of bytes written to it.
type progressWriter struct {
	ctx            context.Context
	phase          string
	completedBytes int64
	totalBytes     int64
}

func (w *progressWriter) Write(data []byte) (int, error) {
	w.completedBytes += int64(len(data))
	progress.Report(w.ctx, w.phase, w.completedBytes, w.totalBytes)
	return len(data), nil
}
