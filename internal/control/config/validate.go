package config

import (
	"errors"
	"fmt"
	"net"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"

	"bilberry.dev/bilberry/internal/base/literal"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// MinSecretLength is the length in bytes of the shortest valid secret.
const MinSecretLength = 16

const (
	// RFC 7518, section 3.2, requires an HS256 key as long as the hash.
	minSigningKeyLength = 32
	minLogBytes         = 1 << 20
	// The range of heap sizes that package engine supports.
	minSQLMemoryBytes = 8 << 20
	maxSQLMemoryBytes = 2 << 30
)

var nodeIDPattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// Validate reports every invalid setting.
func (c Config) Validate() error {
	return errors.Join(c.validateRequired(), c.validateLiterals(), c.validateStoreURL(), c.validateSecrets(),
		c.validateTokenKeys(), c.validateRanges(), c.validateSizes(), c.validateChoices(), c.validateNetwork(),
		c.validateOrigins(), c.validateMirrorURLs())
}

func (c Config) validateRequired() error {
	var problems []error
	if !nodeIDPattern.MatchString(c.NodeID) {
		problems = append(problems, fmt.Errorf("node_id is %q, expected 1 to 63 letters, digits, '.', '_' or '-'", c.NodeID))
	}
	if c.DataDir == "" {
		problems = append(problems, errors.New("data_dir is required"))
	}
	return errors.Join(problems...)
}

// validateLiterals leaves the URLs and node_id, which have a syntax of their own, to other checks.
func (c Config) validateLiterals() error {
	var problems []error
	for _, setting := range c.listSettings() {
		text, _ := setting.value.Interface().(string)
		check := literal.CheckText
		switch {
		case text == "" || setting.key == "node_id" || strings.HasSuffix(setting.key, "_url"):
			continue
		case setting.secret:
			check = literal.CheckSecret
		case setting.isPath():
			check = literal.CheckPath
		}
		problems = append(problems, prefixKey(setting.key, check(text)))
	}
	return errors.Join(problems...)
}

// prefixKey makes key the subject of err, which may be nil.
func prefixKey(key string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s %w", key, err)
}

func (c Config) validateStoreURL() error {
	location, err := objectstore.ParseURL(c.StoreURL)
	if err != nil {
		return fmt.Errorf("store_url: %w", err)
	}
	for _, text := range location.Endpoints {
		if endpoint, err := url.Parse(text); err == nil && endpoint.Scheme == "http" && !c.AllowPlaintext && !IsLoopback(endpoint.Hostname()) {
			return fmt.Errorf("the endpoint %s of store_url is not loopback: use https, or set allow_plaintext: true", endpoint.Redacted())
		}
	}
	return nil
}

func (c Config) validateSecrets() error {
	problems := []error{checkSecretLength("admin_token", c.AdminToken), checkSecretLength("cluster_secret", c.ClusterSecret)}
	if (c.StoreAccessKeyID == "") != (c.StoreSecretAccessKey == "") {
		problems = append(problems, errors.New("store_access_key_id and store_secret_access_key must be set together"))
	}
	return errors.Join(problems...)
}

// validateTokenKeys is strict only with the signing key, so that a key of an earlier release can stay in the list
// and verify its tokens.
func (c Config) validateTokenKeys() error {
	if len(c.TokenKeys) == 0 {
		return errors.New("token_keys needs at least one key")
	}
	var problems []error
	for index, key := range c.TokenKeys {
		name := fmt.Sprintf("token_keys[%d]", index)
		if err := literal.CheckUnguessable(key); err != nil {
			problems = append(problems, prefixKey(name, err))
		} else if index > 0 {
			problems = append(problems, checkSecretLength(name, key))
		} else if err := checkSigningKey(key); err != nil {
			problems = append(problems, fmt.Errorf("%s %w. If tokens were signed with it, keep it unchanged after "+
				"a new first key from `openssl rand -hex 32`; see Rotation in docs/operate/security.md", name, err))
		}
	}
	return errors.Join(problems...)
}

func checkSigningKey(key string) error {
	if len(key) < minSigningKeyLength {
		return fmt.Errorf("has %d bytes, expected at least %d for signing", len(key), minSigningKeyLength)
	}
	return literal.CheckSecret(key)
}

func checkSecretLength(key, secret string) error {
	if len(secret) < MinSecretLength {
		return fmt.Errorf("%s has %d characters, expected at least %d; generate one with `openssl rand -hex 32`", key, len(secret), MinSecretLength)
	}
	return nil
}

func (c Config) validateRanges() error {
	var problems []error
	for _, setting := range c.listSettings() {
		switch {
		case !setting.value.CanInt() || setting.key == "log_level":
		case setting.value.Int() < 0:
			problems = append(problems, fmt.Errorf("%s is %v and must not be negative", setting.key, setting.value))
		case setting.value.Int() == 0 && !setting.allowsZero:
			problems = append(problems, fmt.Errorf("%s must be greater than zero", setting.key))
		}
	}
	return errors.Join(problems...)
}

// validateSizes leaves sizes that are not positive to validateRanges.
func (c Config) validateSizes() error {
	var problems []error
	if size := c.SQLMemoryLimit; size > 0 && size < minSQLMemoryBytes || size > maxSQLMemoryBytes {
		problems = append(problems, fmt.Errorf("sql_memory_limit is %s, expected %s to %s",
			humanize.IBytes(uint64(size)), humanize.IBytes(minSQLMemoryBytes), humanize.IBytes(maxSQLMemoryBytes)))
	}
	if size := c.MaxLogBytes; size > 0 && size < minLogBytes {
		problems = append(problems, fmt.Errorf("max_log_bytes is %s, expected at least %s", humanize.IBytes(uint64(size)), humanize.IBytes(minLogBytes)))
	}
	return errors.Join(problems...)
}

func (c Config) validateChoices() error {
	var problems []error
	if c.LogReplicas != 0 && c.LogReplicas != 2 {
		problems = append(problems, fmt.Errorf("log_replicas is %d, expected 2, or 0 for a single node", c.LogReplicas))
	}
	if c.Acknowledge != AcknowledgeReplica && c.Acknowledge != AcknowledgeStore {
		problems = append(problems, fmt.Errorf("acknowledge is %q, expected replica or store", c.Acknowledge))
	}
	if !slices.Contains([]string{"", "AES256", "aws:kms"}, c.StoreEncryption) {
		problems = append(problems, fmt.Errorf("store_encryption is %q, expected AES256 or aws:kms", c.StoreEncryption))
	}
	if c.StoreKMSKeyID != "" && c.StoreEncryption != "aws:kms" {
		problems = append(problems, errors.New("store_kms_key_id requires store_encryption: aws:kms"))
	}
	return errors.Join(problems...)
}

func (c Config) validateNetwork() error {
	listenHost, listenPort, err := net.SplitHostPort(c.Listen)
	if _, portError := strconv.ParseUint(listenPort, 10, 16); err != nil || portError != nil {
		return fmt.Errorf("listen is %q, expected HOST:PORT", c.Listen)
	}
	if (c.TLSCertFile == "") != (c.TLSKeyFile == "") {
		return errors.New("tls_cert_file and tls_key_file must be set together")
	}
	if c.TLSCertFile == "" && !c.AllowPlaintext && !IsLoopback(listenHost) {
		return fmt.Errorf("listen is %q, which is not loopback: set tls_cert_file and tls_key_file, or allow_plaintext: true", c.Listen)
	}
	advertised, err := literal.ParseHTTPURL(c.AdvertiseURL)
	if err != nil {
		return fmt.Errorf("advertise_url %w; it is the address that other nodes can reach", err)
	}
	if advertised.Scheme != c.getScheme() || advertised.Path != "" || net.ParseIP(advertised.Hostname()).IsUnspecified() {
		return fmt.Errorf("advertise_url is %q, expected %s://HOST:PORT with a host that other nodes can reach", c.AdvertiseURL, c.getScheme())
	}
	return nil
}

// IsLoopback reports whether host, a name or address without a port, denotes this machine.
func IsLoopback(host string) bool {
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}
