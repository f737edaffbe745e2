package client

import (
	"bytes"
	"context"
	"io"
	"net/http"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/delivery"
	"bilberry.dev/bilberry/internal/base/sourceapi"
)

func getSourcePath(name string) string { return getTenantPath(name) + "/source" }

// RegisterSource makes the caller the only agent of tenant name, or starts or resumes its initial copy.
// A tenant that was cut over answers with sourceapi.StepDone, and one that never had a source with tenant_exists.
func (c *Client) RegisterSource(ctx context.Context, name string, registration sourceapi.Registration) (sourceapi.State, error) {
	return Call[sourceapi.State](ctx, c, http.MethodPut, getSourcePath(name), registration)
}

// ReadPageHashes returns chain.HashPage of consecutive pages. The result is empty beyond the last page.
func (c *Client) ReadPageHashes(ctx context.Context, hashes sourceapi.HashRequest) ([]chain.Checksum, error) {
	request, err := c.newBinaryRequest(ctx, getSourcePath(hashes.Session.Name)+"/page-hashes", hashes.Encode())
	if err != nil {
		return nil, err
	}
	response, err := c.openResponse(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(io.LimitReader(response.Body, sourceapi.MaxBodyBytes))
	if err != nil {
		return nil, delivery.NewLostResponseError(request, err)
	}
	return sourceapi.DecodeHashes(body)
}

// StagePages adds pages to a resync, an initial copy or a large transaction.
func (c *Client) StagePages(ctx context.Context, pages sourceapi.StagedPages) error {
	_, err := postBinary[struct{}](ctx, c, getSourcePath(pages.Session.Name)+"/pages", pages.Encode())
	return err
}

// SendBatch returns once the transactions of batch are durable. With staged pages, its duration grows with their size.
func (c *Client) SendBatch(ctx context.Context, batch sourceapi.Batch) (sourceapi.State, error) {
	return postBinary[sourceapi.State](ctx, c, getSourcePath(batch.Session.Name)+"/transactions", batch.Encode())
}

// SendHeartbeat closes time for an agent's idle files, and returns what has changed for them.
func (c *Client) SendHeartbeat(ctx context.Context, heartbeat sourceapi.Heartbeat) (sourceapi.HeartbeatReply, error) {
	return postBinary[sourceapi.HeartbeatReply](ctx, c, "/v1/sources/heartbeat", heartbeat.Encode())
}

// ReportCutover returns the next step of the attempt in report.
func (c *Client) ReportCutover(ctx context.Context, report sourceapi.CutoverReport) (sourceapi.State, error) {
	return Call[sourceapi.State](ctx, c, http.MethodPost, getSourcePath(report.Session.Name)+"/cutover-report", report)
}

// CutOverTenant makes a followed tenant writable and its file read-only, or checks or aborts that.
func (c *Client) CutOverTenant(ctx context.Context, name string, request adminapi.CutoverRequest) (adminapi.CutoverResult, error) {
	return Call[adminapi.CutoverResult](ctx, c, http.MethodPost, getTenantPath(name)+"/cutover", request)
}

func (c *Client) newBinaryRequest(ctx context.Context, path string, body []byte) (*http.Request, error) {
	request, err := c.newRequest(ctx, http.MethodPost, path, nil)
	if err == nil {
		request.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(body)), nil }
		request.Body, request.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
		request.Header.Set("Content-Type", sourceapi.MediaType)
	}
	return request, err
}

func postBinary[Result any](ctx context.Context, c *Client, path string, body []byte) (result Result, _ error) {
	request, err := c.newBinaryRequest(ctx, path, body)
	if err == nil {
		err = c.executeRequest(request, &result)
	}
	return result, err
}
