package objectstore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"regexp"
	"strings"

	"github.com/zeebo/xxh3"

	"bilberry.dev/bilberry/internal/base/literal"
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

const urlForm = "s3://bucket/prefix?endpoint=URL&region=NAME"

var (
	// Upper case and underscores are valid in old AWS buckets and on other servers.
	namePattern = regexp.MustCompile(`^[\w.-]+$`)
	// parameterNamePattern excludes text that may be a misplaced secret.
	parameterNamePattern = regexp.MustCompile(`^[A-Za-z_-]{1,20}$`)
	// misplacedQueryPattern matches a parameter whose ? is missing or escaped.
	misplacedQueryPattern = regexp.MustCompile(`(?i)endpoint=|[^\w/-]region=|%3F(endpoint|region)`)
)

// ParseURL parses and validates a store URL. It refuses every URL of which a part would be ignored or taken for
// another part, because that selects another store. Its errors do not quote the URL, which may contain credentials.
func ParseURL(storeURL string) (Location, error) {
	location, err := parseLocation(storeURL)
	if err != nil {
		return Location{}, fmt.Errorf("store URL %w", err)
	}
	return location, nil
}

func parseLocation(storeURL string) (location Location, err error) {
	if err := cmp.Or(literal.CheckText(storeURL), checkDelimiters(storeURL)); err != nil {
		return location, err
	}
	parsed, err := url.Parse(storeURL)
	switch {
	case errors.As(err, new(url.EscapeError)):
		return location, errors.New("has an invalid percent escape; write %25 for a % in the prefix")
	case err == nil && parsed.User != nil:
		return location, errors.New("must be a URL without credentials")
	case err == nil && (strings.HasPrefix(parsed.Scheme, "http") || strings.HasSuffix(parsed.Host, ".amazonaws.com")):
		return location, errors.New("must have the form " + urlForm + ", with the server's address only in endpoint")
	case err != nil || parsed.Scheme != "s3" || !namePattern.MatchString(parsed.Host):
		return location, errors.New("must have the form " + urlForm)
	}
	location.Bucket = parsed.Host
	if location.Prefix, err = parsePrefix(cmp.Or(parsed.RawPath, parsed.EscapedPath()), parsed.Path); err != nil {
		return location, err
	}
	err = location.applyQuery(parsed.RawQuery)
	return location, err
}

func checkDelimiters(storeURL string) error {
	switch {
	case strings.Contains(storeURL, "#"):
		return errors.New("contains #, after which everything would be ignored; write %23 for a # in the prefix")
	case strings.Count(storeURL, "?") > 1:
		return errors.New("contains a second ?; separate parameters with &")
	case strings.Contains(storeURL, "&amp;") || strings.Contains(storeURL, `\u0026`):
		return errors.New("contains an & that is escaped for HTML or JSON; write & alone")
	case strings.Contains(storeURL, `\`):
		return errors.New("contains a backslash; remove it, or write %5C for one in the prefix")
	}
	return nil
}

func parsePrefix(escapedPath, path string) (string, error) {
	prefix := strings.TrimPrefix(path, "/")
	if prefix == "" {
		return "", nil
	}
	switch prefix = strings.TrimSuffix(prefix, "/"); {
	case misplacedQueryPattern.MatchString(escapedPath):
		return "", errors.New("has a parameter in its prefix; the parameters start with ?, as in " + urlForm)
	case strings.Contains(strings.ToUpper(escapedPath), "%2F"):
		return "", errors.New("has %2F in its prefix; write /")
	case !fs.ValidPath(prefix) || prefix == ".":
		return "", errors.New("has an empty, . or .. element in its prefix; remove it")
	case strings.HasSuffix(escapedPath, " ") || strings.Contains(escapedPath, "/ ") || strings.Contains(escapedPath, " /"):
		return "", errors.New("has a space next to a delimiter; remove it")
	}
	return prefix + "/", nil
}

func (l *Location) applyQuery(rawQuery string) error {
	query, err := url.ParseQuery(rawQuery)
	if err != nil {
		return errors.New("has an invalid query; separate parameters with &, and write %25 for %")
	}
	for name, values := range query {
		switch {
		case name == "endpoint":
			l.Endpoints = values
		case name == "region" && len(values) == 1 && namePattern.MatchString(values[0]):
			l.Region = values[0]
		case name == "region":
			return errors.New("has an empty, invalid or repeated region, expected one name such as us-east-1")
		case parameterNamePattern.MatchString(name):
			return fmt.Errorf("has unknown parameter %q, expected endpoint or region", name)
		default:
			return errors.New("has an unknown parameter, expected endpoint or region")
		}
	}
	return l.checkEndpoints()
}

func (l *Location) checkEndpoints() error {
	seen := map[string]bool{}
	for _, endpoint := range l.Endpoints {
		address, err := literal.ParseHTTPURL(endpoint)
		if err != nil {
			return fmt.Errorf("endpoint %w", err)
		}
		path := strings.TrimSuffix(address.Path, "/")
		server := strings.ToLower(address.Host) + path
		switch {
		case strings.HasSuffix(path, "/"+l.Bucket):
			return fmt.Errorf("endpoint ends with the bucket %q, which requests would name twice; remove it there", l.Bucket)
		case strings.Contains(path, "="):
			return errors.New("endpoint has a parameter in its path; separate parameters with &")
		case seen[server]:
			return fmt.Errorf("repeats the endpoint %s, but each endpoint is a separate shard; name it once", address.Host)
		}
		seen[server] = true
	}
	return nil
}

// SelectShard returns the index of the endpoint, among shardCount, that holds bucketKey.
func SelectShard(bucketKey string, shardCount int) int {
	return int(xxh3.HashString(bucketKey) % uint64(shardCount))
}
