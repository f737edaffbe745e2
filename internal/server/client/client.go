// Package client calls the admin API and the SQL routes of a node. It never
// repeats a write. Its errors carry a failure.Code.
package client

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"unicode"

	"bilberry.dev/bilberry/internal/base/delivery"
	"bilberry.dev/bilberry/internal/base/failure"
)

const maxErrorBytes = 64 << 10

var defaultTransport = NewTransport(nil)

// Options holds the optional settings of a Client.
type Options struct {
	// Transport defaults to a shared NewTransport(nil).
	Transport http.RoundTripper
	// PollOperations makes long calls run as operations. The call still returns when the
	// work is done, and meanwhile reports to the progress.Func of its context.
	PollOperations bool
}

// Client calls one node with one token. It is safe for concurrent use.
type Client struct {
	baseURL       string
	authorization string
	queryTimeout  string
	options       Options
}

// New returns a Client for the node at baseURL.
func New(baseURL, token string, options Options) *Client {
	if options.Transport == nil {
		options.Transport = defaultTransport
	}
	return &Client{baseURL: strings.TrimSuffix(baseURL, "/"), authorization: "Bearer " + token, options: options}
}

// Call sends body as JSON, unless it is nil, and decodes the response.
func Call[Result any](ctx context.Context, c *Client, method, path string, body any) (Result, error) {
	var result Result
	request, err := c.newRequest(ctx, method, path, body)
	if err == nil {
		err = c.executeRequest(request, &result)
	}
	return result, err
}

func (c *Client) newRequest(ctx context.Context, method, path string, body any) (*http.Request, error) {
	if strings.ContainsFunc(c.authorization, unicode.IsControl) {
		return nil, failure.Errorf(failure.InvalidRequest, "the token contains a line break or another control character, expected one line of text")
	}
	var encoded bytes.Buffer
	if body != nil {
		if err := json.NewEncoder(&encoded).Encode(body); err != nil {
			return nil, failure.Errorf(failure.InvalidRequest, "encode the request: %w", err)
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, c.baseURL+path, &encoded)
	if err != nil {
		return nil, failure.Errorf(failure.InvalidRequest, "build the request: %w", err)
	}
	request.Header.Set("Authorization", c.authorization)
	if body != nil {
		request.Header.Set("Content-Type", "application/json")
	}
	if c.queryTimeout != "" {
		request.Header.Set(QueryTimeoutHeader, c.queryTimeout)
	}
	if c.options.PollOperations {
		request.Header.Set("Prefer", "respond-async")
	}
	return request, nil
}

func (c *Client) executeRequest(request *http.Request, result any) error {
	response, err := c.openResponse(request)
	if err != nil {
		return err
	}
	body, err := io.ReadAll(response.Body)
	_ = response.Body.Close()
	if response.StatusCode == http.StatusAccepted {
		return c.awaitOperation(request.Context(), response.Header.Get("Location"), result)
	}
	if err == nil {
		err = json.Unmarshal(body, result)
	}
	if err != nil {
		return delivery.NewLostResponseError(request, err)
	}
	return nil
}

// openResponse returns a response with a 2xx status. The caller closes its body.
func (c *Client) openResponse(request *http.Request) (*http.Response, error) {
	response, err := delivery.SendRequest(c.options.Transport, request)
	if err != nil || response.StatusCode < http.StatusMultipleChoices {
		return response, err
	}
	body, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes)) // A partial body fails to decode below.
	_ = response.Body.Close()
	var decoded failure.Error
	if json.Unmarshal(body, &decoded) == nil && decoded.Code != "" {
		return nil, explainUnknownRequest(&decoded)
	}
	err = fmt.Errorf("unexpected status %s with body %.200q", response.Status, body)
	// Statuses up to 405 are redirects and refusals. A proxy may send a higher one after it forwarded the request.
	if response.StatusCode <= http.StatusMethodNotAllowed {
		return nil, failure.Errorf(failure.InvalidRequest, "%s does not answer as a Bilberry node; check the URL: %w", c.baseURL, err)
	}
	return nil, delivery.NewLostResponseError(request, err)
}
