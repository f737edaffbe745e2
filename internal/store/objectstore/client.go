package objectstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go/logging"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// ClientIDHeader is the request header that carries Options.ClientID.
const ClientIDHeader = "Bilberry-Client"

const (
	defaultRegion          = "us-east-1"
	defaultProgressTimeout = 15 * time.Second
)

// errImplicitEndpoint is a refusal because either choice could be another store than the intended one,
// and an endpoint outside the URL escapes the check for plaintext.
var errImplicitEndpoint = errors.New("the store URL has no endpoint, but AWS_ENDPOINT_URL, AWS_ENDPOINT_URL_S3 or " +
	"endpoint_url in the AWS configuration sets one; add it to the URL as endpoint=URL, " +
	"or set AWS_IGNORE_CONFIGURED_ENDPOINT_URLS=true to use AWS")

// Options configures a Client.
type Options struct {
	// ClientID identifies this process to the emulator's fault rules and statistics.
	ClientID string
	// AccessKeyID and SecretAccessKey, if empty, come from the standard AWS credential chain.
	AccessKeyID     string
	SecretAccessKey string
	// ServerSideEncryption is AES256, aws:kms, or empty for the bucket's default.
	ServerSideEncryption string
	KMSKeyID             string
	// CAFile, if not empty, is a PEM file of the certificates that are trusted for the store in place of the system's.
	CAFile string
	// ProgressTimeout is how long a call may make no progress before it returns
	// failure.Unavailable. The default is 15 s.
	ProgressTimeout time.Duration
	// SkipChecksumCheck trusts an echoed checksum before CheckChecksums. It is for tests that run their own store.
	SkipChecksumCheck bool
	// Transport, if not nil, carries the requests to the store in place of the network.
	Transport http.RoundTripper
	// OnServerTime, if not nil, receives the Date header of each response, which has a resolution
	// of one second, and the times at which the request was sent and the response received.
	// It is called concurrently and must not block.
	OnServerTime func(sent, received, server time.Time)
}

func (o Options) validate() error {
	encryption := types.ServerSideEncryption(o.ServerSideEncryption)
	switch {
	case (o.AccessKeyID == "") != (o.SecretAccessKey == ""):
		return errors.New("the store's access key id and secret access key must be set together")
	case encryption != "" && !slices.Contains(encryption.Values(), encryption):
		return fmt.Errorf("server-side encryption is %q, expected AES256 or aws:kms", encryption)
	case o.KMSKeyID != "" && !strings.HasPrefix(o.ServerSideEncryption, string(types.ServerSideEncryptionAwsKms)):
		return errors.New("a KMS key id requires server-side encryption aws:kms")
	}
	return nil
}

// Client is a Store on an S3-compatible service. It retries transient errors and
// hedges slow requests. It does not use a caller's buffer after a call returns.
type Client struct {
	location    Location
	options     Options
	endpoints   []*endpoint
	counters    *counters
	retryBudget retryBudget
	evidence    *evidenceTable
	controlKeys controlKeyList

	enforcesDeadlines atomic.Bool
}

var _ Store = (*Client)(nil)

// Open returns a Client for storeURL. It resolves credentials but sends no request to the store.
func Open(ctx context.Context, storeURL string, options Options) (*Client, error) {
	location, err := ParseURL(storeURL)
	if err = cmp.Or(err, options.validate()); err != nil {
		return nil, err
	}
	awsConfig, err := loadAWSConfig(ctx, location, options)
	if err != nil {
		return nil, err
	}
	httpClient, err := trustCAFile(awsConfig.HTTPClient, options.CAFile)
	if err != nil {
		return nil, err
	}
	reloadable := newReloadableCredentials(awsConfig.Credentials, func(ctx context.Context) (aws.CredentialsProvider, error) {
		reloaded, err := loadAWSConfig(ctx, location, options)
		return reloaded.Credentials, err
	})
	client := &Client{location: location, options: options, counters: newCounters(), evidence: newEvidenceTable()}
	for index := range max(1, len(location.Endpoints)) {
		api := s3.NewFromConfig(awsConfig, func(s3Options *s3.Options) {
			if len(location.Endpoints) > 0 {
				s3Options.BaseEndpoint = &location.Endpoints[index]
			}
			s3Options.UsePathStyle = s3Options.BaseEndpoint != nil
			s3Options.HTTPClient = progressClient{selectHTTPClient(httpClient, options)}
			s3Options.Credentials, s3Options.HTTPSignerV4 = reloadable, newDeadlineSigner()
			// This drops addCredentialTimeout: a transfer that progresses has no deadline.
			s3Options.APIOptions = []func(*middleware.Stack) error{refusalClassifier{reloadable, awsConfig.Region}.addToStack}
			s3Options.Retryer = aws.NopRetryer{}
			s3Options.ContinueHeaderThresholdBytes = -1
			if options.ClientID != "" {
				s3Options.APIOptions = append(s3Options.APIOptions, smithyhttp.SetHeaderValue(ClientIDHeader, options.ClientID))
			}
		})
		if len(location.Endpoints) == 0 && api.Options().BaseEndpoint != nil {
			return nil, errImplicitEndpoint
		}
		client.endpoints = append(client.endpoints, &endpoint{
			api: api, counters: client.counters, retryBudget: &client.retryBudget, rangeReads: newRangeReadLimit(len(location.Endpoints)),
			progressTimeout: cmp.Or(options.ProgressTimeout, defaultProgressTimeout),
		})
		client.endpoints[index].validatesChecksums.Store(options.SkipChecksumCheck)
	}
	return client, nil
}

func loadAWSConfig(ctx context.Context, location Location, options Options) (aws.Config, error) {
	loadOptions := []func(*config.LoadOptions) error{
		config.WithRegion(location.Region),
		config.WithDefaultRegion(defaultRegion),
		config.WithHTTPClient(newHTTPClient()),
		config.WithAPIOptions([]func(*middleware.Stack) error{addCredentialTimeout}),
		config.WithLogger(logging.Nop{}),
		// Put precomputes its checksum, and callers validate what they read.
		config.WithRequestChecksumCalculation(aws.RequestChecksumCalculationWhenRequired),
		config.WithResponseChecksumValidation(aws.ResponseChecksumValidationWhenRequired),
	}
	if options.AccessKeyID != "" {
		provider := credentials.NewStaticCredentialsProvider(options.AccessKeyID, options.SecretAccessKey, "")
		loadOptions = append(loadOptions, config.WithCredentialsProvider(provider))
	}
	awsConfig, err := config.LoadDefaultConfig(ctx, loadOptions...)
	if err != nil {
		return aws.Config{}, fmt.Errorf("load the AWS configuration: %w", err)
	}
	if _, err := awsConfig.Credentials.Retrieve(ctx); err != nil {
		return aws.Config{}, fmt.Errorf("no store credentials; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY: %w", err)
	}
	return awsConfig, nil
}

// BucketKey implements Store.
func (c *Client) BucketKey(key string) string { return c.location.Prefix + key }

func (c *Client) selectEndpoint(bucketKey string) *endpoint {
	return c.endpoints[SelectShard(bucketKey, len(c.endpoints))]
}

// IsHealthy is false once reads or writes to any endpoint have failed or stalled
// for 1.5 s without a success. It sends no request, so an idle client stays healthy.
func (c *Client) IsHealthy() bool { return !slices.ContainsFunc(c.endpoints, (*endpoint).hasOutage) }

type methodCounters struct{ requests, errors atomic.Int64 }

type counters struct {
	byMethod                                             map[string]*methodCounters
	retries, hedges, readBacks, bytesSent, bytesReceived atomic.Int64
}

func newCounters() *counters {
	return &counters{byMethod: map[string]*methodCounters{
		MethodPut: {}, MethodGet: {}, MethodHead: {}, MethodList: {}, MethodDelete: {},
	}}
}

// Stats returns the counters since Open.
func (c *Client) Stats() Stats {
	stats := Stats{
		Requests:      map[string]int64{},
		Errors:        map[string]int64{},
		Retries:       c.counters.retries.Load(),
		Hedges:        c.counters.hedges.Load(),
		ReadBacks:     c.counters.readBacks.Load(),
		BytesSent:     c.counters.bytesSent.Load(),
		BytesReceived: c.counters.bytesReceived.Load(),
	}
	for method, counts := range c.counters.byMethod {
		stats.Requests[method], stats.Errors[method] = counts.requests.Load(), counts.errors.Load()
	}
	return stats
}
