package emulator

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

const controlTimeout = time.Minute

// Client makes control calls to all shards of an emulated store.
type Client struct {
	// Endpoints are in the order of the store URL.
	Endpoints []string
	// SecretAccessKey is needed only for emulators on other machines.
	SecretAccessKey string
}

// NewClient returns a Client for the endpoints in storeURL.
func NewClient(storeURL, secretAccessKey string) (*Client, error) {
	location, err := objectstore.ParseURL(storeURL)
	if err != nil {
		return nil, err
	}
	if len(location.Endpoints) == 0 {
		return nil, errors.New("the store URL has no endpoint, so it does not refer to an emulator")
	}
	return &Client{Endpoints: location.Endpoints, SecretAccessKey: secretAccessKey}, nil
}

// SetFaults replaces the rules of every shard.
func (c *Client) SetFaults(ctx context.Context, seed int64, rules ...Rule) (err error) {
	for index, endpoint := range c.Endpoints {
		plan := FaultPlan{Seed: seed + int64(index), Rules: rules}
		err = errors.Join(err, c.sendRequest(ctx, http.MethodPut, endpoint+faultsPath, plan, new(FaultPlan)))
	}
	return err
}

// ClearFaults removes the rules of every shard. Faults that have already fired are not cancelled.
func (c *Client) ClearFaults(ctx context.Context) error { return c.SetFaults(ctx, 0) }

// Damage damages one object. It returns failure.NotFound if the key is absent.
func (c *Client) Damage(ctx context.Context, damage Damage) error {
	endpoint := c.Endpoints[objectstore.SelectShard(damage.Key, len(c.Endpoints))]
	return c.sendRequest(ctx, http.MethodPost, endpoint+damagePath, damage, new(Damage))
}

// ReadStats returns the sum of all shards' statistics.
func (c *Client) ReadStats(ctx context.Context) (Stats, error) {
	var sum Stats
	for _, endpoint := range c.Endpoints {
		var stats Stats
		if err := c.sendRequest(ctx, http.MethodGet, endpoint+statsPath, nil, &stats); err != nil {
			return Stats{}, err
		}
		sum.Add(stats)
	}
	return sum, nil
}

func (c *Client) sendRequest(ctx context.Context, method, url string, document, result any) error {
	var body bytes.Buffer
	if document != nil {
		if err := json.NewEncoder(&body).Encode(document); err != nil {
			return err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, url, &body)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+c.SecretAccessKey)
	request.Close = true // A pooled connection would fail once after the emulator restarts.
	response, err := (&http.Client{Timeout: controlTimeout}).Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return json.NewDecoder(response.Body).Decode(result)
	}
	refusal := &failure.Error{Code: failure.Internal, Message: response.Status}
	_ = json.NewDecoder(response.Body).Decode(refusal) // Without a JSON body the status is the message.
	return fmt.Errorf("%s %s: %w", method, url, refusal)
}
