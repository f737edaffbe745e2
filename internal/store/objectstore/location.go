package objectstore

import (
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"strings"

	"github.com/zeebo/xxh3"
)

// Location is a parsed store URL: s3://bucket/prefix?endpoint=URL&region=NAME.
type Location struct {
	Bucket string
	// Prefix is empty or ends with a slash.
	Prefix string
	Region string
	// Endpoints is empty for AWS. Several endpoints are independent shards, over which
	// keys are distributed by hash, so their number and order must never change.
	Endpoints []string
}

// ParseURL parses and validates a store URL.
func ParseURL(storeURL string) (Location, error) {
	parsed, err := url.Parse(storeURL)
	if err != nil || parsed.Scheme != "s3" || parsed.Host == "" || parsed.Port() != "" {
		return Location{}, errors.New("store URL must have the form s3://bucket/prefix?endpoint=URL&region=NAME")
	}
	if parsed.User != nil {
		return Location{}, errors.New("store URL must not contain credentials")
	}
	query, err := url.ParseQuery(parsed.RawQuery)
	if err != nil {
		return Location{}, fmt.Errorf("store URL has an invalid query: %w", err)
	}
	for name := range query {
		if name != "endpoint" && name != "region" {
			return Location{}, fmt.Errorf("store URL has unknown parameter %q, expected endpoint or region", name)
		}
	}
	location := Location{Bucket: parsed.Host, Region: query.Get("region"), Endpoints: query["endpoint"]}
	if prefix := strings.Trim(parsed.Path, "/"); prefix != "" {
		if !fs.ValidPath(prefix) || prefix == "." {
			return Location{}, fmt.Errorf("store URL prefix %q has an empty, . or .. element", prefix)
		}
		location.Prefix = prefix + "/"
	}
	for _, endpoint := range location.Endpoints {
		address, err := url.Parse(endpoint)
		if err != nil || address.Host == "" || address.User != nil || address.Scheme != "http" && address.Scheme != "https" {
			return Location{}, errors.New("store URL endpoint must be an http or https URL without credentials")
		}
	}
	return location, nil
}

// SelectShard returns the index of the endpoint, among shardCount, that holds bucketKey.
func SelectShard(bucketKey string, shardCount int) int {
	return int(xxh3.HashString(bucketKey) % uint64(shardCount))
}
